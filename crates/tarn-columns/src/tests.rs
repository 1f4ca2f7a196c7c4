//! What an import makes of columns that a user has written or changed.

use crate::types::put_sized;
use crate::{Layout, RowReader, RowWriter};
use arrow_array::cast::AsArray;
use arrow_array::{ArrayRef, BinaryArray, Decimal128Array, Float32Array, Int64Array, RecordBatch, StringArray};
use rmpv::Value;
use serde_json::json;
use std::sync::Arc;

fn layout(stored: serde_json::Value) -> Layout {
    serde_json::from_value(json!([{"name": "value", "role": "value", "framing": "none", "type": stored}])).unwrap()
}

fn import(layout: &Layout, batch: &RecordBatch) -> Option<Vec<u8>> {
    let mut reader = RowReader::new(layout, batch).unwrap();
    reader.read(0).ok().map(|()| reader.cells.remove(0))
}

fn text(text: &str) -> ArrayRef {
    Arc::new(StringArray::from(vec![text]))
}

#[test]
fn an_id_is_text_or_a_number_as_its_column_says() {
    let id = |column, is_exported: bool| {
        let exact = is_exported.then(|| ("_exact", Arc::new(BinaryArray::new_null(1)) as ArrayRef));
        let batch = RecordBatch::try_from_iter([("value", column)].into_iter().chain(exact)).unwrap();
        import(&layout(json!("id")), &batch).map(|cell| String::from_utf8(cell[8..].to_vec()).unwrap())
    };
    assert_eq!([text("a1"), text("\"a1\"")].map(|it| id(it, false).unwrap()), ["\"a1\""; 2]);
    assert_eq!(id(Arc::new(Int64Array::from(vec![4000])), false).unwrap(), "4000");
    assert_eq!([false, true].map(|is_exported| id(text("4000"), is_exported)), [None, Some("4000".into())]);
}

#[test]
fn a_decimal_or_a_narrow_float_becomes_the_float_that_its_digits_give() {
    let decimal = Decimal128Array::from(vec![59_031 * 10i128.pow(16)]).with_precision_and_scale(38, 18).unwrap();
    for column in [Arc::new(decimal) as ArrayRef, Arc::new(Float32Array::from(vec![590.31]))] {
        let batch = RecordBatch::try_from_iter([("value", column)]).unwrap();
        assert_eq!(import(&layout(json!({"float": 8})), &batch).unwrap(), 590.31f64.to_le_bytes());
    }
}

#[test]
fn mending_a_self_describing_value_keeps_its_bytes_and_its_keys() {
    let layout = layout(json!({"struct": [["one", "message_pack"], ["other", "message_pack"]]}));
    let cell = |limit: u64| {
        let mut cell = Vec::new();
        for limit in [limit, 100] {
            let list = Value::Array(vec![Value::Binary(vec![1]), limit.into(), 0.1f32.into()]);
            let mut bytes = Vec::new();
            rmpv::encode::write_value(&mut bytes, &Value::Map(vec![(7.into(), list)])).unwrap();
            put_sized(&bytes, &mut cell);
        }
        cell
    };
    let mut writer = RowWriter::new(&layout);
    writer.push(&[&cell(100)]);
    let (schema, mut columns, _) = writer.take_batch().unwrap().into_parts();
    columns[0] = text(&columns[0].as_string::<i32>().value(0).replace("100", "500"));
    assert_eq!(import(&layout, &RecordBatch::try_new(schema, columns).unwrap()), Some(cell(500)));
}
