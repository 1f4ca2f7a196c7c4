use super::indexes::Types;
use super::*;
use crate::format::framing::unframe;
use crate::format::{Decode, Message};
use base64::Engine;
use proptest::prelude::*;
use prost::Message as _;
use std::collections::BTreeMap;

#[test]
fn a_message_type_is_named_by_its_place_in_the_file() {
    let schema = r#"syntax = "proto3"; package shop; message A {} message B { message C {} message D {} }"#;
    let registry = SchemaRegistry::new("http://localhost").unwrap();
    let indexes = |name| Protobuf::writer(&registry, schema, name).map(|writer| writer.indexes).ok();
    assert_eq!(indexes("A"), Some(vec![0]));
    assert_eq!(indexes("shop.B"), Some(vec![2, 2]));
    assert_eq!(indexes("B.D"), Some(vec![4, 2, 2]));
    assert_eq!(indexes("D"), None);
}

#[test]
fn a_nested_type_whose_place_clients_count_differently_is_refused() {
    let registry = SchemaRegistry::new("http://localhost").unwrap();
    let indexes = |body| {
        let writer = Protobuf::writer(&registry, &format!(r#"syntax = "proto3"; message A {{ {body} }}"#), "A.B");
        writer.map(|writer| writer.indexes).map_err(|error| error.to_string())
    };
    assert_eq!(indexes("message B {} map<string, B> all = 1;"), Ok(vec![4, 0, 0]));
    assert!(indexes("map<string, B> all = 1; message B {}").unwrap_err().contains("declare it before"));
}

#[derive(Clone, PartialEq, prost::Message, serde::Serialize, serde::Deserialize)]
struct Sale {
    #[prost(sint64, tag = "1")]
    cents: i64,
    #[prost(double, repeated, tag = "2")]
    rates: Vec<f64>,
    #[prost(btree_map = "string, bytes", tag = "3")]
    labels: BTreeMap<String, Vec<u8>>,
    #[prost(string, optional, tag = "4")]
    shop: Option<String>,
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn a_message_is_read_as_it_was_written(
        fields: (i64, Vec<f64>, BTreeMap<String, Vec<u8>>, Option<String>),
        id in 0..=crate::format::framing::ID_MAX,
        place in 0..200usize,
    ) {
        let (cents, rates, labels, shop) = fields;
        let (sale, mut draft) = (Sale { cents, rates, labels, shop }, Draft::default());
        let others = String::from_iter((0..place).map(|index| format!("message M{index} {{}}")));
        let schema = format!(r#"syntax = "proto3"; {others} message Sale {{}}"#);
        let writer = Protobuf::writer(&SchemaRegistry::new("http://localhost").unwrap(), &schema, "Sale").unwrap();
        ProtobufWriter { id: Some(SchemaId::known(id)), ..writer }.encode(&sale, &mut draft).unwrap();
        let body = read(&schema, "Sale", &draft.message().value[5..]).unwrap();
        prop_assert_eq!(Sale::decode(&body[..]).unwrap(), sale);
    }
}

/// What a source of the type `name` makes of what follows a schema id.
fn read(schema: &str, name: &str, after_id: &[u8]) -> Result<Vec<u8>, String> {
    let reader = Protobuf::reader(&SchemaRegistry::new("http://localhost").unwrap(), name).alias("old.Purchase");
    let value = [&[0, 0, 0, 0, 1], after_id].concat();
    reader.check(unframe(&value, None)?, &Types::parse(schema)?).map(<[u8]>::to_vec)
}

const EVENTS: &str = r#"syntax = "proto3"; package shop; message Payment { message Fee {} } message Refund {}"#;
const ONE_TYPE: &str = r#"syntax = "proto3"; package shop; message Payment { message Fee {} }"#;

#[test]
fn a_source_takes_only_the_type_of_its_name() {
    let descriptor = protox_parse::parse("events.proto", EVENTS).unwrap().encode_to_vec();
    let in_base64 = base64::prelude::BASE64_STANDARD.encode(descriptor);
    for schema in [EVENTS, &in_base64, &EVENTS.replace(r#"syntax = "proto3""#, r#"edition = "2023""#)] {
        let places: [(&str, &[u8]); 4] =
            [("Payment", &[0]), ("Payment", &[2, 0]), ("Refund", &[2, 2]), ("Payment.Fee", &[4, 0, 0])];
        for ((own, _), (written, indexes)) in places.iter().flat_map(|own| places.map(|written| (own, written))) {
            let message = [indexes, &[8, 1]].concat();
            let refusal = format!("it is a shop.{written}, and the source reads shop.{own}");
            let expected = if *own == written { Ok(vec![8, 1]) } else { Err(refusal) };
            assert_eq!(read(schema, &format!("shop.{own}"), &message), expected);
            assert_eq!(read(schema, own, &message).is_ok(), *own == written);
        }
    }
    assert!(read(EVENTS, "bank.Payment", &[0]).is_err());
    assert!(read(r#"syntax = "proto3"; package old; message Purchase {}"#, "shop.Payment", &[0]).is_ok());
}

#[test]
fn indexes_that_clients_count_differently_are_taken_only_if_they_can_mean_one_type() {
    let schema = r#"syntax = "proto3"; message A { map<string, B> all = 1; message B {} message C {} }"#;
    assert!(read(schema, "A.B", &[4, 0, 0]).is_ok() && read(schema, "A.C", &[4, 0, 4]).is_ok());
    assert!(read(schema, "A.B", &[4, 0, 2]).unwrap_err().starts_with("it is a A.B or a A.C"));
}

#[test]
fn a_message_without_indexes_is_read_whole_if_its_schema_has_one_type() {
    for body in [&b"\x0a\x044000\x10\xfa\x01"[..], b"\x08\x02\x10\x02\x18\x02", b"\x0d\0\0\0\0", b""] {
        assert_eq!(read(ONE_TYPE, "Payment", body), Ok(body.to_vec()));
        assert!(read(ONE_TYPE, "Refund", body).is_err());
        assert!(read(EVENTS, "Payment", body).unwrap_err().contains("no message indexes"));
    }
    for indexes in [&[2, 2][..], &[1, 0], &[4, 0]] {
        assert!(read(ONE_TYPE, "Payment", indexes).unwrap_err().contains("name no type"));
    }
}

#[test]
fn a_schema_may_have_a_byte_order_mark_or_an_editions_reserved_names() {
    let marked = format!("\u{feff}{ONE_TYPE}");
    for schema in [&marked[..], "edition = '2023';\nmessage Payment {\n  reserved pin, cvv;\n}"] {
        assert_eq!(read(schema, "Payment", &[0, 8, 1]), Ok(vec![8, 1]));
    }
    assert!(Protobuf::writer(&SchemaRegistry::new("http://localhost").unwrap(), &marked, "Payment").is_ok());
}

#[test]
fn only_the_outline_of_a_schema_matters() {
    let schema = r#"/* message Old {} */ edition = "2024"; package a . b; // message Older {
        option (note) = { text: "message X {\\" more: '}\'' };
        enum Kind { message = 0; } service Till { rpc Pay(Refund) returns (stream Refund) { option x = 1; } }
        local message Refund { group.Id id = 1; map.Point at = 2; string message = 3; reserved pin; }
        export message Payment { int64 cents = 1 [default = 5, (rule) = { in: [1, 2] }]; oneof how { int32 a = 2; }
            message Fee {} };"#;
    for (name, indexes) in [("a.b.Refund", &[0][..]), ("a.b.Payment", &[2, 2]), ("a.b.Payment.Fee", &[4, 2, 0])] {
        assert_eq!(read(schema, name, indexes), Ok(Vec::new()));
        let writer = Protobuf::writer(&SchemaRegistry::new("http://localhost").unwrap(), schema, name).unwrap();
        assert_eq!(writer.indexes, indexes);
    }
    tarn_fuzz::Fuzz::new("outlines of Protobuf schemas")
        .examples([schema.as_bytes()])
        .run(|input| outline(&String::from_utf8_lossy(input)).is_ok());
}

#[test]
fn an_outline_has_its_types_where_a_whole_parser_puts_them() {
    let schema = r#"syntax = "proto2"; extend A { optional group Top = 100 {} }
        message A { optional group G = 1 { message In {} } map<int32, A> m = 2; oneof o { group H = 3 {} } message B {}
            extensions 100 to max; extend A { repeated group E = 0x65 {} } message C {} }"#;
    let descriptor = protox_parse::parse("a.proto", schema).unwrap().encode_to_vec();
    let [ours, theirs] =
        [schema, &base64::prelude::BASE64_STANDARD.encode(descriptor)].map(|it| Types::parse(it).unwrap());
    for path in (0..7).flat_map(|index| [vec![index], vec![1, index], vec![1, index, 0]]) {
        assert_eq!(ours.at(&path), theirs.at(&path), "{path:?}");
    }
}

#[test]
fn indexes_follow_an_id_that_is_in_a_header() {
    let reader = Protobuf::reader(&SchemaRegistry::new("http://localhost").unwrap(), "Refund");
    let read = |indexes: &[u8]| {
        let header = [&[1; 17], indexes].concat();
        reader.check(unframe(&[8, 1], Some(&header))?, &Types::parse(EVENTS)?).map(<[u8]>::to_vec)
    };
    assert_eq!(read(&[2, 2]), Ok(vec![8, 1]));
    assert!(read(&[0]).is_err() && read(&[]).is_err());
}

#[test]
fn without_a_registry_a_source_takes_only_the_first_type_of_a_file() {
    let read = |rest: &[u8]| {
        Decode::<Sale>::decode(&Protobuf::one_type(), Message::new(None, &[&[0, 0, 0, 0, 1], rest].concat()))
    };
    assert_eq!(read(&[0, 8, 2]).unwrap().cents, 1);
    for other in [&[2, 2, 8, 2][..], b"\x22\x044000\x08\x02", b"\x0a\x044000\x08\x02"] {
        assert!(read(other).unwrap_err().to_string().contains("Protobuf::reader"));
    }
}

#[test]
fn any_bytes_are_read_or_refused() {
    let reader = Protobuf::reader(&SchemaRegistry::new("http://localhost").unwrap(), "Payment");
    let types = Types::parse(EVENTS).unwrap();
    let examples = [&b"\0\0\0\0\x01\x04\0\0\x08\x01"[..], b"\x010123456789abcdef\x02\x02"];
    tarn_fuzz::Fuzz::new("schema ids and message indexes").examples(examples).run(|input| {
        let is_read = |header| unframe(input, header).and_then(|framed| reader.check(framed, &types)).is_ok();
        is_read(None) | is_read(Some(input))
    });
}

/// The same type with two widths of number.
macro_rules! sales {
    ($($name:ident $signed:ident $unsigned:ident $zigzag:ident $map:tt $int:ty, $uint:ty;)*) => {$(
        #[derive(Clone, PartialEq, prost::Message, serde::Serialize, serde::Deserialize)]
        struct $name {
            #[prost($signed, tag = "1")]
            cents: $int,
            #[prost($unsigned, optional, tag = "2")]
            count: Option<$uint>,
            #[prost($zigzag, repeated, tag = "3")]
            steps: Vec<$int>,
            #[prost(btree_map = $map, tag = "4")]
            shares: std::collections::BTreeMap<String, $int>,
            #[prost(message, repeated, tag = "5")]
            parts: Vec<$name>,
            #[prost(int64, tag = "6")]
            time_us: i64,
            #[prost(bytes = "vec", tag = "7")]
            blob: Vec<u8>,
            #[prost(double, repeated, tag = "8")]
            rates: Vec<f64>,
        }
    )*};
}

sales! {
    Narrow int32 uint32 sint32 "string, int32" i32, u32;
    Wide int64 uint64 sint64 "string, int64" i64, u64;
}

fn wide(random: &mut fastrand::Rng, depth: u8) -> Wide {
    let mut number = || {
        let edge: i64 = random.choice([0, 1 << 31, 1 << 32, 3 << 31, 1 << 50]).unwrap();
        if random.u8(..8) == 0 { (edge + random.i64(-1..2)) * random.i64(-1..2) } else { random.i32(..).into() }
    };
    Wide {
        cents: number(),
        count: Some(number().unsigned_abs()),
        steps: vec![number(), number()],
        shares: [("überß".to_owned(), number())].into(),
        parts: Vec::from_iter((depth < 2).then(|| wide(random, depth + 1))),
        time_us: random.i64(..),
        blob: b"\x08\x85\x80\x80\x80\x10".into(),
        rates: vec![-random.f64()],
    }
}

#[test]
fn a_number_that_its_writer_has_widened_is_read_whole_or_refused() {
    let (random, mut refusals) = (&mut fastrand::Rng::with_seed(1), 0);
    for _ in 0..3000 {
        let written = wide(random, 0);
        // The job's type lacks the last field, which has a long number too.
        let bytes =
            [b"\0\0\0\0\x01\0", &prost::Message::encode_to_vec(&written)[..], b"\x78\x85\x80\x80\x80\x10"].concat();
        let read: Option<Narrow> = Protobuf::one_type().decode(Message::new(None, &bytes)).ok();
        let exact = serde_json::from_value(serde_json::to_value(&written).unwrap()).ok();
        assert_eq!(read, exact, "{written:?}");
        refusals += u32::from(read.is_none());
    }
    assert!((500..2500).contains(&refusals), "{refusals}");
}

mod known_issues {
    use super::*;

    /// unchecked-proto
    #[test]
    #[should_panic(expected = "readers would take the cents for the time")]
    fn a_sink_refuses_a_file_that_its_type_was_not_made_from() {
        let schema = r#"syntax = "proto3"; message Wide { int64 time_us = 1; int64 cents = 6; }"#;
        let writer = Protobuf::writer(&SchemaRegistry::new("http://localhost").unwrap(), schema, "Wide").unwrap();
        let job = crate::Job::new("sales");
        job.source::<Wide>("read", "in", Json).sink("out", writer);
        assert!(crate::testing::TestRun::new(job, 1).is_err(), "readers would take the cents for the time");
    }
}
