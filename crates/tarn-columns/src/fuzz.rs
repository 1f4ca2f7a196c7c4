//! Whatever bytes a cell has, they must come back from its columns.

use crate::{Layout, RowReader, RowWriter};
use arrow_array::Array;
use serde_json::{Value, json};
use tarn_fuzz::Fuzz;
use tarn_plan::python_values::*;

/// An input counts as accepted if the columns alone hold it.
fn fuzz_cell(fuzz: Fuzz, framing: &str, stored: Value) {
    let cells = json!([{"name": "value", "role": "value", "framing": framing, "type": stored}]);
    let layout: Layout = serde_json::from_value(cells).unwrap();
    fuzz.slower_by(10).run(|input| {
        let mut writer = RowWriter::new(&layout);
        writer.push(&[input]);
        let batch = writer.take_batch().unwrap();
        let mut reader = RowReader::new(&layout, &batch).unwrap();
        reader.read(0).unwrap();
        assert_eq!(reader.cells, [input]);
        batch["_exact"].is_null(0)
    });
}

#[test]
fn rust_cells() {
    let entry = json!({"struct": [["key", "text"], ["value", {"list": {"option": "bool"}}]]});
    let stored = json!({"struct": [
        ["letter", "char"],
        ["twice", {"option": {"option": "unit"}}],
        ["map", {"map": entry}],
        ["event", {"enum": [["A", "unit"], ["B", {"array": [2, {"signed": 16}]}], ["C", {"list": {"float": 4}}]]}],
        ["free", {"option": "message_pack"}],
    ]});
    let with_message_pack = [&[0; 14][..], &[1], &3u64.to_le_bytes(), &[0x92, 1, 0xc0]].concat();
    fuzz_cell(Fuzz::new("Rust's cells in savepoints").examples([vec![0; 15], with_message_pack]), "none", stored);
}

#[test]
fn python_cells() {
    let id = [0, 0, 0];
    let fields = json!([
        ["n", {"optional": "int"}],
        ["any", "json"],
        ["pairs", {"dict": ["text", {"tuple": ["float", {"list": "bool"}]}]}],
        ["at", {"optional": {"timestamp": [id, id, id]}}],
    ]);
    let object = |count| [&[OBJECT, count][..], &[0; ID_BYTES]].concat();
    let pairs = [&[DICT, 1, TEXT, 1, b'a', TUPLE, 2, FLOAT][..], &[0; 8], &[LIST, 1, TRUE]].concat();
    let at = [object(9), [NATURAL, 1].repeat(7), object(1), object(3), [NATURAL, 0].repeat(4)].concat();
    let value = [object(4), vec![NEGATIVE, 5, LIST, 1, NONE], pairs, at].concat();
    let stored = json!({"python": ["value", {"object": [id, fields]}]});
    fuzz_cell(Fuzz::new("Python's values in savepoints").examples([value]), "bare", stored);
    let keys = [&b"text"[..], &[NOT_TEXT, TUPLE, 2, NATURAL, 1, NONE]];
    fuzz_cell(Fuzz::new("Python's keys in savepoints").examples(keys), "bare", json!({"python": ["key", "json"]}));
}
