//! The output store. All that it commits goes straight to the audit.

use super::World;
use super::partitions::Shelf;
use crate::audit::Audit;
use crate::job::Trail;
use crate::{FailureKind, Fencing, Moment};
use bytes::Bytes;
use std::collections::BTreeMap;
use tarn_protocol::{Epoch, Role, TaskId, Tick, uncommitted_in_part};

#[derive(Default)]
pub(crate) struct Output {
    pub audit: Audit,
    pub transactions: Vec<Transaction>,
    forgives_calls: bool,
    /// From then on no batch stalls.
    pub has_healed: bool,
    sinks: BTreeMap<TaskId, Sink>,
    /// In place of those, if there are no transactions.
    pub(super) shelves: BTreeMap<TaskId, Shelf>,
    /// The lowest of the tripwires, which all sinks share, that has not been tripped.
    pub(super) lowest_wire: u64,
}

/// A transaction, or a batch of a store that has none.
pub(crate) struct Transaction {
    pub sink: TaskId,
    pub frames: Vec<Bytes>,
    pub count: u64,
    pub(super) frontier: Tick,
}

#[derive(Default)]
struct Sink {
    /// The one writer that may commit.
    writer: u64,
    newest: Epoch,
    /// Whether it has lost transactions, and nobody has read its count since.
    has_unseen_loss: bool,
}

impl Output {
    pub fn has_unseen_loss(&self) -> bool {
        self.sinks.values().any(|sink| sink.has_unseen_loss)
    }
}

impl World {
    /// Fences a sink's earlier writers. Gives the new writer, the count and the frontier, unless it is refused.
    pub(super) fn open_output(&mut self, role: Role) -> Option<(u64, u64, Tick)> {
        if role.since < self.output.sinks.entry(role.task).or_default().newest {
            if self.setup.fencing == Fencing::RefusesOlder {
                self.note(Moment::OpenRefused, Some(role.task));
                return None;
            }
            self.note(Moment::ZombieFenced, Some(role.task));
        }
        let sink = self.output.sinks.entry(role.task).or_default();
        *sink = Sink { writer: sink.writer + 1, newest: sink.newest.max(role.since), has_unseen_loss: false };
        let last = self.output.transactions.iter().rfind(|transaction| transaction.sink == role.task);
        Some(last.map_or((sink.writer, 0, Tick::ZERO), |last| (sink.writer, last.count, last.frontier)))
    }

    /// Returns whether the transaction happened. The count is stored as given: only the audit judges it.
    pub(super) fn commit(&mut self, sink: TaskId, writer: u64, frames: Vec<Bytes>, count: u64, frontier: Tick) -> bool {
        if self.output.sinks[&sink].writer != writer {
            self.note(Moment::CommitFenced, Some(sink));
            return false;
        }
        let last = self.output.transactions.iter().rfind(|transaction| transaction.sink == sink);
        if self.setup.makes_calls && last.is_some_and(|last| last.frontier > frontier) {
            self.fail(FailureKind::Wrong.because(format!("task {sink} takes back a tick that calls may rest on")));
        }
        self.trace(2, format_args!("task {sink} commits up to {count} at {frontier}"));
        self.publish(Transaction { sink, frames, count, frontier });
        true
    }

    /// Loses the last `count` transactions and every connection, as a store that is restored from a backup does.
    pub fn lose_output(&mut self, count: usize) {
        let mut kept = std::mem::take(&mut self.output.transactions);
        for lost in kept.split_off(kept.len().saturating_sub(count)) {
            self.output.sinks.entry(lost.sink).or_default().has_unseen_loss = true;
        }
        self.output.sinks.values_mut().for_each(|sink| sink.writer += 1);
        self.audit_afresh(kept);
    }

    /// Has the audit forget the frames that were made after the last checkpoint. The sinks' positions stay.
    pub fn disown_output_since_checkpoint(&mut self) {
        let (record, mut kept) = (&self.stores.record, std::mem::take(&mut self.output.transactions));
        let counts_from = record.assignment.reshaped.max(record.progress.recounted);
        for transaction in kept.iter_mut().filter(|transaction| transaction.frontier.epoch >= counts_from) {
            let made =
                self.stores.checkpoints.get(&(record.progress.checkpoint, transaction.sink)).map_or(0, |(_, part)| {
                    uncommitted_in_part(&self.setup.topology, transaction.sink, part).expect("the part is whole").end
                });
            let first = transaction.count - transaction.frames.len() as u64;
            transaction.frames.truncate(made.saturating_sub(first) as usize);
        }
        self.audit_afresh(kept);
    }

    pub(super) fn audit_afresh(&mut self, kept: Vec<Transaction>) {
        self.output.audit = Audit::default();
        for (task, end) in self.setup.topology.tasks().zip(&self.input_ends) {
            (0..*end).for_each(|offset| self.output.audit.expect(&self.setup.topology, task, offset));
        }
        kept.into_iter().for_each(|transaction| self.publish(transaction));
    }

    pub fn make_call(&mut self, caller: super::Node, trail: &Trail) {
        self.traffic.callers.insert(caller);
        self.traffic.calls += 1;
        if !self.output.forgives_calls
            && let Err(detail) = self.output.audit.see(&self.setup.topology, trail)
        {
            self.fail(FailureKind::Wrong.because(format!("in a call, {detail}")));
        }
    }

    /// Has the audit look only at the output from now on. Calls rest on what stores have confirmed, and unlike a sink's count
    /// they leave nothing behind by which a loss of that could be noticed.
    pub fn forgive_calls(&mut self) {
        if self.setup.makes_calls && !std::mem::replace(&mut self.output.forgives_calls, true) {
            let kept = std::mem::take(&mut self.output.transactions);
            self.audit_afresh(kept);
        }
    }

    pub(super) fn publish(&mut self, transaction: Transaction) {
        let read = transaction.frames.iter().try_for_each(|frame| self.output.audit.read(&self.setup.topology, frame));
        if let Err(detail) = read {
            self.fail(FailureKind::Wrong.because(detail));
        }
        self.output.transactions.push(transaction);
    }
}
