//! Cells through columns and back, what users' columns may be, and manifests.

use crate::manifest::{Manifest, seal};
use arrow_array::types::Int64Type;
use arrow_array::*;
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use tarn::stored::{Contents, Table};
use tarn::{Data, Job, SelfDescribing, format::Json};
use tarn_columns::{Layout, RowReader, RowWriter};
use tarn_plan::program::Plan;
use tarn_plan::savepoint::Origin;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Everything {
    numbers: (i8, u16, i32, u64, i128, u128, f32, f64),
    letter: char,
    raw: Vec<u8>,
    twice: Option<Option<()>>,
    by_name: BTreeMap<String, Vec<Option<bool>>>,
    by_pair: BTreeMap<(u8, Level), Vec<u64>>,
    events: Vec<Event>,
    free: SelfDescribing<BTreeMap<String, f32>>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Level {
    Low,
    High,
}

#[derive(Clone, Serialize, Deserialize)]
enum Event {
    Opened,
    Paid(Option<u32>),
    Moved { to: String },
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Tree(Vec<Tree>);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Card {
    count: u16,
    seen_us: Option<u64>,
}

fn everything() -> Everything {
    Everything {
        numbers: (-1, 2, -3, u64::MAX, i128::MIN, u128::MAX, f32::NAN, -0.0),
        letter: 'é',
        raw: vec![0xff, 0],
        twice: Some(None),
        by_name: [("a".into(), vec![None, Some(true)]), ("b".into(), vec![])].into(),
        by_pair: [((1, Level::High), vec![7, 8]), ((2, Level::Low), vec![])].into(),
        events: vec![Event::Paid(None), Event::Opened, Event::Moved { to: "quay".into() }, Event::Paid(Some(5))],
        free: Default::default(),
    }
}

fn encoded(value: &impl Serialize) -> Vec<u8> {
    bincode::serialize(value).unwrap()
}

fn plan_of<K: Data + Default, S: Data + Default>() -> Plan {
    let job = Job::new("job");
    let keyed = job.source::<u8>("read", "in", Json).key_by(|_| K::default());
    keyed.map_with_state("stage", |it, _: &mut S, _| it).sink("out", Json);
    job.build().unwrap().plan(1)
}

fn layout_of<K: Data + Default, S: Data + Default>() -> Layout {
    let (plan, table) = (plan_of::<K, S>(), Table { stage: "stage".into(), contents: Contents::Values });
    let layout = Layout::new("stage", "values", &table.cells(&plan.shapes["stage"], &plan).unwrap(), None);
    serde_json::from_str(&serde_json::to_string(&layout).unwrap()).unwrap()
}

fn write(layout: &Layout, rows: &[Vec<Vec<u8>>]) -> RecordBatch {
    let mut writer = RowWriter::new(layout);
    rows.iter().for_each(|row| writer.push(&Vec::from_iter(row.iter().map(Vec::as_slice))));
    writer.take_batch().unwrap()
}

fn through_parquet(batch: &RecordBatch) -> RecordBatch {
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(batch).unwrap();
    let (file, options) = (Bytes::from(writer.into_inner().unwrap()), ArrowReaderOptions::new());
    let reader = ParquetRecordBatchReaderBuilder::try_new_with_options(file, options.with_skip_arrow_metadata(true));
    reader.unwrap().build().unwrap().next().unwrap().unwrap()
}

fn read(layout: &Layout, batch: &RecordBatch) -> Result<Vec<Vec<Vec<u8>>>, String> {
    let mut reader = RowReader::new(layout, batch).map_err(|it| it.in_file("file", 0).to_string())?;
    let read_row = |row| reader.read(row).map(|()| reader.cells.clone()).map_err(|it| it.in_file("file", row as u64));
    (0..batch.num_rows()).map(read_row).collect::<Result<_, _>>().map_err(|error| error.to_string())
}

#[test]
fn every_kind_of_type_has_real_columns_and_comes_back_exactly() {
    // JSON does not say how wide a float is.
    let inexact = Everything { free: SelfDescribing([("x".into(), 0.5)].into()), ..everything() };
    let values = [encoded(&everything()), encoded(&Everything::default()), encoded(&inexact), b"no such value".into()];
    let (layout, rows) = (layout_of::<String, Everything>(), values.map(|value| vec![b"key".into(), value]));
    let batch = through_parquet(&write(&layout, &rows));
    let nulls = |name| Vec::from_iter((0..rows.len()).map(|row| batch[name].is_null(row)));
    assert_eq!((nulls("_exact"), nulls("letter")), (vec![true, true, false, false], vec![false, false, false, true]));
    assert_eq!(read(&layout, &batch).unwrap(), rows);
}

#[test]
fn a_type_that_contains_itself_is_kept_as_bytes() {
    let (layout, rows) = (layout_of::<(), Tree>(), [vec![vec![], encoded(&Tree(vec![Tree::default()]))]]);
    assert_eq!(read(&layout, &through_parquet(&write(&layout, &rows))).unwrap(), rows);
}

#[test]
fn a_column_of_another_type_is_taken_only_where_nothing_is_lost() {
    let layout = layout_of::<u64, Card>();
    let with = |name: &str, column: ArrayRef| {
        let sound = ["key", "count", "seen_us"].map(|name| (name, Arc::new(Int32Array::from(vec![1, 2])) as ArrayRef));
        let columns = BTreeMap::from_iter(sound.into_iter().chain([(name, column)]));
        let columns = columns.into_iter().map(|(name, column)| (name, column, true));
        read(&layout, &RecordBatch::try_from_iter_with_nullable(columns).unwrap()).map(|mut rows| rows.remove(1))
    };
    let card = |key: u64, count, seen_us| Ok(vec![encoded(&key), encoded(&Card { count, seen_us })]);
    let floats = |second| Arc::new(Float64Array::from(vec![Some(1.0), second]));
    let hundredths =
        |second| Arc::new(Decimal128Array::from(vec![100, second]).with_precision_and_scale(9, 2).unwrap());
    assert_eq!(with("key", floats(Some(9.0))), card(9, 2, Some(2)));
    assert_eq!(with("count", hundredths(6_553_500)), card(2, 65_535, Some(2)));
    assert_eq!(with("seen_us", floats(None)), card(2, 2, None));
    assert_eq!(with("seen_us", Arc::new(NullArray::new(2))), card(2, 2, None));
    assert_eq!(with("seen_us", Arc::new(TimestampMillisecondArray::from(vec![0, 7]))), card(2, 2, Some(7000)));
    assert_eq!(with("__index_level_0__", floats(None)), card(2, 2, Some(2)));

    let lists = ListArray::from_iter_primitive::<Int64Type, _, _>([Some([Some(1)]), None]);
    let mistakes: [(&str, ArrayRef, &str); 10] = [
        ("count", hundredths(6_553_600), "row 2, field `count`: 65536 is not an unsigned integer of 16 bits"),
        ("count", hundredths(150), "row 2, field `count`: 1.5 is not"),
        ("key", floats(Some(-1.0)), "row 2, field `key`: -1 is not"),
        ("key", floats(Some(f64::NAN)), "row 2, field `key`: NaN is not"),
        ("key", floats(Some(1e16)), "row 2, field `key`: 10000000000000000 is a float so large that it may have been"),
        ("key", floats(None), "row 2, field `key`: it is null"),
        (
            "key",
            Arc::new(StringArray::from(vec!["1", "2"])),
            "row 1, field `key`: its type is Utf8, but the state has an",
        ),
        ("count", Arc::new(TimestampSecondArray::from(vec![0, 0])), "row 1, field `count`: its type is Timestamp"),
        ("seen_us", Arc::new(lists), "row 1, field `seen_us`: its type is List"),
        ("cuont", floats(None), "row 1, field `cuont`: the state has no place for it; its fields are count, seen_us"),
    ];
    for (name, column, expected) in mistakes {
        let refusal = with(name, column).unwrap_err();
        assert!(refusal.starts_with(&format!("file, {expected}")), "{refusal}");
    }
}

fn manifest() -> String {
    let (plan, (checkpoint, inputs, state)) = (plan_of::<u64, Card>(), Default::default());
    let origin = Origin {
        stored_format: 21,
        first_format: 21,
        instance: 7,
        checkpoint,
        clock_us: 0,
        inputs,
        plan,
        state,
        own_code: None,
        provenance: Default::default(),
        table_sinks: Vec::new(),
        models: Vec::new(),
        output_ends: Default::default(),
    };
    String::from_utf8(Manifest::new(origin, Vec::new()).encode().unwrap()).unwrap()
}

fn resealed(text: &str) -> String {
    seal(text.split(",\n  \"checksum").next().unwrap())
}

#[test]
fn a_savepoint_of_a_later_release_is_not_taken_for_damaged() {
    for field in ["\"savepoint_format\": ", "\"stored_format\": "] {
        let later = resealed(&manifest().replace(field, &format!("{field}9")));
        assert!(Manifest::decode(later.as_bytes()).err().unwrap().ends_with("use a later release of Tarn"));
    }
}

#[test]
fn no_bit_of_a_manifest_can_be_flipped_unnoticed() {
    let sound = manifest().into_bytes();
    assert!(Manifest::decode(&sound).is_ok());
    for index in 0..sound.len() {
        let mut flipped = sound.clone();
        flipped[index] ^= 1 << (index % 8);
        assert!(Manifest::decode(&flipped).is_err() && Manifest::decode(&sound[..index]).is_err(), "byte {index}");
    }
}

#[test]
fn a_python_dictionary_that_is_mended_keeps_the_entries_that_had_no_column() {
    use tarn_plan::python_values::{DICT, NATURAL, TEXT, TRUE};
    let hint = serde_json::json!({"fields": [["n", "int"], ["absent", {"optional": "int"}]]});
    let cells =
        serde_json::json!([{"name": "value", "role": "value", "framing": "bare", "type": {"python": ["value", hint]}}]);
    let layout = serde_json::from_value(cells).unwrap();
    let row = |n| [vec![vec![DICT, 2, TEXT, 1, b'x', TRUE, TEXT, 1, b'n', NATURAL, n]]];
    let (schema, mut columns, _) = write(&layout, &row(1)).into_parts();
    columns[0] = Arc::new(Int64Array::from(vec![2]));
    assert_eq!(read(&layout, &RecordBatch::try_new(schema, columns).unwrap()).unwrap(), row(2));
}
