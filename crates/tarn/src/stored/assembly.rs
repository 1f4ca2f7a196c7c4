//! Putting one task's state together from the rows of tables.

use super::{Clock, Clocks, Contents, Description, Table, in_stage};
use crate::collections::Purges;
use crate::collections::chain::{Chain, NEVER, chain_name};
use crate::encoding::decode;
use crate::operators::deadlines::Deadlines;
use crate::operators::timers::{Purpose, Timers};
use crate::operators::{ENGINE_SLOT, Portion, reorder, stateful};
use crate::step::fault::{Fault, Result};
use crate::step::lineage::{Lineage, TimerRow};
use crate::step::rows::{Rows, Watch};
use crate::step::station::salt_of;
use crate::task::Meta;
use std::collections::{BTreeMap, BTreeSet};
use tarn_plan::program::Plan;
use tarn_protocol::{TaskId, VertexId};
use tarn_state::State;

/// A task of a stopping point that is being written.
#[derive(Default)]
pub struct Assembly {
    meta: Meta,
    after_meta: Vec<u8>,
    stages: BTreeMap<String, Stage>,
    watch: Watch,
    /// The name of the list that was last added to, and the position of that element.
    last_element: (Vec<u8>, u64),
}

/// Why a row cannot be added.
pub struct Conflict {
    pub cell: &'static str,
    pub reason: &'static str,
}

const DUPLICATE: &str = "an earlier row has the same key; keep one of the two";

struct Stage {
    /// Each with the version whose values it holds, unless that is the last. Timers and collections go by the first.
    slots: Vec<(u8, Option<u32>)>,
    clocks: Clocks,
    timers: Timers,
    purges: Purges,
    deadlines: Deadlines,
    timer_count: u64,
}

impl Assembly {
    /// For what belongs to the keys of a task of `plan`. The default is for the rows of [`Contents::Tasks`] instead.
    pub fn of_keys<'a>(
        plan: &Plan,
        description: &Description,
        task: TaskId,
        tables: impl Iterator<Item = &'a Table>,
    ) -> anyhow::Result<Assembly> {
        let (vertex, index) = plan.topology().locate(task);
        let (planned, mut assembly) = (&plan.vertices[vertex.0], Assembly::default());
        assembly.meta.portion = Portion { index, parallelism: planned.shape.parallelism };
        assembly.meta.keeps_lineage = leads_to_lookup(plan, vertex);
        let mut versions = BTreeMap::<_, BTreeSet<u32>>::new();
        for Table { stage, contents } in tables.filter(|table| planned.stages.contains(&table.stage)) {
            let version = if let Contents::ValuesOfVersion(version) = contents { Some(*version) } else { None };
            versions.entry(stage).or_default().extend(version);
        }
        for (name, versions) in versions {
            let slots = &mut assembly.meta.slots;
            let stage = in_stage(name, || {
                let (slot, mut purges) = (slots.claim(name)?, Purges::default());
                versions.into_iter().try_for_each(|version| slots.supersede(name, version))?;
                purges.timers = Timers::restore(slot, Purpose::Purges, &[])?;
                Ok(Stage {
                    slots: slots.of(name).collect(),
                    clocks: description.processes.get(name).copied().unwrap_or_default(),
                    timers: Timers::restore(slot, Purpose::Stage, &[])?,
                    purges,
                    deadlines: Deadlines::load(slot, &[])?,
                    timer_count: 0,
                })
            })?;
            assembly.stages.insert(name.clone(), stage);
        }
        Ok(assembly)
    }

    /// Adds one row to `state`. The rows of a list must come together, and in order.
    pub fn add(&mut self, state: &mut State, table: &Table, cells: &[&[u8]]) -> anyhow::Result<Option<Conflict>> {
        in_stage(&table.stage, || self.try_add(state, table, cells))
    }

    fn try_add(&mut self, state: &mut State, table: &Table, cells: &[&[u8]]) -> Result<Option<Conflict>> {
        let conflict = |cell, reason| Ok(Some(Conflict { cell, reason }));
        let mut rows = Rows::new(state, &mut self.watch);
        if let (Contents::Tasks, [_, row_key, bytes]) = (&table.contents, cells) {
            match decode::<Option<Vec<u8>>>(row_key)? {
                Some(row_key) => put(&mut rows, &row_key, ENGINE_SLOT, without_length(bytes))?,
                None => {
                    let (meta, after) = postcard::take_from_bytes(without_length(bytes))?;
                    (self.meta, self.after_meta) = (meta, after.to_vec());
                }
            }
            return Ok(None);
        }
        let stage = self.stages.get_mut(&table.stage).expect("a row goes to a task of its stage");
        let (first_slot, last_slot) = (stage.slots[0].0, stage.slots[stage.slots.len() - 1].0);
        match (&table.contents, cells) {
            (contents @ (Contents::Values | Contents::ValuesOfVersion(_) | Contents::Sessions), [key, value]) => {
                let row = rows.resolve(key)?;
                let is_own =
                    |version: &Option<u32>| version.is_some_and(|it| *contents == Contents::ValuesOfVersion(it));
                let slot = stage.slots.iter().find(|(_, version)| is_own(version)).map_or(last_slot, |(slot, _)| *slot);
                match stage.slots.iter().find(|(other, _)| rows.get(row, *other).is_some()) {
                    Some((other, _)) if *other == slot => return conflict("key", DUPLICATE),
                    Some(_) => {
                        return conflict("key", "the stage's values of another version have this key too; keep one");
                    }
                    None => rows.put(row, slot, Some(value)),
                }
            }
            (Contents::Turns, [key, next]) => {
                let row = rows.resolve(key)?;
                if rows.get(row, last_slot).is_some() {
                    return conflict("key", DUPLICATE);
                }
                rows.put(row, last_slot, Some(&reorder::empty_line(decode(next)?)?));
            }
            (Contents::Windows, [key, end_us, value]) => {
                put(&mut rows, &[key, &decode::<u64>(end_us)?.to_be_bytes()[..]].concat(), last_slot, value)?
            }
            (Contents::Encoded, [key, label, rest, bytes]) => {
                let (start, slot) = match decode::<Option<Vec<u8>>>(label)? {
                    Some(label) => (chain_name(first_slot, key, &[&label]), ENGINE_SLOT),
                    None => (key.to_vec(), last_slot),
                };
                put(&mut rows, &[&start, without_length(rest)].concat(), slot, without_length(bytes))?;
            }
            // The savepoints of stored format 23 end with the lineage.
            (Contents::Timers, [key, due_us, clock, lineage, rest @ ..]) => {
                let (due_us, lineage): (u64, Option<u64>) = (decode(due_us)?, decode(lineage)?);
                let timers = match decode(clock)? {
                    Clock::Processing => &mut stage.timers,
                    Clock::Event if stage.clocks.event_time || !stage.clocks.processing_time => {
                        &mut stage.deadlines.timers
                    }
                    Clock::Event => {
                        return conflict("clock", "no watermark arrives at the stage, so use \"processing\"");
                    }
                };
                stage.timer_count += 1;
                let optional = |index: usize| rest.get(index).map_or(Ok(None), |it| decode::<Option<u64>>(it));
                let (time_us, root_and_cause) = (optional(0)?, [optional(1)?, optional(2)?]);
                let lineage = lineage.map_or_else(
                    || Lineage::of_key(key, due_us).timer(salt_of(&table.stage), stage.timer_count),
                    |word| Lineage::of_saved(TimerRow { stage: &table.stage, key, due_us }, word, root_and_cause),
                );
                let timer = if self.meta.keeps_lineage { lineage.before(key) } else { key.to_vec() };
                timers.set_dated(due_us, time_us.unwrap_or(0), &timer);
            }
            (contents, [key, id @ .., expires_us, value]) if let Some(label) = contents.label() => {
                let expires_us = decode::<Option<u64>>(expires_us)?.unwrap_or(NEVER);
                let (name, id) = (chain_name(first_slot, key, &[label.as_bytes()]), id.first().copied());
                let mut chain = Chain::open(rows, name.clone())?;
                if let (Contents::List(_), Some(position)) = (contents, id) {
                    let (last_name, last_position) =
                        std::mem::replace(&mut self.last_element, (name, decode(position)?));
                    if chain.len() > 0 && (last_name != chain.name() || last_position >= self.last_element.1) {
                        return conflict(
                            "position",
                            "it is repeated or out of order; sort the rows by key and position",
                        );
                    }
                    chain.push(value, expires_us)?;
                } else if chain.get(id.unwrap_or_default())?.is_some() {
                    return conflict(if id.is_some() { "map_key" } else { "key" }, DUPLICATE);
                } else {
                    chain.insert(id.unwrap_or_default(), value, expires_us)?;
                }
                if expires_us != NEVER {
                    stage.purges.note_write(&mut chain, expires_us)?;
                }
            }
            _ => return Err(Fault::new(format!("its table {} has the wrong number of cells", table.contents))),
        }
        Ok(None)
    }

    /// Stores the timers, and gives the task's meta.
    pub fn finish(mut self, state: &mut State) -> anyhow::Result<Vec<u8>> {
        for (name, Stage { mut timers, mut purges, mut deadlines, .. }) in self.stages {
            if [&timers, &purges.timers, &deadlines.timers].iter().any(|timers| timers.next_us().is_some()) {
                let part = in_stage(&name, || {
                    let part: stateful::Meta =
                        (&timers.cut(state)?, &purges.timers.cut(state)?, &deadlines.cut(state)?, Vec::new());
                    Ok(postcard::to_stdvec(&part)?)
                })?;
                self.meta.parts.insert(name, part.into());
            }
        }
        Ok([postcard::to_stdvec(&self.meta)?, self.after_meta].concat())
    }
}

fn put(rows: &mut Rows<'_>, row_key: &[u8], slot: u8, value: &[u8]) -> Result<()> {
    let row = rows.resolve(row_key)?;
    rows.put(row, slot, Some(value));
    Ok(())
}

fn without_length(cell: &[u8]) -> &[u8] {
    cell.get(size_of::<u64>()..).unwrap_or_default()
}

fn leads_to_lookup(plan: &Plan, from: VertexId) -> bool {
    super::onward_from(plan, from).any(|vertex| vertex.has_lookup)
}
