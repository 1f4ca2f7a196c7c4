//! Keeps a record from passing its key's timers by the clock, in a step that could not fire all that are due, or that has set more.

use super::circling::Circling;
use super::{BETWEEN_PEERS_MAX, Stateful, dated, tag_of};
use crate::api::context::TimerContext;
use crate::encoding::Data;
use crate::step::fault::{Fault, Result};
use crate::step::pipe::Tag;
use crate::step::{KeyBytes, Step};

/// A key's timers are [circling](Circling) if they still come back to an earlier time after a quarter of this many.
const CIRCLING_ROOM: usize = 256;

impl<U: Data, K, S: Data + Default, F: 'static, G, J> Stateful<U, K, S, F, G>
where
    G: Fn(&mut S, &mut TimerContext<K>) -> J + 'static,
    J: IntoIterator<Item = U>,
{
    /// Fires the key's timers that are due by the step's clock, and those that they set for no later.
    #[cold]
    #[inline(never)]
    pub(super) fn fire_before_record(&mut self, step: &mut Step<'_>, record: Tag) -> Result<()> {
        let key = KeyBytes::from_slice(step.keys.bytes(record.key));
        let is_first = self.caught_up.as_mut().is_some_and(|keys| keys.insert(key.clone()));
        if !is_first && !self.memory.newly_due.contains(&key) {
            return Ok(());
        }
        // Or else a sampled step would start its trials afresh for every key.
        let is_sampled = std::mem::take(&mut step.input.is_sampled);
        let (memory, now_us) = (&mut self.memory, step.input.clock_us);
        let (mut circling, mut from_us, mut count, has_lineage) = (Circling::default(), 0, 0, memory.keeps_lineage);
        while let Some(due_us) =
            memory.timers.next_of_key(step.rows.unwatched(), (&key, has_lineage), from_us, now_us)?
        {
            if circling.must_give_way(due_us, count, CIRCLING_ROOM) {
                from_us = due_us + 1;
                continue;
            }
            if count >= BETWEEN_PEERS_MAX {
                return Err(Fault::new(format!(
                    "over {BETWEEN_PEERS_MAX} overdue timers of one key must fire before its next record; set fewer for times \
                     that have passed"
                )));
            }
            let dating = memory.deadlines.as_ref().filter(|_| memory.timers_give_records);
            memory.timers.fire_of_key(step.rows.unwatched(), &key, due_us, |timer| {
                // What they give takes the record's place, among the step's records and among sorted ones.
                let tag = Tag { rank: record.rank, ..tag_of(timer.key, has_lineage, |_| record.key) };
                self.due.push(((tag, dated(timer, &key, dating)), ()));
            })?;
            count += self.due.len();
            memory.fire(step, &mut self.due, &self.functions, &self.output)?;
        }
        // What is due now is circling, and more turns would not end it.
        memory.newly_due.remove(&key);
        step.input.is_sampled = is_sampled;
        // If the record becomes a dead letter, what the timers have done stands.
        if step.dead_letters.is_some() {
            step.rows.start_undo();
        }
        Ok(())
    }
}
