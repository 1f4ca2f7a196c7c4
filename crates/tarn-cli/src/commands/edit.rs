//! `tarn state set` and `tarn erase`.

use super::admin::{old_launcher, repeat_with_body};
use crate::client::Target;
use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use std::io::{self, Write};
use std::path::PathBuf;
use tarn_plan::edit::{EraseRequest, SetRequest};

#[derive(clap::Args)]
pub struct KeyForm {
    /// The key is a number, though the stage could have the same digits as text, as one that is keyed by an Id can
    #[arg(long)]
    number: bool,
    /// Which key is meant, where the same text could be several: the name that a refusal or `tarn state` has given its type
    #[arg(long = "type", value_name = "TYPE")]
    pub key_type: Option<String>,
}

impl KeyForm {
    pub fn to_json(&self, key: &str) -> Result<Box<RawValue>> {
        match self.number {
            true => key.parse::<serde_json::Number>().and_then(|_| RawValue::from_string(key.into())),
            false => to_raw_value(key),
        }
        .with_context(|| format!("the key {key:?} is no number, so leave out --number"))
    }
}

/// Which part of a key's state to set, if not its value.
#[derive(clap::Args)]
#[group(multiple = false, requires = "value")]
pub struct Part {
    /// Set this queryable collection: to a value or null, a list's elements, or a map's [key, value] pairs
    #[arg(long, value_name = "NAME")]
    collection: Option<String>,
    /// Set the open window or session that has this start_us
    #[arg(long, value_name = "START_US")]
    window: Option<u64>,
    /// Replace the key's timers, as in '{"processing_us": [1893456000000000], "event_us": []}'
    #[arg(long)]
    timers: bool,
}

#[derive(clap::Args)]
pub struct Erase {
    /// A key: text as it is, and any other type as JSON. Repeat it to erase several for the price of one
    #[arg(long = "key", value_name = "KEY", allow_negative_numbers = true, required_unless_present = "keys_from")]
    keys: Vec<String>,
    /// A UTF-8 file with a key on each line
    #[arg(long, value_name = "FILE")]
    keys_from: Option<PathBuf>,
    #[command(flatten)]
    form: KeyForm,
    /// The stages to erase them from, with commas between
    #[arg(long, alias = "stage", value_name = "STAGES", value_delimiter = ',', required_unless_present = "all_stages")]
    stages: Vec<String>,
    /// Erase each from every stage whose keys are of its type
    #[arg(long, conflicts_with = "stages")]
    all_stages: bool,
    /// Go on even if a key has state after more than one key_by, where it may stand for different things
    #[arg(long, conflicts_with = "stages")]
    any_kind: bool,
    /// Do not rewrite the job's files, which keep the keys until a later erasure does
    #[arg(long)]
    state_only: bool,
    /// Absent workers whose disks have been wiped or no longer exist, with commas between; the job then forgets those
    #[arg(long, value_name = "WORKERS", value_delimiter = ',', conflicts_with = "state_only")]
    wiped: Vec<String>,
    #[command(flatten)]
    target: Target,
}

pub async fn set(
    (stage, key, value): (String, String, String),
    form: KeyForm,
    Part { collection, window, timers }: Part,
    target: Target,
) -> Result<()> {
    let text = if value == "-" { io::read_to_string(io::stdin())? } else { value };
    let value = RawValue::from_string(text.trim_start_matches('\u{feff}').to_owned())
        .context(r#"the value is not JSON, in which text needs quotes, as in '"gold"'"#)?;
    let (key, key_type) = (form.to_json(&key)?, form.key_type);
    let request = SetRequest { stage, key, key_type, value, collection, window, timers };
    see_through(&target, "/admin/state/set", &request).await
}

pub async fn erase(
    Erase { mut keys, keys_from, form, stages, all_stages, any_kind, state_only, wiped, target }: Erase,
) -> Result<()> {
    if let Some(path) = keys_from {
        let read = || keys_in(&std::fs::read_to_string(&path)?);
        keys.extend(read().with_context(|| format!("cannot read {}", path.display()))?);
    }
    let keys = keys.iter().map(|key| form.to_json(key)).collect::<Result<_, _>>()?;
    see_through(
        &target,
        "/admin/erase",
        &EraseRequest { keys, key_type: form.key_type, stages, all_stages, any_kind, state_only, wiped },
    )
    .await?;
    ensure!(
        state_only || !old_launcher::is_running(&target).await?,
        "but the folders of retired workers may still have the keys, since {}. Then erase them again",
        old_launcher::REMEDY
    );
    Ok(())
}

/// A character that cannot be seen makes another key, so the one that was meant would stay. But to drop it might erase a
/// key that was not meant. So such a line is refused, and likewise one with quotes or columns.
fn keys_in(text: &str) -> Result<Vec<String>> {
    ensure!(!text.contains('\0'), "it has zero bytes, as UTF-16 does; save it as UTF-8");
    let is_unseen = |it: char| it.is_whitespace() || it.is_control() || matches!(it, '\u{200b}'..='\u{200f}');
    // Files that were joined may each have had a byte order mark.
    let lines = text.lines().flat_map(|line| line.split('\r')).map(|line| line.trim_start_matches('\u{feff}'));
    let check = |(line, number): (&str, usize)| {
        ensure!(
            line.trim_matches(is_unseen) == line,
            "line {number}, {line:?}, starts or ends with a space or an invisible character; remove that, or use --key if \
             it is part of the key"
        );
        ensure!(
            line.starts_with(['[', '{']) || !line.starts_with('"') && !line.contains([',', ';', '\t']),
            "line {number}, {line:?}, looks like CSV; give one key on each line, with no quotes and no other column, or use \
             --key if that is all part of the key"
        );
        Ok(line.to_owned())
    };
    lines.zip(1..).filter(|(line, _)| !line.chars().all(is_unseen)).map(check).collect()
}

async fn see_through(target: &Target, path: &str, request: &impl Serialize) -> Result<()> {
    let answer = repeat_with_body(target, path.into(), serde_json::to_vec(request)?.into(), || None).await?;
    Ok(writeln!(io::stdout(), "{}", answer.message)?)
}

#[cfg(test)]
mod tests {
    use super::keys_in;

    #[test]
    fn line_ends_blank_lines_and_byte_order_marks_are_no_part_of_a_key() {
        for text in ["a b\nc", "a b\r\nc\r", "a b\rc\r", "\u{feff}a b\r\r\n\u{feff}c\n", "\na b\n \t\nc\n\u{1a}"] {
            assert_eq!(keys_in(text).unwrap(), ["a b", "c"], "{text:?}");
        }
    }

    #[test]
    fn a_line_that_only_looks_like_its_key_is_refused() {
        for text in
            ["a\r\nb ", "a\n b", "a\rb\t", "a\nb\u{a0}", "a\n\u{200b}b", "a\n\"b\"", "[1, 2]\nb,c", "a\nb;", "a\nb\tc"]
        {
            assert!(keys_in(text).unwrap_err().to_string().starts_with("line 2, "), "{text:?}");
        }
        assert!(keys_in("a\0\n\0").unwrap_err().to_string().contains("UTF-16"));
    }
}
