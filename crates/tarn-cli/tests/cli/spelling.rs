//! Random keys of each type are shown as they are, and whatever is shown can be looked up, set and erased.

use crate::*;
use proptest::prelude::Rng;
use proptest::test_runner::{RngAlgorithm, TestRng};
use serde_json::json;
use std::collections::BTreeMap;

/// A stage, what it is sent, and how that key is shown. What JSON cannot hold is shown as it is stored.
type Case = (&'static str, Value, Option<String>);

fn cases(random: &mut TestRng) -> Vec<Case> {
    let digits = (10_000_000 + random.next_u32() % 90_000_000).to_string();
    let (word, small) = (random.next_u64(), random.next_u32() % 1000);
    // Its bytes are eight digits too, in either order.
    let disguised = u64::from_le_bytes(digits.as_bytes().try_into().unwrap());
    let (letters, quoted, fraction) = (format!("größe {small}"), format!("\"{digits}\""), f64::from(small) / 8.0);
    let as_json = |stage, key: Value| (stage, key.clone(), Some(key.to_string()));
    let as_text = |stage, key: &str| (stage, json!(key), Some(key.to_owned()));
    vec![
        as_json("natural", json!(word)),
        as_json("natural", json!(disguised)),
        ("float", json!(fraction.to_bits()), Some(format!("{fraction:?}"))),
        ("float", json!(f64::NAN.to_bits()), Some("NaN".into())),
        as_text("text", &digits),
        as_text("text", &quoted),
        as_text("text", &letters),
        as_json("text", json!(format!("{small}\n"))),
        ("bytes", json!(digits.as_bytes()), Some(digits.clone())),
        as_json("bytes", json!([0, 255, word as u8])),
        as_json("id", digits.parse().unwrap()),
        as_json("id", json!(digits)),
        as_text("id", &letters),
        as_json("optional", json!(null)),
        as_json("optional", json!("null")),
        as_text("optional", &digits),
        as_json("tuple", json!([word as i32, small.is_multiple_of(2), "é"])),
        ("payer", json!(0), Some("Guest".into())),
        ("payer", json!(3 * small + 1), None),
        ("payer", json!(3 * small + 2), Some(format!(r#"{{"Card":{{"number":{},"holder":null}}}}"#, 3 * small + 2))),
    ]
}

struct Site {
    launcher: Launcher,
    _dir: TempDir,
}

impl Site {
    fn start() -> Site {
        let (dir, flags) = (TempDir::new().unwrap(), "--workers 2 --parallelism 2 --partitions 1");
        let launcher = Launcher::start_as(&dir, &mut tarn_run_job(dir.path(), flags, &example("spelt"), ""));
        launcher.await_state("running");
        Site { launcher, _dir: dir }
    }

    /// Sends each key with its place, counted from 1, and gives the keys that the sample of output has with those numbers.
    fn send(&self, keys: &[(&str, &Value)]) -> BTreeMap<usize, String> {
        let mut shown = BTreeMap::new();
        eventually("each key has been in the sample", || {
            for (number, (stage, key)) in (1..).zip(keys).filter(|(number, _)| !shown.contains_key(number)).take(16) {
                let (line, lines) = (json!({"value": [number, key]}).to_string(), "Content-Type: application/x-ndjson");
                let path = format!("POST /streams/{stage}/messages");
                assert_eq!(self.launcher.request(&path, &[lines], line.as_bytes()).0, 200);
            }
            let history: Value = serde_json::from_slice(&self.launcher.request("GET /history", &[], b"").1).ok()?;
            for message in history["output"].as_array()? {
                shown
                    .insert(message["value"].as_str()?.parse().ok()?, message["key"].as_str().unwrap_or("").to_owned());
            }
            (shown.len() == keys.len()).then_some(())
        });
        // A query is as of a cut.
        self.tarn(&["checkpoint"]).unwrap();
        shown
    }

    fn tarn(&self, words: &[&str]) -> Result<String, String> {
        outcome(self.launcher.tarn(words[0]).args(&words[1..]), "")
    }

    fn state(&self, stage: &str, key: &str) -> Value {
        self.tarn(&["state", "--", stage, key]).unwrap().parse::<Value>().unwrap()["state"]["value"].take()
    }
}

#[test]
fn random_keys_of_each_type_are_shown_as_they_are_and_are_found_as_they_are_shown() {
    let mut random = TestRng::from_seed(RngAlgorithm::ChaCha, &[26; 32]);
    let mut cases = Vec::from_iter((0..3).flat_map(|_| cases(&mut random)));
    cases.sort_by_key(|(stage, key, _)| (*stage, key.to_string()));
    cases.dedup();
    let site = Site::start();
    let shown = site.send(&Vec::from_iter(cases.iter().map(|(stage, key, _)| (*stage, key))));
    for ((stage, key, expected), (number, shown)) in cases.iter().zip(&shown) {
        let is_right = expected.as_ref().map_or(shown.starts_with(r#"{"stored_base64":"#), |it| it == shown);
        assert!(is_right, "{key} of {stage} is shown as {shown}");
        assert_eq!(site.state(stage, shown), *number, "{shown} of {stage}");
    }
}

#[test]
fn digits_that_could_be_text_or_a_number_mean_the_key_that_has_state() {
    let site = Site::start();
    site.send(&[("id", &json!("1")), ("id", &json!(2)), ("id", &json!(3)), ("id", &json!("3"))]);
    assert_eq!(["1", "2", "3", r#""3""#].map(|key| site.state("id", key)), [1, 2, 3, 4]);
    assert!(site.tarn(&["state", "id", "3"]).unwrap().contains(r#""also":[{"key":"3","type":"text"}]"#));
    for words in ["state set id 3 9", "state set id 5 9", "erase --key 1 --key 3 --stages id"] {
        assert_refused(&mut site.launcher.tarn(words), "(--type 'text'), so nothing was changed");
    }
    assert!(site.tarn(&["state", "set", "id", "1", "9"]).unwrap().contains(r#"of "1" in "id" to 9"#));
    assert_eq!(site.state("id", r#""1""#), 9);
    let erase = |words: &str| outcome(&mut site.launcher.tarn(&format!("erase --stages id --state-only {words}")), "");
    assert!(erase("--key 1 --key 2").unwrap().contains("erased 2 keys"));
    assert!(erase("--key 3 --type number").unwrap().contains("erased 3 from"));
    assert_eq!(["1", "2", "3"].map(|key| site.state("id", key)), [json!(null), json!(null), json!(4)]);
}
