use super::*;
use crate::format::{Changelog, Decode, Envelope, Json, KafkaKey, Raw, WithMetadata};
use serde::Deserialize;
use std::collections::BTreeMap;

#[derive(Debug, Default, PartialEq, Deserialize)]
#[serde(default)]
struct Record {
    count: u8,
    at_ms: u64,
    card: String,
    tip: Option<i64>,
    shares: BTreeMap<u32, Vec<f32>>,
    outcome: Option<Result<bool, String>>,
}

/// Decodes a row of CSV that is written as `name=cell;name=cell`.
fn decode<T>(format: impl Decode<T>, row: &str) -> Result<T, String> {
    let fields = row.split(';').flat_map(|it| it.split_once('='));
    let cell = Cell::Fields(fields.map(|(name, text)| Field(name.into(), Cell::Untyped(text.into()))).collect());
    let zone = crate::api::wall_clock::Zone::named("Europe/Paris").rules;
    format.decode_row(Row::new(&cell, &Conventions { zone, key_columns: Vec::new() })).map_err(|it| it.to_string())
}

#[test]
fn the_type_says_what_each_cell_is() {
    let row = r#"Count=007;card=007;tip=5.0;at_ms=;more=1;shares={"1":[0.5]};outcome={"Ok":true}"#;
    let (card, shares) = ("007".into(), [(1, vec![0.5])].into());
    assert_eq!(
        decode(Json, row),
        Ok(Record { count: 7, at_ms: 0, card, tip: Some(5), shares, outcome: Some(Ok(true)) })
    );
}

#[test]
fn a_time_is_the_same_however_it_is_written() {
    for time in [
        "1500",
        "1970-01-01T00:00:01.5009Z",
        "1970-01-01 05:30:01.5+05:30",
        "1970-01-01 00:00:01.5 UTC",
        "1970-01-01 01:00:01.500",
    ] {
        assert_eq!(decode::<Record>(Json, &format!("at_ms={time}")).unwrap().at_ms, 1500, "{time}");
    }
}

#[test]
fn what_would_change_is_refused_with_its_field() {
    for row in
        ["count=256", "count=1.5", "tip=1,5", "tip=4.1E+15", "tip=2030-01-01", "at_ms=2024-10-27 02:30", "shares=1"]
    {
        let complaint = decode::<Record>(Json, row).unwrap_err();
        assert!(complaint.starts_with(&format!("field `{}`", row.split_once('=').unwrap().0)), "{complaint}");
    }
}

#[test]
fn a_row_can_stand_for_a_whole_message() {
    assert_eq!(decode(Changelog(KafkaKey, Json), "key=007;limit=5"), Ok((7u32, Some(5u8))));
    assert_eq!(decode(Changelog(Raw, Json), "key=007;value="), Ok(("007".to_owned(), None::<u8>)));
    let envelope = Envelope { timestamp_ms: Some(1_700_000_000_000), ..Envelope::new("a", Some(b"text".to_vec())) };
    assert_eq!(decode(WithMetadata(Raw), "key=a;timestamp=1700000000;value=text"), Ok(envelope));
}

#[test]
fn other_columns_do_not_change_what_the_column_value_stands_for() {
    for more in ["", ";updated=1767312000", ";year=2030;month=1"] {
        let table = Changelog(KafkaKey, Json);
        assert_eq!(decode(table, &format!("key=7;value={more}")), Ok((7u8, None::<u64>)));
        assert_eq!(decode(table, &format!("key=7;value={more}")), Ok((7u8, None::<Record>)));
        assert_eq!(decode(table, &format!("key=7;value=5{more}")), Ok((7u8, Some(5u64))));
        let record = Record { count: 5, ..Record::default() };
        assert_eq!(decode(table, &format!(r#"key=7;value={{"count":5}}{more}"#)), Ok((7u8, Some(record))));
    }
    assert!(decode::<u64>(Json, "value=;updated=5").is_err());
    let both = decode::<(u8, Option<Record>)>(Changelog(KafkaKey, Json), r#"key=7;value={"count":5};tip=1"#);
    assert!(both.unwrap_err().contains("could be the record"));
}

#[test]
fn an_empty_cell_gives_way_to_the_default_of_a_type_that_is_parsed_from_text() {
    #[derive(Debug, Default, PartialEq, Deserialize)]
    enum Channel {
        #[default]
        Shop,
    }
    #[derive(Debug, PartialEq, Deserialize)]
    struct Sale {
        #[serde(default)]
        channel: Channel,
        address: Option<std::net::IpAddr>,
    }
    assert_eq!(decode(Json, "channel=;address=NULL"), Ok(Sale { channel: Channel::Shop, address: None }));
}

#[test]
#[cfg(feature = "avro")]
fn an_avro_schema_adds_its_defaults_aliases_and_units() {
    let schema = r#"{"type": "record", "name": "Record", "fields": [{"name": "card", "type": "string", "default": "none"},
        {"name": "tip", "aliases": ["at"], "type": ["null", {"type": "long", "logicalType": "timestamp-micros"}]}]}"#;
    let avro = crate::format::Avro::new(&crate::format::SchemaRegistry::new("http://unused.invalid").unwrap(), schema);
    let expected = Record { card: "none".into(), tip: Some(2_000_000), ..Record::default() };
    assert_eq!(decode(avro.unwrap(), "at=1970-01-01T00:00:02Z"), Ok(expected));
}

#[test]
fn an_id_that_could_be_text_or_a_number_is_refused() {
    let read = |row| decode::<BTreeMap<String, crate::Id>>(Json, row);
    let complaint = read("card=4000").unwrap_err();
    assert!(complaint.contains("`card`") && complaint.contains("could be text or a number"), "{complaint}");
    assert_eq!(read("card=a1").unwrap()["card"], "a1".into());
}

mod fuzz {
    use super::*;

    #[test]
    fn rows() {
        let wanted =
            r#"{"fields": [["at_ms", "instant"], ["tip", {"optional": "decimal"}], ["shares", {"map": "any"}]]}"#;
        let wanted: Wanted = serde_json::from_str(wanted).unwrap();
        let json = r#"{"count":1,"at_ms":"2030-01-01T00:00:00+01:00","card":"a","tip":5.0,"shares":{"1":[0.5]}}"#;
        let typed = [("at_ms", Cell::Instant(1 << 60)), ("card", Cell::Date(1)), ("tip", Cell::Float(1.0))];
        let typed = Cell::Fields(typed.map(|(name, cell)| Field(name.into(), cell)).into());
        tarn_fuzz::Fuzz::new("rows of files").examples([json]).value(&typed).run(|bytes| {
            let of_json = str::from_utf8(bytes).ok().and_then(|json| Cell::of_json(json).ok());
            let Some(cell) = of_json.or_else(|| postcard::from_bytes(bytes).ok()) else { return false };
            let conventions = Conventions::default();
            let row = Row::new(&cell, &conventions);
            row.fields().for_each(|field| drop(field.any_time_us()));
            row.parse::<Record>().is_ok() | row.to_json(&wanted).is_ok()
        });
    }
}
