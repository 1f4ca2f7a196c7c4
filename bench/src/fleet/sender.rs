//! One client's share of the load.

use super::plan::Plan;
use super::shared::Shared;
use crate::check::streaming::Answers;
use crate::contract::{Stream, partition_of};
use crate::transport::{Batch, Pipeline};
use crate::workload::Workload;
use anyhow::Result;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

const PACE: Duration = Duration::from_millis(1);
const INPUTS_AT_ONCE_MAX: u64 = 20_000;
/// Beyond this the backlog is only a distance in the timetable, and takes no memory. But then one stuck partition holds
/// up all, so it is about a gigabyte: a minute or more of what a client can send.
const UNACKNOWLEDGED_MAX: u64 = 10_000_000;

/// Sends the payments of every so-manyth partition. The first client sends the flags too. So each key has one sender,
/// and its input order is the order of numbers.
pub struct Sender {
    place: u32,
    clients: u32,
    partitions: u32,
    payments: Pipeline,
    flags: Pipeline,
}

impl Sender {
    pub fn connect(plan: &Plan, place: usize, shared: Arc<Shared>) -> Result<Sender> {
        let witness = move |partition, batch: &Batch| shared.acknowledgements.note(partition, batch, shared.now_us());
        let pipeline = |stream: Stream| plan.topics().pipeline(stream.name(), plan.linger);
        Ok(Sender {
            place: place as u32,
            clients: plan.clients.len() as u32,
            partitions: plan.partitions_of(Stream::Payments),
            payments: pipeline(Stream::Payments)?.witnessed_by(witness),
            flags: pipeline(Stream::Flags)?,
        })
    }

    /// Sends inputs as they fall due, until the run is over.
    pub fn run(self, shared: &Shared) -> Result<()> {
        let (mut next, mut owed) = (0, Answers::default());
        let (mut payments, mut flags) = (Batch::default(), Batch::default());
        while !shared.stop.is_raised() {
            let (workload, now_us) = (shared.workload.read().clone(), shared.now_us());
            let (due, unacknowledged) =
                (workload.due_count(now_us), self.payments.unacknowledged() + self.flags.unacknowledged());
            let end =
                if unacknowledged < UNACKNOWLEDGED_MAX { due.clamp(next, next + INPUTS_AT_ONCE_MAX) } else { next };
            for number in (next..end).filter(|&number| self.carries(&workload, number)) {
                let input = workload.input(number);
                owed.add_owed(&input);
                input.write(if workload.stream_of(number) == Stream::Flags { &mut flags } else { &mut payments });
            }
            for (pipeline, batch) in [(&self.payments, &mut payments), (&self.flags, &mut flags)] {
                pipeline.push(batch)?;
                batch.clear();
            }

            let mut progress = shared.progress.lock();
            progress.owed = owed;
            let lag_us = if next < due { shared.now_us().saturating_sub(workload.due_us(next)) } else { 0 };
            progress.lag_us = progress.lag_us.max(lag_us);
            let append_us = self.payments.take_slowest_us().max(self.flags.take_slowest_us());
            progress.append_us = progress.append_us.max(append_us);
            if unacknowledged == 0 {
                progress.acknowledged_below = next;
            }
            drop(progress);
            if end - next < INPUTS_AT_ONCE_MAX {
                sleep(PACE);
            }
            next = end;
        }
        Ok(())
    }

    fn carries(&self, workload: &Workload, number: u64) -> bool {
        let partition = || partition_of(&workload.card_of(number).to_le_bytes(), self.partitions);
        match workload.stream_of(number) {
            Stream::Flags => self.place == 0,
            _ => self.clients == 1 || partition() % self.clients == self.place,
        }
    }
}
