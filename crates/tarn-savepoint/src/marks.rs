//! The subfolders that mark a table whose folder keeps files which are no longer, or not yet, a part of it.
//!
//! A look that fails is an error, since the table's old files would count too. But a folder above the one that the user has
//! named may be closed to them, and is then no table of theirs.

use crate::place::Place;
use anyhow::{Context, Result, bail};
use std::collections::BTreeSet;
use std::io::ErrorKind;

/// A subfolder, and a test for the names in it. The empty name stands for the subfolder itself.
type Mark = (&'static str, fn(&str) -> bool);

/// Each kind has all of its marks.
const TABLES: [(&str, &[Mark]); 5] = [
    ("a Delta table", &[("_delta_log", |_| true)]),
    ("a Hudi table", &[(".hoodie", |_| true)]),
    ("an Iceberg table", &[("metadata", is_icebergs)]),
    ("a Paimon table", &[("snapshot", |it| is_numbered(it, "snapshot-")), ("schema", |it| is_numbered(it, "schema-"))]),
    ("the output of a Spark stream", &[("_spark_metadata", |_| true)]),
];
/// How S3 and Google, or Azure, say that a folder is closed. A token that has expired can have the same status.
const DENIALS: [&str; 2] = ["<Code>AccessDenied</Code>", "<Code>AuthorizationPermissionMismatch</Code>"];
/// A folder of a mark's name may be somebody else's, and of any size.
const NAMES_LISTED_MAX: usize = 1000;

fn is_icebergs(name: &str) -> bool {
    [".metadata.json", ".metadata.json.gz", "-m0.avro", "version-hint.text"].iter().any(|it| name.ends_with(it))
}

fn is_numbered(name: &str, start: &str) -> bool {
    name.strip_prefix(start).is_some_and(|number| number.parse::<u64>().is_ok())
}

/// Refuses the files of `url` if `folder`, which has some of them, is a table's.
pub(crate) fn look_on_disk(folder: &str, url: &str) -> Result<()> {
    refuse_table(folder, url, |mark| {
        let path = format!("{folder}/{mark}");
        let name = |entry: std::fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
        let names = std::fs::read_dir(&path).and_then(|all| all.map(|entry| entry.map(name)).collect());
        let names: Vec<String> = match names {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => return Ok(vec![]),
            // All that is within the user's own folder has been listed before.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Vec::new(),
            names => names.with_context(|| format!("cannot list {path}"))?,
        };
        Ok([names, vec![String::new()]].concat())
    })
}

/// The same for a folder of a bucket, above the one that `url` names.
pub(crate) fn look_in_bucket(folder: &str, url: &str) -> Result<()> {
    // A partition is no table, and each look is a request.
    if folder.rsplit('/').take(1).any(|name| name.contains('=')) {
        return Ok(());
    }
    refuse_table(folder, url, |mark| match Place::new(&format!("{folder}/{mark}"))?.list(NAMES_LISTED_MAX) {
        Err(error) if DENIALS.iter().any(|code| format!("{error:#}").contains(code)) => Ok(Vec::new()),
        names => names,
    })
}

/// The same for a folder within `place`, which has `all` these files.
pub(crate) fn look_in_listing(place: &Place, all: &BTreeSet<String>, folder: &str, url: &str) -> Result<()> {
    refuse_table(&place.address(folder), url, |mark| {
        let start = if folder.is_empty() { mark.to_owned() } else { format!("{folder}/{mark}") };
        let within = format!("{start}/");
        let names = all.range(within.clone()..).map_while(|name| name.strip_prefix(&within));
        Ok(names.chain(all.contains(&start).then_some("")).map(String::from).collect())
    })
}

fn refuse_table(folder: &str, url: &str, names_in: impl Fn(&str) -> Result<Vec<String>>) -> Result<()> {
    'kinds: for (kind, marks) in TABLES {
        for (mark, fits) in marks {
            let names = names_in(mark).with_context(|| format!("cannot tell whether {url} is part of {kind}"))?;
            if !names.iter().any(|name| fits(name)) {
                continue 'kinds;
            }
        }
        bail!(
            "{url} has files of {kind}, as {folder}/{} shows, and some of those may be unfinished or out of date; export \
             its rows to another folder",
            marks[0].0
        );
    }
    Ok(())
}
