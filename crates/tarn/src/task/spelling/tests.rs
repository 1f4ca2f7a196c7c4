use super::*;
use crate::Id;
use std::collections::BTreeMap;

/// Each reading of what was typed, with a `?` if it counts only where it has state.
fn understood<K: Data>(typed: &str) -> Vec<String> {
    let all = (KeyReader::of::<K>().read)(&json(&typed)).unwrap_or_default();
    all.iter().map(|it| format!("{}{}", it.json, if it.is_plain { "" } else { "?" })).collect()
}

fn spelt<K: Data>(key: K) -> String {
    let mut stored = Vec::new();
    assert!(encode_key(&key, &mut stored).is_ok());
    spell_key::<K>(&stored).unwrap()
}

#[test]
fn text_stands_for_each_key_of_the_type_that_it_could_be() {
    assert_eq!(understood::<u64>("7"), ["7"]);
    assert_eq!(understood::<u128>(&u128::MAX.to_string()), [u128::MAX.to_string()]);
    assert_eq!(understood::<String>("7"), [r#""7""#]);
    assert_eq!(understood::<String>(r#""7""#), [r#""\"7\"""#, r#""7"?"#]);
    assert_eq!(understood::<Id>("7"), ["7", r#""7""#]);
    assert_eq!(understood::<Id>(r#""7""#), [r#""7""#, r#""\"7\""?"#]);
    assert_eq!(understood::<Option<String>>("null"), ["null", r#""null""#]);
    assert_eq!(understood::<(String, u8)>(r#"["a", 1]"#), [r#"["a",1]"#]);
    assert_eq!(understood::<Vec<u8>>("ab"), [r#""ab""#]);
    assert_eq!(understood::<()>("null"), ["null"]);
    assert!(understood::<u64>("seven").is_empty());
}

#[test]
fn a_key_is_spelt_by_its_type() {
    assert_eq!([spelt(3544952156018063160u64), spelt("7".to_owned())], ["3544952156018063160", "7"]);
    assert_eq!([Id::from(7), Id::from("7"), Id::from("a")].map(spelt), ["7", r#""7""#, "a"]);
    assert_eq!([b"ab".to_vec(), vec![0, 255], b"[1]".to_vec()].map(spelt), ["ab", "[0,255]", r#""[1]""#]);
    assert_eq!([3.0, f64::NAN, f64::NEG_INFINITY].map(spelt), ["3.0", "NaN", "-inf"]);
    assert_eq!([" a", "", "a\n"].map(str::to_owned).map(spelt), [r#"" a""#, r#""""#, r#""a\n""#]);
}

#[test]
fn a_key_that_json_would_make_another_is_spelt_as_it_is_stored() {
    assert_eq!([None, Some(None::<u8>)].map(spelt), ["null", r#"{"stored_base64":"AQA="}"#]);
    assert!(spelt(BTreeMap::from([((1u8, 2u8), 3u8)])).contains("stored_base64"));
    assert_eq!(understood::<Option<Option<u8>>>(r#"{"stored_base64":"AQA="}"#), [r#"{"stored_base64":"AQA="}?"#]);
}
