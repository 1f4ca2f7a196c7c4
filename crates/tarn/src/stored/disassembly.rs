//! Taking one task's state apart into tables.

use super::{Clock, Contents, Description, Table, in_stage};
use crate::api::windowed::Windows;
use crate::collections::chain::{self, Chain, NEVER};
use crate::encoding::encode;
use crate::operators::deadlines::Deadlines;
use crate::operators::sliding::layout;
use crate::operators::timers::{self, Purpose, Timers};
use crate::operators::{ENGINE_SLOT, broadcast, older_rows, sort, stateful};
use crate::step::lineage::{Lineage, TimerRow};
use crate::step::rows::{Rows, Watch};
use crate::task::Meta;
use crate::upgrade::succession::{BROADCAST, EXTRACTS, KEYED_VALUES, SESSIONS, WINDOWS};
use anyhow::{Context, Result};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Seek};
use tarn_plan::program::Plan;
use tarn_plan::savepoint::Cell;
use tarn_state::State;

/// The state gets to evict after this many timers or elements have been read.
const ROWS_PER_STEP: usize = 1024;

/// Is given a row, with the place of its table in [`Disassembly::tables`].
type Visit<'a> = &'a mut dyn FnMut(usize, &[&[u8]]) -> Result<()>;

/// One task of a checkpoint.
pub struct Disassembly {
    /// All that it may have rows for.
    pub tables: Vec<(Table, Vec<Cell>)>,
    task: u32,
    meta: Meta,
    /// The types of keys that the job's code has yet to make again.
    after_meta: Vec<u8>,
    /// By slot.
    owners: Vec<Option<Owner>>,
}

/// The stage that has a slot, and the tables that its rows go to.
#[derive(Clone)]
struct Owner {
    stage: String,
    is_process: bool,
    values: Option<usize>,
    encoded: Option<usize>,
    /// By label.
    collections: BTreeMap<Vec<u8>, usize>,
    /// What the keys of its rows have behind the key that they belong to.
    suffix_bytes: usize,
    /// If it keeps windows.
    step_us: Option<u64>,
}

/// The place of [`Contents::Tasks`].
const TASKS: usize = 0;

impl Disassembly {
    pub fn new(plan: &Plan, description: &Description, task: u32, meta: &[u8]) -> Result<Disassembly> {
        let ((mut meta, after_meta), mut tables): ((Meta, _), _) = (postcard::take_from_bytes(meta)?, Vec::new());
        let mut add = |stage: &str, contents, shapes: &_| {
            let table = Table { stage: stage.to_owned(), contents };
            tables.push((table.clone(), table.cells(shapes, plan)?));
            Some(tables.len() - 1)
        };
        assert_eq!(add("", Contents::Tasks, &BTreeMap::new()), Some(TASKS));
        let mut owners = vec![None; usize::from(u8::MAX) + 1];
        for (stage, kept) in plan.state.iter().filter(|(stage, _)| meta.slots.find(stage).is_some()) {
            let is_process = description.processes.contains_key(stage);
            let mut shapes = plan.shapes.get(stage).cloned().unwrap_or_default();
            if let Some(part) = meta.parts.get(stage).filter(|_| is_process) {
                let (.., catalog): stateful::Meta = postcard::from_bytes(part)?;
                shapes.extend(catalog.into_iter().map(|entry| (entry.part, entry.shape)));
            }
            let collections = BTreeMap::from_iter(shapes.keys().filter_map(|what| {
                let contents = collection_of(what)?;
                Some((contents.label()?.into_bytes(), add(stage, contents, &shapes)?))
            }));
            is_process.then(|| add(stage, Contents::Timers, &shapes));
            let encoded = add(stage, Contents::Encoded, &shapes);
            let step_us = Windows::step_us_in(kept);
            if let Some(part) = meta.parts.get_mut(stage).filter(|_| step_us.is_some()) {
                // Its windows will come back in single rows.
                *part = part.slice_ref(in_stage(stage, || older_rows::read_meta(part))?.1);
            }
            let suffix_bytes = if shapes.contains_key(EXTRACTS.0) {
                sort::SUFFIX_BYTES
            } else {
                step_us.map_or(0, |_| size_of::<u64>())
            };
            for (slot, version) in meta.slots.of(stage) {
                let contents = match kept.as_str() {
                    KEYED_VALUES => Some(version.map_or(Contents::Values, Contents::ValuesOfVersion)),
                    BROADCAST if meta.portion.index == 0 => Some(Contents::Entries),
                    _ if kept.starts_with(WINDOWS) => Some(Contents::Windows),
                    _ if kept.starts_with(SESSIONS) => Some(Contents::Sessions),
                    _ => None,
                };
                let unknown = || format!("the plan does not say what stage {stage:?} keeps");
                let values = contents.map(|it| add(stage, it, &shapes).with_context(unknown)).transpose()?;
                let (stage, collections) = (stage.clone(), collections.clone());
                owners[usize::from(slot)] =
                    Some(Owner { stage, is_process, values, encoded, collections, suffix_bytes, step_us });
            }
        }
        Ok(Disassembly { tables, task, meta, after_meta: after_meta.to_vec(), owners })
    }

    /// Shows `visit` every row of every table. The state is of no use afterwards. `scratch` is an empty file.
    pub fn run(mut self, state: &mut State, scratch: File, visit: Visit<'_>) -> Result<()> {
        // A collection is read by its links, which cannot be followed in the middle of a scan.
        let mut heads = BufWriter::new(scratch);
        state.scan(|row_key, slot, value| match slot {
            ENGINE_SLOT => self.take_engine_row(row_key, value, &mut heads, visit),
            _ => self.take_value(row_key, slot, value, visit),
        })?;
        let mut heads = BufReader::new(heads.into_inner()?);
        heads.rewind()?;
        while !heads.fill_buf()?.is_empty() {
            let (table, name) = bincode::deserialize_from(&mut heads)?;
            self.take_collection(table, name, state, visit)?;
        }
        for (slot, owner) in (0..=u8::MAX).zip(std::mem::take(&mut self.owners)) {
            if let Some(owner) = owner.filter(|it| it.is_process && self.meta.slots.find(&it.stage) == Some(slot)) {
                self.take_timers(&owner.stage, slot, state, visit)?;
            }
        }
        self.keep_with_task(None, &[&postcard::to_stdvec(&self.meta)?[..], &self.after_meta].concat(), visit)
    }

    fn take_value(&self, row_key: &[u8], slot: u8, value: &[u8], visit: Visit<'_>) -> Result<()> {
        // What is left in a retired slot is dropped, and so is what a task has learned from a schema registry.
        let Some(owner) = &self.owners[usize::from(slot)] else { return Ok(()) };
        if let Some((table, step_us)) = owner.values.zip(owner.step_us)
            && let (key, suffix) = row_key.split_last_chunk().context("a window has no end")?
            && let Some(windows) = in_stage(&owner.stage, || layout::as_singles(step_us, *suffix, value))?
        {
            return windows.iter().try_for_each(|(end_us, value)| visit(table, &[key, &end_us.to_le_bytes(), value]));
        }
        match owner.values.filter(|_| owner.step_us.is_none()) {
            Some(table) => visit(table, &[row_key, value]),
            None => {
                let (key, suffix) = row_key.split_at(row_key.len().saturating_sub(owner.suffix_bytes));
                owner.keep_encoded(key, None, suffix, value, visit)
            }
        }
    }

    fn take_engine_row(
        &self,
        row_key: &[u8],
        value: &[u8],
        heads: &mut BufWriter<File>,
        visit: Visit<'_>,
    ) -> Result<()> {
        let owner_of = |slot: u8| self.owners[usize::from(slot)].as_ref();
        if let Some(((slot, key), (label, rest))) = chain::owner_of(row_key).zip(chain::label_of(row_key)) {
            return match owner_of(slot).map(|owner| (owner, owner.collections.get(label))) {
                Some((owner, None)) => owner.keep_encoded(key, Some(label), rest, value, visit),
                Some((_, Some(table))) if rest.is_empty() => Ok(bincode::serialize_into(heads, &(table, row_key))?),
                _ => Ok(()),
            };
        }
        let slot_after = |prefix| row_key.strip_prefix(prefix).and_then(<[u8]>::first).copied();
        if row_key == tarn_plan::edit::ROW
            || slot_after(timers::ROW_PREFIX).is_some_and(|slot| owner_of(slot).is_none_or(|owner| owner.is_process))
        {
            return Ok(());
        }
        if let Some(table) = broadcast::slot_of_entry(row_key).and_then(|slot| owner_of(slot)?.values) {
            visit(table, &[value])?;
        }
        self.keep_with_task(Some(row_key), value, visit)
    }

    fn keep_with_task(&self, row_key: Option<&[u8]>, value: &[u8], visit: Visit<'_>) -> Result<()> {
        visit(TASKS, &[&self.task.to_le_bytes(), &cell(&row_key), &bytes_cell(value)])
    }

    fn take_collection(&self, table: usize, name: Vec<u8>, state: &mut State, visit: Visit<'_>) -> Result<()> {
        let Table { stage, contents } = &self.tables[table].0;
        let (_, key) = chain::owner_of(&name).expect("it is the name of a chain");
        let (mut cursor, mut position, mut watch) = (None, 0u64, Watch::default());
        loop {
            let mut size_bytes = 0;
            let is_full = |count, size_bytes| count == ROWS_PER_STEP || size_bytes >= tarn_state::ABSORBED_BYTES_MAX;
            let elements = in_stage(stage, || {
                let mut chain = Chain::open(Rows::new(state, &mut watch), name.clone())?;
                let (cursor, mut elements) = (cursor.get_or_insert_with(|| chain.cursor()), Vec::new());
                while !is_full(elements.len(), size_bytes)
                    && let Some((id, _)) = chain.advance(cursor)?
                {
                    let (links, value) = chain.get(&id)?.expect("it has just been read");
                    size_bytes += value.len();
                    elements.push((id, Some(links.expires_us).filter(|it| *it != NEVER), value.to_vec()));
                }
                Ok(elements)
            })?;
            state.absorb()?;
            for (id, expires_us, value) in &elements {
                match contents {
                    Contents::List(_) => visit(table, &[key, &position.to_le_bytes(), &cell(expires_us), value])?,
                    Contents::Map(_) => visit(table, &[key, id, &cell(expires_us), value])?,
                    _ => visit(table, &[key, &cell(expires_us), value])?,
                }
                position += 1;
            }
            if !is_full(elements.len(), size_bytes) {
                return Ok(());
            }
        }
    }

    /// Gives the timers that the job's code has set, in the order of firing, and leaves none in the meta. Those that purge
    /// collections are set again with the elements.
    fn take_timers(&mut self, stage: &str, slot: u8, state: &mut State, visit: Visit<'_>) -> Result<()> {
        let Some(part) = self.meta.parts.remove(stage) else { return Ok(()) };
        let ((by_clock, _, by_watermark, catalog), after): (stateful::Meta, _) = postcard::take_from_bytes(&part)?;
        let mut timers = in_stage(stage, || Timers::restore(slot, Purpose::Stage, by_clock))?;
        let mut deadlines = in_stage(stage, || Deadlines::load(slot, by_watermark))?;
        let is_own = |(table, _): &(Table, _)| table.stage == stage && table.contents == Contents::Timers;
        let table = self.tables.iter().position(is_own).expect("each such stage has a table of timers");
        for (timers, clock) in [(&mut timers, Clock::Processing), (&mut deadlines.timers, Clock::Event)] {
            while timers.next_us().is_some() {
                let mut due = Vec::new();
                let note = |it: timers::Fired<'_>| due.push((it.due_us, it.time_us, it.key.to_vec()));
                in_stage(stage, || timers.fire_with_times(state, u64::MAX, ROWS_PER_STEP, note))?;
                state.absorb()?;
                for (due_us, time_us, timer) in due {
                    let (lineage, key) = Lineage::of_stored_timer(&timer, self.meta.keeps_lineage);
                    let (lineage, others) = lineage.map(|it| it.to_saved(TimerRow { stage, key, due_us })).unzip();
                    let [root, cause] = others.unwrap_or_default().map(|it| cell(&it));
                    let time_us = Some(time_us).filter(|it| *it > 0);
                    visit(
                        table,
                        &[key, &due_us.to_le_bytes(), &cell(&clock), &cell(&lineage), &cell(&time_us), &root, &cause],
                    )?;
                }
            }
        }
        deadlines.timers = Timers::default();
        let watermark = if by_watermark.is_empty() { Vec::new() } else { in_stage(stage, || deadlines.cut(state))? };
        let rest: stateful::Meta = (&[], &[], &watermark, catalog);
        self.meta.parts.insert(stage.to_owned(), [&postcard::to_stdvec(&rest)?, after].concat().into());
        Ok(())
    }
}

impl Owner {
    fn keep_encoded(
        &self,
        key: &[u8],
        label: Option<&[u8]>,
        rest: &[u8],
        value: &[u8],
        visit: Visit<'_>,
    ) -> Result<()> {
        let table =
            self.encoded.with_context(|| format!("the plan does not say what keys stage {:?} has", self.stage))?;
        visit(table, &[key, &cell(&label), &bytes_cell(rest), &bytes_cell(value)])
    }
}

/// What the chains are named with of the collection whose elements have the shape that is called `what`.
pub(crate) fn label_of_collection(what: &str) -> Option<String> {
    collection_of(what)?.label()
}

/// The collection whose elements have the shape that is called `what`.
fn collection_of(what: &str) -> Option<Contents> {
    let (kind, name) = what.strip_suffix('"')?.split_once(" \"")?;
    match kind {
        "the value" => Some(Contents::Value(name.into())),
        "the elements of the list" => Some(Contents::List(name.into())),
        "the values of the map" => Some(Contents::Map(name.into())),
        _ => None,
    }
}

fn cell(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    assert!(encode(value, &mut bytes).is_ok(), "the engine's own types can be encoded");
    bytes
}

fn bytes_cell(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u64).to_le_bytes(), bytes].concat()
}
