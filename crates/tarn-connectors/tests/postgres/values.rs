//! A value arrives unchanged, but for the rounding that its column declares, or is set aside.

use super::*;

/// A column's type, a value in JSON, and the same as the server writes it, unless it is to be set aside.
const CASES: &str = r#"
    timestamp | "2027-01-09T10:00:00.25Z" | 2027-01-09 10:00:00.25
    timestamp | "2027-01-09 10:00:00 UTC" | 2027-01-09 10:00:00
    timestamp | "20270109T100000" | 2027-01-09 10:00:00
    timestamp | "Sat, 09 Jan 2027 10:00:00 GMT" | 2027-01-09 10:00:00
    timestamp | "-Infinity" | -infinity
    timestamp | "2027-01-09 05:00:00 EST"
    timestamp | "2027-01-09 11:00:00 Europe/Paris"
    timestamp | "2027-01-09 12:00:00 PM +02:00"
    timestamp | "20270109T120000+0200"
    timestamp | "2027-01-09T12:00:00+02:00 "
    timestamp | "Sat, 09 Jan 2027 12:00:00 +0200"
    timestamp | "2027-01-09+02"
    timestamptz | "2027-01-09 11:00 Europe/Paris" | 2027-01-09 10:00:00+00
    timestamptz | "1910-01-01T02:30:17+02:30:17" | 1910-01-01 00:00:00+00
    timestamptz | "20270109T080000.5-0200" | 2027-01-09 10:00:00.5+00
    timestamptz | "0044-03-15 10:00:00+00 BC" | 0044-03-15 10:00:00+00 BC
    timestamptz | 1799490102
    timestamptz | "1799490102"
    timestamptz | "2027-01-09 12:00:00 UTC+2"
    timestamptz | "2016-12-31T23:59:60Z"
    timestamptz | "now"
    date | "2027-01-09" | 2027-01-09
    date | "2027-01-09T00:00:00" | 2027-01-09
    date | "2027-01-09T23:00:00"
    date | "01/02/2027"
    date | 270109
    date | [2027,1,9]
    time | "10:00" | 10:00:00
    time | "2027-01-09 10:00:00"
    time | 101010
    timetz | "12:00:00+09:00" | 12:00:00+09
    timetz | "12:00:00 Asia/Tokyo"
    interval | "-PT90S" | -00:01:30
    interval | "-P1DT0.000001S" | -1 days -00:00:00.000001
    interval | "-90 seconds" | -00:01:30
    interval | 5000000000
    interval[] | ["-P2D","PT1S"] | {"-2 days",00:00:01}
    tsrange | "[2027-01-09T10:00:00Z,)" | ["2027-01-09 10:00:00",)
    tsrange | "empty" | empty
    tsrange | "[2027-01-09T12:00:00+02:00,)"
    tsrange | ["2027-01-09T12:00:00+02:00","2028-01-01"]
    tsmultirange | "{[2027-01-09, 2027-01-10)}" | {["2027-01-09 00:00:00","2027-01-10 00:00:00")}
    tsmultirange | "{[2026-01-01,2026-01-02), [2027-01-09T12:00:00+02:00,)}"
    tsrange[] | "{\"[\\\"2027-01-09 12:00:00+02\\\",)\"}"
    timestamp[] | "[0:1]={\"2027-01-09 10:00\",NULL}" | [0:1]={"2027-01-09 10:00:00",NULL}
    timestamp[] | "{2027-01-09T12:00:00+02:00}"
    timestamp[] | [["2027-01-09T12:00:00+02:00"]]
    visit | "(\"a,\"\"b\",2027-01-09)" | ("a,""b","2027-01-09 00:00:00")
    visit | "(a,2027-01-09T12:00:00+02:00)"
    visit | {"who":"a","at":"2027-01-09 05:00 EST"}
    jsonb[] | [[],[]] | {[],[]}
    jsonb[] | [[1],"a\\\"",null,{}] | {[1],"\"a\\\\\\\"\"",NULL,"{}"}
    jsonb[] | [] | {}
    int[] | [[1,2],[3,4]] | {{1,2},{3,4}}
    int[] | [[],[]]
    text[] | ["a,b",null,"NULL"] | {"a,b",NULL,"NULL"}
    "char" | "ab"
    name | "0123456789012345678901234567890123456789012345678901234567890123"
    tsvector | "'tis the season"
    regclass | "no_such_table""#;

#[tokio::test]
async fn a_value_arrives_unchanged_or_is_set_aside() {
    let (database, _) = Database::start(&["--set", "fsync=off", "--set", "timezone=UTC"]).await;
    database.query("CREATE DOMAIN moment AS timestamp; CREATE TYPE visit AS (who text, at moment)").await;
    let mut wrong = Vec::new();
    for (number, case) in CASES.trim().lines().enumerate() {
        let parts = Vec::from_iter(case.trim().split(" | "));
        let table = format!("case_{number}");
        database.query(&format!("CREATE TABLE {table} (it {})", parts[0])).await;
        let outcome = database.sink(&table, false).await.unwrap().write(&[format!(r#"{{"it":{}}}"#, parts[1])]).await;
        let found = database.query(&format!("SELECT it FROM {table}")).await;
        if found != parts[2..] || found.len() + database.refused(&table).await.len() != 1 {
            wrong.push(format!("{case} gave {found:?} and {outcome:?}"));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[tokio::test]
async fn columns_that_an_upsert_leaves_out_get_their_defaults_and_keep_their_numbers() {
    let (database, _) = Database::start(&[]).await;
    let tables = "CREATE DOMAIN currency AS text NOT NULL;
        CREATE TABLE shops (id int, n int, unit currency DEFAULT 'EUR', number serial, PRIMARY KEY (id) INCLUDE (n));
        CREATE TABLE kiosks (LIKE shops INCLUDING ALL)";
    database.query(tables).await;
    let mut sink = database.sink("kiosks", true).await.unwrap();
    for record in [r#"{"id":0,"n":1}"#, r#"{"id":0,"n":2}"#] {
        sink.write(&[record]).await.unwrap();
    }
    assert_eq!(database.query("SELECT kiosks FROM kiosks").await, ["(0,2,EUR,1)"]);
}
