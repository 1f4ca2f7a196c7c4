//! Every card's state as Parquet, for the engine to start from.

use super::Workload;
use crate::contract::mix;
use anyhow::Result;
use parquet::data_type::Int64Type;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use rayon::prelude::*;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

const FILE_BYTES: u64 = 16 << 20;
const STAGES: [&str; 2] = ["velocity", "reorder"];
/// The one column that has several words in a row.
const LIST: &str = "profile";

impl Workload {
    /// From now on every card has paid before, so that a lost one shows in its count.
    pub fn assume_earlier_payments(&mut self) {
        self.has_earlier_payments = true;
    }

    /// The engine's flags for the cards in `folder`.
    pub fn import_flags(folder: &Path) -> [String; 2] {
        STAGES.map(|stage| format!("--import={stage}={}", folder.join(stage).display()))
    }

    /// The folders that those flags name, in their order. The first has the profiles.
    pub fn cards_folders(folder: &Path) -> [PathBuf; 2] {
        STAGES.map(|stage| folder.join(stage))
    }

    /// Writes the cards that are wanted, which are about one in `shares`.
    pub fn write_cards(
        &self,
        folder: &Path,
        profile_bytes: u64,
        shares: u64,
        is_wanted: impl Fn(&u64) -> bool + Sync,
    ) -> Result<()> {
        let folders = Workload::cards_folders(folder);
        folders.iter().try_for_each(fs::create_dir_all)?;
        let (count, in_file) = (self.shape.cards, shares * FILE_BYTES.div_ceil(profile_bytes));
        (0..count.div_ceil(in_file)).into_par_iter().try_for_each(|number| {
            let ranks = number * in_file + 1..=count.min((number + 1) * in_file);
            let cards = Vec::from_iter(ranks.map(|rank| self.cards.of_rank(rank)).filter(&is_wanted));
            let counts = |more| Vec::from_iter(cards.iter().map(|card| self.earlier_payments(*card) + more));
            let profiles = cards.iter().flat_map(|card| (0..profile_bytes / 8).map(|slot| mix(*card, slot)));
            let [velocity, reorder] = folders.each_ref().map(|folder| folder.join(format!("{number}.parquet")));
            write_file(&velocity, &[("key", &cards), ("n", &counts(0)), (LIST, &Vec::from_iter(profiles))])?;
            write_file(&reorder, &[("key", &cards), ("next", &counts(1))])
        })
    }

    /// The count that `card` starts with.
    pub fn earlier_payments(&self, card: u64) -> u64 {
        if self.has_earlier_payments { 1 + card % 3 } else { 0 }
    }
}

fn write_file(path: &Path, columns: &[(&str, &[u64])]) -> Result<()> {
    let field = |name| format!("{} int64 {name} (UINT_64);", if name == LIST { "repeated" } else { "required" });
    let fields = String::from_iter(columns.iter().map(|(name, _)| field(*name)));
    let schema = parse_message_type(&format!("message card {{ {fields} }}"))?;
    let properties =
        WriterProperties::builder().set_dictionary_enabled(false).set_statistics_enabled(EnabledStatistics::None);
    let mut writer = SerializedFileWriter::new(File::create(path)?, schema.into(), properties.build().into())?;
    let (mut group, rows) = (writer.next_row_group()?, columns[0].1.len());
    for (name, words) in columns {
        let mut column = group.next_column()?.expect("the schema has every column");
        let repetitions =
            || Vec::from_iter((0..words.len() / rows.max(1)).map(|slot| i16::from(slot > 0))).repeat(rows);
        let (definitions, repetitions) = (*name == LIST).then(|| (vec![1; words.len()], repetitions())).unzip();
        let words = Vec::from_iter(words.iter().map(|word| *word as i64));
        column.typed::<Int64Type>().write_batch(&words, definitions.as_deref(), repetitions.as_deref())?;
        column.close()?;
    }
    group.close()?;
    Ok(writer.close().map(drop)?)
}
