//! Makes text of the messages that workers have picked. That runs the job's code, so it waits until somebody asks.

use tarn_plan::program::picks::{Pick, Start};
use tarn_protocol::TaskId;
use tarn_runtime::job::Job;
use tarn_runtime::status::Excerpt;

/// A pick, with when the leader heard of it and the task that made it.
pub(crate) type Heard = (u64, TaskId, Pick);

pub(super) fn of(job: &Job, (at_unix_ms, task, Pick { stream, stored_key, key, value, .. }): Heard) -> Excerpt {
    let stored_key = stored_key.filter(|_| task.index() < job.topology.task_count());
    let spelt = stored_key.and_then(|key| job.program.spell_key(job.topology.locate(task).0, &key));
    Excerpt {
        at_unix_ms,
        stream: job.plan.destination(stream).unwrap_or_default().to_owned(),
        key: spelt.or_else(|| key.map(|key| text_of(&key, |_| None))),
        value: text_of(&value, as_words),
    }
}

fn as_words(bytes: &[u8]) -> Option<String> {
    let (words, []) = bytes.as_chunks() else { return None };
    Some(Vec::from_iter(words.iter().map(|word| u64::from_le_bytes(*word).to_string())).join(" "))
}

/// For what a format has written, which has no type: text as it is, and other bytes as `spell` has them, or else in hexadecimal.
fn text_of(Start { bytes, is_cut }: &Start, spell: impl Fn(&[u8]) -> Option<String>) -> String {
    let text = bytes.utf8_chunks().next().map_or("", |chunk| chunk.valid());
    let split_character_bytes = if *is_cut { 3 } else { 0 };
    let is_unprintable = |character: char| character.is_control() && !character.is_ascii_whitespace();
    let text = if text.len() + split_character_bytes >= bytes.len() && !text.contains(is_unprintable) {
        text.to_owned()
    } else {
        spell(bytes).unwrap_or_else(|| bytes.iter().map(|byte| format!("{byte:02x}")).collect())
    };
    if *is_cut { text + "…" } else { text }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_words_and_other_bytes_are_each_shown_in_their_own_way() {
        let shown = |bytes: &[u8]| text_of(&Start::of(bytes), as_words);
        assert_eq!(shown(br#"{"shop":"quay"}"#), r#"{"shop":"quay"}"#);
        assert_eq!(shown([7u64, 500].map(u64::to_le_bytes).as_flattened()), "7 500");
        assert_eq!(shown(&[0, 1, 255]), "0001ff");
        assert_eq!(shown("€".repeat(1000).as_bytes()), "€".repeat(682) + "…");
    }
}
