//! The control store, the ledger and the checkpoints, and how calls to any store succeed and fail.

use super::partitions::Answer;
use super::{Call, Cargo, Due, Node, Packet, Reply, Store, World};
use crate::nodes::files::Files;
use crate::{Fencing, Moment};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use std::fmt::Write;
use tarn_protocol::worker::{Commit, Event};
use tarn_protocol::{Epoch, Record, Role, Safeguard, TaskId, Tick};

const PAGE_ENTRIES_MAX: usize = 32;

#[derive(Default)]
pub(crate) struct Stores {
    pub record: Record,
    /// Each entry with its number.
    pub ledger: VecDeque<(u64, TaskId, Bytes)>,
    pub ledger_end: u64,
    pub checkpoints: BTreeMap<(Tick, TaskId), (Files, Bytes)>,
    /// The checkpoint whose files each part uses. At worst the next uses none of them, and pruning for it takes them all.
    bases: BTreeMap<(Tick, TaskId), Tick>,
    pub pruned: Tick,
}

impl World {
    pub fn call(&mut self, caller: Node, call: Call) {
        self.send(caller, Node::Store(call.store()), Cargo::Call(call));
    }

    /// A call has reached its store.
    pub fn serve(&mut self, caller: Node, call: Call) {
        let store = Node::Store(call.store());
        if !self.chance(self.weather.store_error_permille) {
            return self.perform(caller, call).into_iter().for_each(|reply| self.reply(store, caller, reply));
        }
        if self.rng.bool() {
            self.perform_unconfirmed(caller, call.clone());
        }
        self.turn_away(caller, call);
    }

    /// Does what a driver does about a call that has failed.
    pub(super) fn turn_away(&mut self, caller: Node, call: Call) {
        let store = Node::Store(call.store());
        match call {
            Call::Read | Call::Swap(_) => self.reply(store, caller, Reply::Stored(None)),
            Call::Commit { sink, .. } => self.reply(store, caller, Reply::Event(Event::CommitFailed(sink))),
            // A client repeats a batch a few times before it gives up.
            Call::Write(write) if self.chance(300) => self.reply(
                store,
                caller,
                Reply::Answered { sink: write.sink, writer: write.writer, answer: Answer::Failed },
            ),
            Call::MarkLedger | Call::TrimLedger(_) | Call::Prune(_) => {}
            mut call => {
                if let Call::Write(write) = &mut call
                    && self.keeps(Safeguard::TripBeforeRepeat)
                {
                    write.content.give_way_to_trip();
                }
                let again = Packet { from: caller, to: store, cargo: Cargo::Call(call) };
                self.schedule(self.setup.config.tick_interval * 2, Due::Arrival(again));
            }
        }
    }

    /// Lets a call that seems to have failed take effect: now, in part, or after its caller has moved on.
    fn perform_unconfirmed(&mut self, caller: Node, call: Call) {
        match call {
            Call::Append(write, mut entries) => {
                entries.retain(|_| self.rng.bool());
                self.note(Moment::LedgerWriteTorn, None);
                self.perform(caller, Call::Append(write, entries));
            }
            Call::Swap(_) | Call::Commit { .. } | Call::Open(_) | Call::Write(_) => {
                // It comes from the store itself, so the answer goes nowhere.
                // A batch may even come after its repeat has been counted in a bookmark.
                let is_late = matches!(call, Call::Write(_)) && self.rng.bool();
                let delay =
                    self.up_to(if is_late { self.setup.config.silence * 2 } else { self.setup.store_latency * 3 });
                let store = Node::Store(call.store());
                self.schedule(delay, Due::Arrival(Packet { from: store, to: store, cargo: Cargo::Call(call) }));
            }
            _ => {}
        }
    }

    fn perform(&mut self, caller: Node, call: Call) -> Option<Reply> {
        let Stores { record, ledger, ledger_end, checkpoints, bases, pruned, .. } = &mut self.stores;
        let has_partitions = self.setup.fencing == Fencing::EachPartition;
        match call {
            Call::Read => Some(Reply::Stored(Some(record.clone()))),
            Call::ReadOwner(sink, early) => {
                Some(Reply::Event(Event::OwnerRead(sink, early.map_or(record.clone(), |it| *it))))
            }
            Call::ReadAfterSeal(primary) => Some(Reply::Event(Event::ReadAfterSeal(primary, record.clone()))),
            Call::Swap(next) => Some(Reply::Stored(Some(self.swap(caller, next)))),
            Call::Append(write, entries) => {
                for (task, entry) in entries {
                    ledger.push_back((*ledger_end, task, entry));
                    *ledger_end += 1;
                }
                Some(Reply::Event(Event::InLedger(write)))
            }
            Call::ReadLedger(primary, part) => {
                let entries = ledger.iter().filter(|(_, task, _)| *task == primary.task);
                let mut ledger: Vec<Bytes> = entries.map(|(.., entry)| entry.clone()).collect();
                // A real ledger is nearly in order, and only then does a replay hold as little as it should.
                if self.setup.balk_permille > 0 {
                    self.rng.shuffle(&mut ledger);
                }
                let mut pages = Vec::from_iter(ledger.chunks(self.rng.usize(1..=PAGE_ENTRIES_MAX)).map(<[_]>::to_vec));
                self.rng.shuffle(&mut pages);
                pages.iter_mut().for_each(|page| self.rng.shuffle(page));
                Some(Reply::LedgerRead(primary, part, pages))
            }
            Call::MarkLedger => Some(Reply::Marked(*ledger_end)),
            Call::TrimLedger(mark) => {
                if ledger.drain(..ledger.partition_point(|(number, ..)| *number < mark)).count() > 0 {
                    self.note(Moment::LedgerTrimmed, None);
                }
                None
            }
            Call::Open(sink) if has_partitions => self.begin_opening(caller, sink, None),
            Call::Opening(opening) => self.go_on_opening(caller, opening),
            Call::Write(write) => {
                let write = self.unless_stalled(caller, write)?;
                Some(Reply::Answered { sink: write.sink, writer: write.writer, answer: self.write(write) })
            }
            Call::Open(sink) => {
                self.open_output(sink).map(|(writer, count, frontier)| Reply::Opened { sink, writer, count, frontier })
            }
            Call::BackUp(next) => {
                self.call(caller, *next);
                None
            }
            Call::GreetCheckpoints(spare, asked_at) => {
                self.call(caller, Call::GreetOutput(spare, asked_at));
                None
            }
            Call::GreetOutput(spare, asked_at) => Some(Reply::Greeted(spare, asked_at)),
            Call::Fence { rollback, mut sinks, highest } => {
                let Some(sink) = sinks.pop() else { return Some(Reply::Fenced(rollback, highest)) };
                if has_partitions {
                    return self.begin_opening(caller, sink, Some(Box::new(Call::Fence { rollback, sinks, highest })));
                }
                let (_, _, frontier) = self.open_output(sink)?;
                self.fence_others(caller, rollback, sinks, highest.max(frontier));
                None
            }
            Call::Commit { sink, writer, commit: Commit { frames, count, frontier, settles } } => {
                let committed = self.commit(sink.task, writer, frames, count, frontier);
                if committed && caller.is_store() {
                    self.note(Moment::CommitUnknown, Some(sink.task));
                }
                Some(Reply::Event(if committed {
                    Event::Committed(sink, count, settles)
                } else {
                    Event::CommitFailed(sink)
                }))
            }
            Call::Upload { primary, checkpoint, base, files, part } => {
                if base >= *pruned || checkpoint <= *pruned {
                    bases.insert((checkpoint, primary.task), base);
                    let rows = files.rows();
                    let replaced = checkpoints.insert((checkpoint, primary.task), (files, part));
                    assert!(
                        replaced.is_none_or(|(files, _)| files.rows() == rows),
                        "a cut is the same whoever stores it"
                    );
                }
                Some(Reply::Event(Event::Uploaded(primary, checkpoint)))
            }
            Call::FindPart(heir, checkpoint) => Some(Reply::Event(match checkpoints.get(&(checkpoint, heir.task)) {
                Some(_) => Event::Uploaded(heir, checkpoint),
                None => Event::PartMissing(heir, checkpoint),
            })),
            Call::Download(primary, checkpoint) => {
                Some(Reply::Downloaded(primary, checkpoints.get(&(checkpoint, primary.task)).cloned()))
            }
            Call::ReadPart(task, checkpoint) => Some(Reply::PartRead(
                task,
                checkpoint,
                checkpoints.get(&(checkpoint, task)).map(|(files, _)| files.clone()),
            )),
            Call::Inspect(checkpoint) => Some(Reply::Inspected(checkpoint)),
            Call::Prune(keep_from) => {
                *pruned = keep_from.max(*pruned);
                checkpoints.retain(|part, _| part.0 <= keep_from || bases[part] >= keep_from);
                bases.retain(|(tick, _), _| *tick >= keep_from);
                if checkpoints.extract_if(..(keep_from, TaskId(0)), |_, _| true).count() > 0 {
                    self.note(Moment::CheckpointPruned, None);
                }
                None
            }
        }
    }

    /// Tells a leader that a sink has been fenced, and goes on to the rest.
    pub(super) fn fence_others(&mut self, caller: Node, rollback: Epoch, sinks: Vec<Role>, highest: Tick) {
        self.reply(Node::Store(Store::Output), caller, Reply::SinkFenced);
        self.call(caller, Call::Fence { rollback, sinks, highest });
    }

    /// Gives what the control store holds afterwards.
    fn swap(&mut self, caller: Node, next: Record) -> Record {
        if next.version != self.stores.record.version + 1 {
            self.note(Moment::SwapRefused, None);
            return self.stores.record.clone();
        }
        if caller.is_store() {
            self.note(Moment::SwapUnknown, None);
        }
        let old = std::mem::replace(&mut self.stores.record, next.clone());
        if self.verbosity > 0 {
            self.trace(1, format_args!("stored {}", describe(&next, next.assignment.epoch != old.assignment.epoch)));
        }
        Moment::of_swap(&old, &next).into_iter().for_each(|(moment, task)| self.note(moment, task));
        next
    }
}

/// A record in a line. Workers go by their nodes' numbers, and a standby that is still joining has a question mark, and a thin one a t.
fn describe(Record { assignment, progress, .. }: &Record, with_assignment: bool) -> String {
    let target = progress.target.map_or("none".to_owned(), |target| target.to_string());
    let mut line = format!("cut {}, checkpoint {}, target {target}", progress.cut, progress.checkpoint);
    _ = write!(line, ", {:?}{}", progress.phase, if progress.cancelled { ", cancelled" } else { "" });
    if with_assignment {
        let members: Vec<u32> = assignment.members.iter().map(|member| member.id.0 as u32).collect();
        let (epoch, rollback, leader) = (assignment.epoch, assignment.rollback, assignment.leader.0);
        _ = write!(line, "; EPOCH {epoch}, rollback {rollback}, leader {leader}, members {members:?}");
        for (task, placement) in assignment.placements() {
            _ = write!(line, " | {task}: {}@{}", placement.primary.0 as u32, placement.incarnation);
            for seat in &placement.standbys {
                _ = write!(line, " {}{}", seat.worker.0 as u32, if seat.listed.is_some() { "" } else { "?" });
                line.extend(seat.is_thin.then_some('t'));
            }
            line.extend(placement.moving.map(|_| " moving"));
        }
    }
    line
}
