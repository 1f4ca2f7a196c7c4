use super::*;
use crate::SelfDescribing;
use bytes::Bytes;
use proptest::prelude::*;
use serde::Deserialize;
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;

fn record(name: &str, fields: Json) -> String {
    json!({"type": "record", "name": name, "fields": fields}).to_string()
}

fn read(writer: &str, referenced: &[&str], own: &str, datum: &[u8]) -> Result<Json, Error> {
    read_as(writer, referenced, own, datum)
}

fn read_as<T: DeserializeOwned>(writer: &str, referenced: &[&str], own: &str, datum: &[u8]) -> Result<T, Error> {
    let writer = WriterSchema { text: writer.into(), referenced: referenced.iter().map(|it| (*it).into()).collect() };
    let own = OwnSchema::parse(own)?;
    Decoder::new(WriterId::Number(1), &writer)?.decode(WriterId::Number(1), datum, &own)
}

#[test]
fn fields_may_be_added_dropped_renamed_reordered_and_widened() {
    let int = |name| json!({"name": name, "type": "int"});
    let writer = record("Old", json!([int("dropped"), int("cents"), int("shop")]));
    let own = json!({"type": "record", "name": "New", "aliases": ["Old"], "fields": [
        {"name": "store", "type": "int", "aliases": ["shop"]},
        {"name": "cents", "type": "double"},
        {"name": "currency", "type": "string", "default": "EUR"},
    ]});
    let sale = read(&writer, &[], &own.to_string(), &[2, 4, 6]).unwrap();
    assert_eq!(sale, json!({"store": 3, "cents": 2.0, "currency": "EUR"}));
}

#[test]
fn a_writer_schema_may_refer_to_others_that_refer_to_more() {
    let wrap = |name, inner: Json| record(name, json!([{"name": "it", "type": inner}]));
    let parsed = |text: String| serde_json::from_str(&text).unwrap();
    let (a, b, c) = (wrap("A", "B".into()), wrap("B", "C".into()), wrap("C", "int".into()));
    let own = wrap("A", parsed(wrap("B", parsed(c.clone()))));
    for referenced in [[&*b, &*c], [&*c, &*b]] {
        assert_eq!(read(&a, &referenced, &own, &[2]).unwrap(), json!({"it": {"it": {"it": 1}}}));
    }
}

#[test]
fn the_reason_for_a_rejection_is_always_the_same() {
    let (writer, datum) = (r#"{"type": "map", "values": "int"}"#, b"\x06\x02a\x02\x02b\x04\x02c\x06\x00");
    let reason = || read(writer, &[], r#""string""#, datum).unwrap_err().to_string();
    assert!((0..20).all(|_| reason() == reason()), "{}", reason());
}

#[test]
fn a_record_that_does_not_fit_is_refused_by_the_name_of_its_field() {
    #[derive(Serialize, Deserialize)]
    struct Count<T> {
        count: T,
    }
    fn write(count: impl Serialize + DeserializeOwned, names: &[&str]) -> Result<(), String> {
        let fields = names.iter().map(|name| json!({"name": name, "type": "long"})).collect();
        let own = OwnSchema::parse(&record("Count", fields)).unwrap();
        own.write(&Count { count }, &mut Vec::new()).map_err(|error| error.to_string())
    }

    assert_eq!([write(1i64, &["count"]), write(1u32, &["count"])], [Ok(()), Ok(())]);
    for reason in [write(1u64, &["count"]), write(1i128, &["count"])].map(Result::unwrap_err) {
        assert!(reason.contains("field \"count\"") && reason.ends_with("make the field an i64"), "{reason}");
    }
    let reason = write(1i64, &["count", "sum"]).unwrap_err();
    assert_eq!(reason, "the job's type does not fit its Avro schema (it has no field \"sum\")");
}

#[test]
fn a_datum_that_is_cut_short_or_too_long_is_rejected() {
    let own = record("A", json!([{"name": "a", "type": "string"}, {"name": "b", "type": ["null", "boolean"]}]));
    let datum = b"\x04ab\x02\x01\x00";
    for length in 0..=datum.len() {
        assert_eq!(read(&own, &[], &own, &datum[..length]).is_ok(), length == 5, "{length} bytes");
    }
}

fn write(own: &str, record: &(impl Serialize + DeserializeOwned)) -> Result<Vec<u8>, Error> {
    let mut datum = Vec::new();
    OwnSchema::parse(own)?.write(record, &mut datum).map(|()| datum)
}

/// Reads a datum of one type as another.
fn resolve<T: DeserializeOwned>(writer: Json, own: Json, datum: &[u8]) -> Result<T, String> {
    read_as(&writer.to_string(), &[], &own.to_string(), datum).map_err(|error| error.to_string())
}

fn amount(name: &str) -> Json {
    json!({"type": "record", "name": name, "fields": [{"name": "cents", "type": "long"}]})
}

fn logical(underlying: &str, name: &str) -> Json {
    json!({"type": underlying, "logicalType": name})
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Amount {
    cents: i64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Kind {
    Charge(Amount),
    Refund(Amount),
}

const REFUND: Kind = Kind::Refund(Amount { cents: 50 });

#[test]
fn a_branch_of_a_union_is_resolved_by_its_name() {
    let own = || json!([amount("Charge"), amount("Refund")]);
    assert_eq!(resolve(json!(["null", amount("Charge"), amount("Refund")]), own(), &[4, 100]), Ok(REFUND));
    assert_eq!(resolve(json!([amount("Refund"), amount("Charge")]), own(), &[0, 100]), Ok(REFUND));
    assert_eq!(resolve(amount("moved.Refund"), own(), &[100]), Ok(REFUND));

    let mut renamed = own();
    renamed[1]["aliases"] = json!(["Return"]);
    assert_eq!(resolve(amount("Return"), renamed, &[100]), Ok(REFUND));

    assert!(resolve::<Kind>(amount("Fee"), own(), &[100]).is_err());
    assert!(resolve::<Amount>(own(), amount("Charge"), &[2, 100]).is_err());
    let namesakes = || json!([amount("bank.Fee"), amount("shop.Fee")]);
    assert!(resolve::<Json>(namesakes(), json!(["null", amount("bank.Fee")]), &[2, 100]).is_err());
    assert!(resolve::<Json>(amount("Fee"), namesakes(), &[100]).is_err());
}

#[test]
fn a_variant_goes_with_the_record_of_its_name_wherever_that_stands() {
    let own = json!([amount("Refund"), amount("Charge")]);
    assert_eq!(write(&own.to_string(), &REFUND).unwrap(), [0, 100]);
    assert_eq!(resolve(own.clone(), own, &[0, 100]), Ok(REFUND));

    let strangers = json!([amount("Debit"), amount("Credit")]);
    assert!(write(&strangers.to_string(), &REFUND).is_err());
    assert!(resolve::<Kind>(strangers.clone(), strangers, &[0, 100]).is_err());
}

#[test]
fn the_first_symbol_of_an_optional_enum_is_not_written_as_null() {
    let own = json!(["null", {"type": "enum", "name": "Color", "symbols": ["Red", "Green"]}]);
    assert_eq!(write(&own.to_string(), &Color::Red).unwrap(), [2, 0]);
    assert_eq!(resolve(own.clone(), own.clone(), &[2, 0]), Ok(Color::Red));
    assert!(resolve::<Color>(own.clone(), own, &[0]).is_err());
}

#[test]
fn a_number_never_changes_its_meaning_or_loses_digits() {
    let decimal = |scale| json!({"type": "bytes", "logicalType": "decimal", "precision": 10, "scale": scale});
    assert!(resolve::<Bytes>(decimal(4), decimal(2), &[2, 101]).unwrap_err().contains("scale 4"));
    assert_eq!(resolve(decimal(4), decimal(2), &[2, 100]), Ok(Bytes::from_static(&[1])));
    assert_eq!(resolve(decimal(0), decimal(3), &[2, 255]), Ok(Bytes::from_iter((-1000i16).to_be_bytes())));
    let vast = json!({"type": "bytes", "logicalType": "decimal", "precision": 1u64 << 40, "scale": 1u64 << 40});
    assert!(resolve::<Bytes>(vast, decimal(2), &[2, 1]).is_err());
    assert_eq!(resolve(decimal(4), json!(["null", decimal(4)]), &[2, 100]), Ok(Some(Bytes::from_static(&[100]))));
    assert!(
        resolve::<i64>(logical("long", "timestamp-millis"), logical("long", "local-timestamp-millis"), &[2]).is_err()
    );
    assert!(resolve::<i64>(logical("long", "time-micros"), logical("long", "timestamp-millis"), &[2]).is_err());
    assert!(resolve::<f32>(json!("double"), json!("float"), &0.1f64.to_le_bytes()).is_err());
    assert_eq!(resolve(json!("long"), json!(["float", "long"]), &[2]), Ok(json!(1)));
}

#[test]
fn a_time_is_given_in_the_unit_of_the_jobs_schema_and_is_never_rounded_up() {
    let convert = |from, to, time: i64| {
        resolve::<i64>(logical("long", from), logical("long", to), &write(r#""long""#, &time).unwrap()).ok()
    };
    assert_eq!(convert("timestamp-millis", "timestamp-micros", 7), Some(7000));
    assert_eq!(convert("timestamp-nanos", "timestamp-micros", 1999), Some(1));
    assert_eq!(convert("local-timestamp-micros", "local-timestamp-millis", -1), Some(-1));
    assert_eq!(convert("timestamp-millis", "timestamp-nanos", 1 << 60), None);
    assert_eq!(resolve(logical("int", "time-millis"), logical("long", "time-micros"), &[14]), Ok(7000i64));
}

#[test]
fn flaws_of_a_writers_schema_that_do_not_change_its_bytes_are_ignored() {
    let flawed = [
        (json!({"name": "memo", "type": "string", "default": null}), &b"\x02x"[..]),
        (json!({"name": "memo", "type": ["null", "long"], "default": "null"}), b"\0"),
        (json!({"name": "größe", "type": "int", "doc": 5, "aliases": "size", "order": "up"}), b"\x02"),
        (
            json!({"name": "1st-try", "type": {"type": "enum", "name": "E-1", "symbols": ["a b"], "default": "c"}}),
            b"\0",
        ),
        (json!({"name": "id", "type": logical("string", "uuid")}), b"\x06n/a"),
        (json!({"name": "at", "type": {"type": "long", "logicalType": 5}}), b"\x02"),
        (json!({"name": "why", "type": {"type": "error", "name": "Why", "aliases": [1], "fields": []}}), b""),
    ];
    for (field, bytes) in flawed {
        let writer = record("db-1.public.Sale", json!([{"name": "cents", "type": "long"}, field]));
        let sale = read(&writer, &[], &amount("Sale").to_string(), &[&[50], bytes].concat());
        assert_eq!(sale.map_err(|error| error.to_string()), Ok(json!({"cents": 25})), "{writer}");
    }
    // Without its scale, the writer's number would be taken for one of the job's scale.
    let decimal = |precision: Json, scale: Json| json!({"type": "bytes", "logicalType": "decimal", "precision": precision, "scale": scale});
    for writer in [decimal(json!(1), json!(3)), decimal(Json::Null, json!("3"))] {
        assert_eq!(resolve(writer, decimal(json!(9), json!(2)), &[2, 50]), Ok(Bytes::from_static(&[5])));
    }
}

#[test]
fn the_jobs_schema_may_have_the_names_that_registries_take() {
    let own = format!("\u{feff}{}", record("db-1.public.Sale", json!([{"name": "größe", "type": "int"}])));
    let datum = write(&own, &BTreeMap::from([("größe".to_owned(), 3)])).unwrap();
    assert_eq!(read(&own[3..], &[], &own, &datum).unwrap(), json!({"größe": 3}));
}

#[test]
fn a_writer_schema_in_a_namespace_may_refer_to_one_in_none() {
    let fields = |first: Json| json!([{"name": "a", "type": first}, {"name": "b", "type": "Amount"}]);
    let (writer, own) = (record("shop.Pair", fields("Amount".into())), record("shop.Pair", fields(amount("Amount"))));
    let pair = read(&writer, &[&amount("Amount").to_string()], &own, &[2, 4]).unwrap();
    assert_eq!(pair, json!({"a": {"cents": 1}, "b": {"cents": 2}}));
}

#[test]
fn a_logical_type_is_read_as_the_type_under_it() {
    assert_eq!(resolve(logical("long", "timestamp-millis"), json!("long"), &[14]), Ok(7i64));
    assert_eq!(resolve(logical("int", "date"), json!("int"), &[14]), Ok(7i32));
    assert_eq!(resolve(json!("long"), logical("long", "timestamp-millis"), &[14]), Ok(7i64));
}

#[test]
fn a_plain_string_can_be_read_as_a_uuid() {
    let uuid = apache_avro::Uuid::from_u128(77);
    let datum = write(r#""string""#, &uuid.to_string()).unwrap();
    assert_eq!(resolve(json!("string"), logical("string", "uuid"), &datum), Ok(uuid));
    assert!(resolve::<apache_avro::Uuid>(json!("string"), logical("string", "uuid"), b"\x20sixteen letters!").is_err());
}

#[test]
fn each_character_of_a_default_for_bytes_is_one_byte() {
    let own = record("A", json!([{"name": "mask", "type": "bytes", "default": "\u{ff}"}]));
    let read: BTreeMap<String, Bytes> = read_as(&record("A", json!([])), &[], &own, &[]).unwrap();
    assert_eq!(read["mask"], [255][..]);
}

#[test]
fn a_self_describing_wrapper_leaves_no_trace() {
    let (own, note) = (json!(["null", "string", "long"]), SelfDescribing(json!("hello")));
    assert_eq!(write(&own.to_string(), &note).unwrap(), b"\x02\x0ahello");
    assert_eq!(resolve(own.clone(), own, b"\x02\x0ahello"), Ok(Some(note.clone())));

    let mut stored = Vec::new();
    assert!(crate::encoding::Keeper::new().as_stored(&note, &mut stored).is_ok_and(|(stored, _)| stored == note));
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Color {
    Red,
    Green,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Note {
    Nothing,
    Text(String),
    Number(i64),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Payment {
    at: i64,
    rate: f64,
    shop: Option<String>,
    price: Bytes,
    color: Color,
    note: Note,
    kinds: Vec<Kind>,
    by_till: BTreeMap<String, Option<Amount>>,
    wrapped: SelfDescribing<Amount>,
}

fn payments() -> impl Strategy<Value = Payment> {
    use prop::collection::{btree_map, vec};
    let amount = || any::<i64>().prop_map(|cents| Amount { cents });
    let kind = prop_oneof![amount().prop_map(Kind::Charge), amount().prop_map(Kind::Refund)];
    let note = prop_oneof![Just(Note::Nothing), ".*".prop_map(Note::Text), any::<i64>().prop_map(Note::Number)];
    let color = prop_oneof![Just(Color::Red), Just(Color::Green)];
    let by_till = btree_map(".*", prop::option::of(amount()), 0..3);
    let price = vec(any::<u8>(), 1..9).prop_map(Bytes::from);
    (any::<(i64, f64, Option<String>)>(), price, color, note, vec(kind, 0..4), by_till, amount()).prop_map(
        |((at, rate, shop), price, color, note, kinds, by_till, wrapped)| Payment {
            at,
            rate,
            shop,
            price,
            color,
            note,
            kinds,
            by_till,
            wrapped: SelfDescribing(wrapped),
        },
    )
}

/// One of the many schemas that a `Payment` fits. They differ in all that Avro's resolution must see through.
fn payment_schema(seed: u64) -> String {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut shuffled = |mut list: Json| {
        random.shuffle(list.as_array_mut().unwrap());
        list
    };
    let at = shuffled(json!(["long", logical("long", "timestamp-millis")]))[0].clone();
    let decimal = json!({"type": "bytes", "logicalType": "decimal", "precision": 20, "scale": 2});
    let color = json!({"type": "enum", "name": "Color", "symbols": shuffled(json!(["Red", "Green", "Blue"]))});
    let kinds = shuffled(json!([amount("Charge"), amount("Refund"), amount("Fee")]));
    let fields = json!([
        {"name": "at", "type": at},
        {"name": "rate", "type": "double"},
        {"name": "shop", "type": shuffled(json!(["null", "string"]))},
        {"name": "price", "type": decimal},
        {"name": "color", "type": color},
        {"name": "note", "type": ["null", "string", "long"]},
        {"name": "kinds", "type": {"type": "array", "items": kinds}},
        {"name": "by_till", "type": {"type": "map", "values": shuffled(json!(["null", amount("Amount")]))}},
        {"name": "wrapped", "type": amount("Wrapped")},
        {"name": format!("extra{}", seed % 3), "type": ["null", "Payment"], "default": null},
    ]);
    record(["Payment", "shop.Payment"][seed as usize % 2], shuffled(fields))
}

proptest! {
    #[test]
    fn a_record_is_read_as_it_was_written_under_any_two_schemas(payment in payments(), writer: u64, own: u64) {
        let (writer, own) = (payment_schema(writer), payment_schema(own));
        let datum = write(&writer, &payment).unwrap();
        prop_assert_eq!(&read_as::<Payment>(&writer, &[], &writer, &datum).unwrap(), &payment);
        prop_assert_eq!(&read_as::<Payment>(&writer, &[], &own, &datum).unwrap(), &payment);
    }
}

#[test]
fn a_sink_writes_each_default_as_a_source_reads_it() {
    let decimal =
        json!({"type": "fixed", "name": "D", "size": 2, "logicalType": "decimal", "precision": 4, "scale": 2});
    let defaults: [(Json, Json, &[u8]); 5] = [
        (decimal, json!("\0\u{96}"), &[0, 150]),
        (json!({"type": "map", "values": ["bytes", "null"]}), json!({"k": "\u{ff}"}), b"\x02\x02k\0\x02\xff\0"),
        (json!("float"), json!("Infinity"), &f32::INFINITY.to_le_bytes()),
        (json!({"type": "array", "items": "A"}), json!([{"it": []}]), &[2, 0, 0]),
        (json!([amount("Charge"), amount("Refund")]), json!({"cents": 1}), &[0, 2]),
    ];
    for (kind, default, datum) in defaults {
        let own = record("A", json!([{"name": "it", "type": kind, "default": default}]));
        assert_eq!(write(&own, &json!({})).unwrap(), datum);
    }
    for (kind, default) in [("A", json!({})), ("long", json!("5"))] {
        assert!(OwnSchema::parse(&record("A", json!([{"name": "it", "type": kind, "default": default}]))).is_err());
    }
}

#[test]
fn bytes_are_a_number_or_a_text_only_if_their_type_says_so() {
    let fixed = |name, size| json!({"type": "fixed", "name": name, "size": size});
    let decimal = || json!({"type": "fixed", "name": "D", "size": 16, "logicalType": "decimal", "precision": 38});
    assert_eq!(resolve(decimal(), decimal(), &(-1250i128).to_be_bytes()), Ok(-1250i128));
    assert_eq!(resolve(decimal(), decimal(), &1250i128.to_be_bytes()), Ok(1250u64));
    assert!(resolve::<u128>(decimal(), decimal(), &[255; 16]).is_err());
    assert!(resolve::<String>(decimal(), decimal(), &49i128.to_be_bytes()).is_err());
    assert!(resolve::<u64>(fixed("Id", 8), fixed("Id", 8), &[1; 8]).is_err());
    let wide = || fixed("org.apache.avro.rust.u64", 8);
    assert_eq!(resolve(wide(), wide(), &write(&wide().to_string(), &7u64).unwrap()), Ok(7u64));
}

#[test]
fn a_field_that_serde_skips_never_takes_a_default_with_a_value() {
    #[derive(Serialize, Deserialize)]
    struct Account {
        #[serde(skip_serializing_if = "Option::is_none")]
        limit: Option<i64>,
    }
    #[derive(Serialize, Deserialize)]
    struct Flat {
        #[serde(flatten)]
        account: Account,
    }
    let both = |kind: Json, default: Json| {
        let own = record("Account", json!([{"name": "limit", "type": kind, "default": default}]));
        [write(&own, &Account { limit: None }).ok(), write(&own, &Flat { account: Account { limit: None } }).ok()]
    };
    assert_eq!(both(json!(["null", "long"]), Json::Null), [Some(vec![0]), Some(vec![0])]);
    assert_eq!(both(json!(["long", "null"]), json!(500)), [None, None]);
    assert_eq!(both(json!(["long", "null"]), json!(0)), [None, None]);
    assert_eq!(both(json!("long"), json!(500)), [None, None]);

    let fields = json!([{"name": "limit", "type": "long"}, {"name": "fee", "type": "long", "default": 3}]);
    assert_eq!(write(&record("Account", fields), &Flat { account: Account { limit: Some(1) } }).unwrap(), [2, 6]);
}

#[test]
fn a_skipped_field_takes_only_a_default_that_would_be_skipped_too() {
    #[derive(Serialize, Deserialize)]
    struct Card {
        #[serde(skip_serializing_if = "Clone::clone")]
        is_open: bool,
    }
    let with = |kind: Json, default: Json| {
        let own = record("Card", json!([{"name": "is_open", "type": kind, "default": default}]));
        write(&own, &Card { is_open: true }).ok()
    };
    assert_eq!(with(json!("boolean"), json!(true)), Some(vec![1]));
    assert_eq!(with(json!("boolean"), json!(false)), None);
    assert_eq!(with(json!(["null", "boolean"]), Json::Null), None);
}

#[test]
fn an_option_stands_for_the_null_of_any_union() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Code {
        Text(String),
        Number(i64),
    }
    fn check<T: Serialize + DeserializeOwned + PartialEq + std::fmt::Debug>(others: Json, second: T, bytes: &[u8]) {
        let values = [None, Some(second)];
        for (null_at, second_at) in [(0, 2), (1, 2), (2, 1)] {
            let mut own = others.clone();
            own.as_array_mut().unwrap().insert(null_at, json!("null"));
            for (value, datum) in values.iter().zip([vec![null_at as u8 * 2], [&[second_at * 2], bytes].concat()]) {
                assert_eq!(write(&own.to_string(), value).unwrap(), datum);
                assert_eq!(resolve(own.clone(), own.clone(), &datum).as_ref(), Ok(value));
            }
        }
    }
    check(json!([amount("Charge"), amount("Refund")]), REFUND, &[100]);
    check(json!(["string", "long"]), Code::Number(7), &[14]);
    check(json!(["long", {"type": "enum", "name": "Hue", "symbols": ["Red", "Green"]}]), Color::Green, &[2]);

    assert!(write(&json!([amount("Refund"), "null"]).to_string(), &Some(Kind::Charge(Amount { cents: 1 }))).is_err());
    let lacks_red = json!(["null", {"type": "enum", "name": "Color", "symbols": ["Green"]}]).to_string();
    assert!(write(&lacks_red, &Color::Red).is_err() && write(&lacks_red, &Some(Color::Red)).is_err());
}

#[test]
fn whatever_a_sink_may_nest_a_source_can_read() {
    let own = record("Link", json!([{"name": "next", "type": ["null", "Link"]}]));
    let chain = (0..NESTING_MAX).fold(Json::Null, |next, _| json!({"next": next}));
    assert_eq!(read(&own, &[], &own, &write(&own, &chain).unwrap()).unwrap(), chain);
    assert!(write(&own, &json!({"next": chain})).is_err());
    assert!(read(&own, &[], &own, &[2; 100_000]).unwrap_err().to_string().contains("over 128 records"));
}
