//! Which files a source reads.

use super::InputFile;
use super::dialect::Dialect;
use crate::{Order, Progress};
use anyhow::{Result, bail, ensure};
use percent_encoding::percent_decode_str;
use std::collections::BTreeSet;
use std::path::Path;
use tarn::backfill::wire::Source;
use tarn::backfill::{Cell, Field};
use tarn_savepoint::{FoundFile, Listing, find_files};

/// The source's files, in the order of their flags and then of their names. Those in a bucket are downloaded to `dir`.
pub(crate) fn find(order: &Order, source: &Source, dir: &Path, progress: &dyn Progress) -> Result<Vec<InputFile>> {
    let (mut files, mut seen, dialect) = (Vec::new(), BTreeSet::new(), Dialect::new(order.null.as_deref()));
    for (number, (_, url)) in order.inputs.iter().enumerate().filter(|(_, (stream, _))| *stream == source.stream) {
        let Listing { files: found, passed_over } = find_files(url, &dir.join(format!("download-{number}")))?;
        ensure!(!found.is_empty(), "there is no file at {url}; name a file, a folder of them, or a pattern");
        for FoundFile { name, path, address, .. } in found {
            ensure!(
                seen.insert(address),
                "{name} is given twice for stream {:?}, and would count twice",
                source.stream
            );
            let (size_bytes, null) = (path.metadata()?.len(), order.null.clone());
            files.push(InputFile { size_bytes, partition: partition_of(&name, &dialect), name, path, null });
        }
        passed_over.iter().for_each(|news| progress.note(news));
    }
    // Spark writes some empty files among the others.
    if let Some(file) = files.first().filter(|_| files.iter().all(InputFile::is_empty)) {
        bail!("{} is empty, as after an export that has failed; a stream with no rows needs no --input", file.name);
    }
    Ok(files)
}

fn partition_of(name: &str, dialect: &Dialect) -> Vec<Field<'static>> {
    let decoded = |text| percent_decode_str(text).decode_utf8_lossy().into_owned().into();
    let cell = |text| {
        if text == "__HIVE_DEFAULT_PARTITION__" { Cell::Null } else { dialect.cell_of(decoded(text), false) }
    };
    let pairs = name.rsplit('/').skip(1).filter_map(|folder| folder.split_once('='));
    pairs.map(|(column, value)| Field(decoded(column), cell(value))).collect()
}
