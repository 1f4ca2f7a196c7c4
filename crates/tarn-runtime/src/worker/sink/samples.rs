//! A few committed messages, for the console. Sinks pick them, so it needs no reader of its own for each kind of store.

use crate::program::Plan;
use crate::status::Excerpt;
use bytes::Bytes;
use std::collections::VecDeque;
use tarn_connectors::Written;
use tarn_protocol::Role;

/// How many all of a job's workers pick together, for each of their readings.
const PICKED_BY_JOB: usize = 16;
const SHOWN_BYTES_MAX: usize = 2048;

/// This worker's share, from the latest of `frames`, oldest first.
pub(crate) fn of(
    frames: &VecDeque<(Role, Bytes)>,
    plan: &Plan,
    workers: usize,
    spell_key: impl Fn(&Role, &[u8]) -> Option<String>,
) -> Vec<Excerpt> {
    let workers = workers.max(1);
    let share = (PICKED_BY_JOB + rand::random_range(0..workers)) / workers;
    let mut picked = Vec::new();
    for (sink, mut frame) in frames.iter().rev().map(|(sink, frame)| (sink, &frame[..])) {
        let messages = std::iter::from_fn(|| Written::take(&mut frame)).take(share - picked.len());
        let excerpts = messages.map(|Written { stream, message }| Excerpt {
            at_unix_ms: 0,
            stream: plan.destination(stream).unwrap_or_default().to_owned(),
            key: message.key.map(|key| text_of(key, |key| spell_key(sink, key))),
            value: text_of(message.value, as_words),
        });
        picked.splice(..0, excerpts);
    }
    picked
}

fn as_words(bytes: &[u8]) -> Option<String> {
    let (words, []) = bytes.as_chunks() else { return None };
    Some(Vec::from_iter(words.iter().map(|word| u64::from_le_bytes(*word).to_string())).join(" "))
}

/// Text as it is, and other bytes as `spell` has them, or else in hexadecimal.
fn text_of(bytes: &[u8], spell: impl Fn(&[u8]) -> Option<String>) -> String {
    let shown = &bytes[..bytes.len().min(SHOWN_BYTES_MAX)];
    let (is_cut, text) = (shown.len() < bytes.len(), shown.utf8_chunks().next().map_or("", |chunk| chunk.valid()));
    let split_character_bytes = if is_cut { 3 } else { 0 };
    let is_unprintable = |character: char| character.is_control() && !character.is_ascii_whitespace();
    let text = if text.len() + split_character_bytes >= shown.len() && !text.contains(is_unprintable) {
        text.to_owned()
    } else {
        spell(shown).unwrap_or_else(|| shown.iter().map(|byte| format!("{byte:02x}")).collect())
    };
    if is_cut { text + "…" } else { text }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_words_and_other_bytes_are_each_shown_in_their_own_way() {
        assert_eq!(text_of(br#"{"shop":"quay"}"#, as_words), r#"{"shop":"quay"}"#);
        assert_eq!(text_of([7u64, 500].map(u64::to_le_bytes).as_flattened(), as_words), "7 500");
        assert_eq!(text_of(&[0, 1, 255], as_words), "0001ff");
        assert_eq!(text_of("€".repeat(1000).as_bytes(), as_words), "€".repeat(682) + "…");
    }
}
