//! Which files an import reads, in pieces that can be read at the same time.

use crate::calendar::Calendar;
use crate::listing::{FoundFile, find_files};
use crate::manifest::{Manifest, SavedFile};
use crate::parquet_file::{Batches, batches, metadata_of};
use crate::place::Place;
use anyhow::{Context, Result, anyhow, bail, ensure};
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use parquet::basic::LogicalType;
use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tarn::stored::{Contents, Description, Table};
use tarn_columns::{Hints, Layout};
use tarn_plan::savepoint::Import;

/// A file's name may end in its codec's.
const CODECS: [&str; 7] = ["gzip", "gz", "snappy", "zstd", "zst", "lz4", "brotli"];

/// Some rows of one file.
pub(super) struct Piece {
    pub table: Table,
    pub layout: Arc<Layout>,
    /// What people call the file.
    pub file: String,
    pub first_row: u64,
    /// 0 for the savepoint's rows, and otherwise the number of their `--import`, from 1.
    pub part: usize,
    /// Otherwise it is only checked for damage.
    pub is_wanted: bool,
    source: Source,
}

enum Source {
    Saved(Place, SavedFile),
    /// One row group of a user's file.
    Own(PathBuf, ArrowReaderMetadata, usize),
}

/// Files in a bucket that are not the savepoint's are downloaded to `dir`.
pub(super) fn list(
    order: &Import,
    description: &Description,
    savepoint: Option<&(Manifest, Place)>,
    dir: &Path,
) -> Result<Vec<Piece>> {
    let (mut pieces, mut replaced) = (Vec::new(), BTreeSet::new());
    for (number, (name, files)) in order.replacements.iter().enumerate() {
        let refuse = |why| anyhow!("--import {name}={files} cannot be used: {why}");
        let table = Table::importable(name, &order.plan, description).map_err(refuse)?;
        ensure!(order.heirs.contains(&table.stage), refuse("the job's code discards what that stage kept".into()));
        let mut saved = savepoint.iter().flat_map(|(manifest, _)| &manifest.tables);
        ensure!(
            table.contents != Contents::Turns || !saved.any(|saved| saved.table.stage == table.stage),
            refuse(
                "records may wait at that stage in the savepoint; give the stage a new name, and discard the old"
                    .into()
            )
        );
        let has_turns = |stage: &&String| {
            order.replacements.iter().any(|(name, _)| name == *stage)
                || savepoint.is_some_and(|(manifest, _)| manifest.job.plan.state.contains_key(*stage))
        };
        if let Some(stage) = table.later_reorders(&order.plan, description).into_iter().find(|it| !has_turns(it)) {
            return Err(refuse(format!(
                "if the later reorder {stage:?} goes by numbers that this stage counts, it would wait for good for those \
                 that are past; add --import {stage}=FILE, with the columns key and next, or with no rows if it does not"
            )));
        }
        let layout = Arc::new(layout_of(&table, order, savepoint.map(|(manifest, _)| manifest))?.ok_or_else(|| {
            refuse(
                "neither the savepoint nor the job's plan has its type; check its name, or name it in `queryable`"
                    .into(),
            )
        })?);
        for FoundFile { name: file, path, .. } in parquet_files(files, &dir.join(format!("download-{number}")))? {
            pieces.extend(of_own_file(&table, &layout, &file, path, number + 1)?);
        }
        replaced.insert(table);
    }
    let Some((manifest, place)) = savepoint else { return Ok(pieces) };
    for saved in manifest.tables.iter().filter(|saved| !replaced.contains(&saved.table)) {
        let (table, layout) = (&saved.table, Arc::new(saved.cells.clone()));
        pieces.extend(saved.files.iter().map(|file| Piece {
            table: table.clone(),
            layout: layout.clone(),
            file: place.address(&file.path),
            first_row: 0,
            part: 0,
            is_wanted: table.contents == Contents::Tasks
                || table.contents != Contents::Entries && order.heirs.contains(&table.stage),
            source: Source::Saved(place.clone(), file.clone()),
        }));
    }
    Ok(pieces)
}

/// A stage that the savepoint has is given in the savepoint's types, and then goes through the job's migrations.
fn layout_of(table: &Table, order: &Import, manifest: Option<&Manifest>) -> Result<Option<Layout>> {
    if let Some(saved) = manifest.and_then(|manifest| manifest.tables.iter().find(|saved| saved.table == *table)) {
        return Ok(Some(saved.cells.clone()));
    }
    let origin = manifest.map(|manifest| &manifest.job).filter(|origin| origin.plan.state.contains_key(&table.stage));
    for (plan, state) in
        origin.map(|origin| (&origin.plan, &origin.state)).into_iter().chain([(&order.plan, &order.state)])
    {
        let description: Description = serde_json::from_value(state.clone())?;
        let hints: Option<Hints> = description.hints.map(serde_json::from_value).transpose()?;
        let mut shapes = plan.shapes.get(&table.stage).cloned().unwrap_or_default();
        if hints.as_ref().is_some_and(|hints| hints.has_collection(&table.contents.to_string())) {
            shapes.extend(table.contents.parts_as_bytes());
        }
        if let Some(cells) = table.cells(&shapes, plan) {
            return Ok(Some(Layout::new(&table.stage, &table.contents.to_string(), &cells, hints.as_ref())));
        }
    }
    Ok(None)
}

/// In a folder, files of other kinds are left out.
fn parquet_files(url: &str, spare: &Path) -> Result<Vec<FoundFile>> {
    let (listing, mut files) = (find_files(url, spare)?, Vec::new());
    if let Some(news) = listing.passed_over.first() {
        bail!("{news}; rename it or move it away");
    }
    for file in listing.files {
        let mut magic = [0; 4];
        File::open(&file.path)?.read_at(&mut magic, 0)?;
        let endings = file.name.rsplit('/').take(1).flat_map(|name| name.split('.').skip(1));
        match endings.filter(|ending| !CODECS.contains(ending)).last() {
            _ if !file.is_in_folder => {}
            Some("parquet") => {}
            _ if magic != *b"PAR1" => continue,
            None | Some("parq" | "pq") => {}
            Some(_) => {
                bail!("{} is Parquet under another name, as a backup may be; rename it or move it away", file.name)
            }
        }
        files.push(file);
    }
    ensure!(!files.is_empty(), "there is no Parquet file at {url}; name a file, a folder of them, or a pattern");
    Ok(files)
}

fn of_own_file(table: &Table, layout: &Arc<Layout>, file: &str, path: PathBuf, part: usize) -> Result<Vec<Piece>> {
    let metadata = metadata_of(&File::open(&path)?).with_context(|| format!("{file} is no sound Parquet file"))?;
    // A savepoint's own times are in UTC, though pandas drops the zone of those within a list.
    let is_exported = metadata.schema().index_of("_exact").is_ok();
    for column in metadata.parquet_schema().columns().iter().filter(|it| !is_exported || it.path().parts().len() == 1) {
        ensure!(
            !matches!(column.logical_type_ref(), Some(LogicalType::Timestamp(it)) if !it.is_adjusted_to_u_t_c),
            "{file}, column {}: its times have no zone; give them theirs, as by DuckDB's `AT TIME ZONE 'UTC'` or pandas' \
             `tz_localize`",
            column.path()
        );
    }
    let mut next_row = 0;
    let groups = metadata.metadata().row_groups().iter().enumerate();
    Ok(Vec::from_iter(groups.map(|(number, group)| {
        let (first_row, source) = (next_row, Source::Own(path.clone(), metadata.clone(), number));
        next_row += group.num_rows() as u64;
        Piece {
            table: table.clone(),
            layout: layout.clone(),
            file: file.to_owned(),
            first_row,
            part,
            is_wanted: true,
            source,
        }
    })))
}

impl Piece {
    pub fn calendar(&self) -> Calendar {
        match &self.source {
            Source::Own(_, metadata, _) => Calendar::of(metadata.metadata().file_metadata()),
            Source::Saved(..) => Calendar::default(),
        }
    }

    pub fn open(&self) -> Result<Batches> {
        let opened = match &self.source {
            Source::Own(path, metadata, group) => {
                File::open(path).map_err(Into::into).and_then(|file| batches(file, metadata.clone(), vec![*group]))
            }
            Source::Saved(place, file) => {
                let bytes = file.read(place)?;
                metadata_of(&bytes)
                    .and_then(|it| batches(bytes, it.clone(), (0..it.metadata().num_row_groups()).collect()))
            }
        };
        opened.with_context(|| format!("cannot read {}", self.file))
    }
}
