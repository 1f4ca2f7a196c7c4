//! Which files a source reads.

use super::InputFile;
use crate::{Order, Progress};
use anyhow::{Result, bail, ensure};
use percent_encoding::percent_decode_str;
use std::collections::BTreeSet;
use std::path::Path;
use tarn::backfill::wire::Source;
use tarn::backfill::{Cell, Field};
use tarn_savepoint::Place;

/// Spark and its kin keep their own notes in files whose names start with `_` or `.`.
const IN_FOLDER: &str = "**/[!_]*";
/// Each kind of table whose folder has files that are no part of it: the subfolder that marks it, and how a name in that ends.
const TABLES: [(&str, &str, &[&str]); 4] = [
    ("a Delta table", "_delta_log", &[""]),
    ("a Hudi table", ".hoodie", &[""]),
    ("an Iceberg table", "metadata", &[".metadata.json", ".metadata.json.gz", "-m0.avro", "version-hint.text"]),
    ("the output of a Spark stream", "_spark_metadata", &[""]),
];
const MARKS_LISTED_MAX: usize = 100;

/// The source's files, in the order of their flags and then of their names. Those in a bucket are downloaded to `dir`.
pub(crate) fn find(order: &Order, source: &Source, dir: &Path, progress: &dyn Progress) -> Result<Vec<InputFile>> {
    let (mut files, mut seen, mut checked) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
    for (number, (_, url)) in order.inputs.iter().enumerate().filter(|(_, (stream, _))| *stream == source.stream) {
        let found = tarn_savepoint::find_files(url, IN_FOLDER, &dir.join(format!("download-{number}")))?;
        let (count_before, mut hidden) = (files.len(), BTreeSet::new());
        for (name, path) in found {
            let is_local = !path.starts_with(dir);
            let address = if is_local { path.canonicalize()?.display().to_string() } else { name.clone() };
            let folders = address.rmatch_indices('/').map(|(end, _)| &address[..end]);
            for folder in folders.take_while(|it| !it.ends_with('/') && checked.insert(it.to_string())) {
                refuse_table(folder, is_local, url)?;
            }
            let is_hidden =
                |it: &&str| it.starts_with('_') && !it.contains('=') && !url.split('/').any(|own| own == *it);
            if let Some(folder) = name.rsplit('/').skip(1).filter(is_hidden).last() {
                ensure!(
                    folder != "_temporary",
                    "{url} has a folder {folder}, so some of its files are unfinished or out of date; export it afresh"
                );
                hidden.insert(folder.to_owned());
                continue;
            }
            ensure!(
                seen.insert(address),
                "{name} is given twice for stream {:?}, and would count twice",
                source.stream
            );
            let (size_bytes, null) = (path.metadata()?.len(), order.null.clone());
            files.push(InputFile { size_bytes, partition: partition_of(&name), name, path, null });
        }
        for folder in hidden {
            let news = format!("in {url}, the folder {folder} is passed over, since its name starts with _");
            ensure!(files.len() > count_before, "{news}, and there is no other file; name that folder itself");
            progress.note(&news);
        }
    }
    // Spark writes some empty files among the others.
    if let Some(file) = files.first().filter(|_| files.iter().all(|file| file.size_bytes == 0)) {
        bail!("{} is empty, as after an export that has failed; a stream with no rows needs no --input", file.name);
    }
    Ok(files)
}

/// A folder above the files may be closed to the user, and is then no table of theirs.
fn refuse_table(folder: &str, is_local: bool, url: &str) -> Result<()> {
    // A partition is no table, and in a bucket each look is a request.
    if !is_local && folder.rsplit('/').take(1).any(|name| name.contains('=')) {
        return Ok(());
    }
    for (kind, mark, endings) in TABLES {
        let mark = format!("{folder}/{mark}");
        if is_local && !Path::new(&mark).is_dir() {
            continue;
        }
        let mut names = Place::new(&mark).and_then(|place| place.list(MARKS_LISTED_MAX)).unwrap_or_default();
        // On a disk a folder may be empty.
        names.extend(is_local.then(String::new));
        ensure!(
            !names.iter().any(|name| endings.iter().any(|ending| name.ends_with(ending))),
            "{url} has files of {kind}, as {mark} shows, and some of those may be unfinished or out of date; export its \
             rows to another folder"
        );
    }
    Ok(())
}

fn partition_of(name: &str) -> Vec<Field<'static>> {
    let decoded = |text| percent_decode_str(text).decode_utf8_lossy().into_owned().into();
    let cell = |text| {
        if ["__HIVE_DEFAULT_PARTITION__", "NULL"].contains(&text) { Cell::Null } else { Cell::Untyped(decoded(text)) }
    };
    let pairs = name.rsplit('/').skip(1).filter_map(|folder| folder.split_once('='));
    pairs.map(|(column, value)| Field(decoded(column), cell(value))).collect()
}
