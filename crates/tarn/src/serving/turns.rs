//! Gives requests back the order that the shuffle by their ids upsets.
//!
//! Each source task numbers what it has for each task of the reordering stage. Every number arrives there: that of a retry or
//! a refused request comes without a record. So a request waits only while an earlier one is on its way.
//!
//! A count for each pair of tasks, and not for each key, leaves no row to grow, to erase or to move. Nothing is on its way at
//! a stopping point or in a savepoint, so neither stage has state to inherit, and both count from 0 in a job that is reshaped.

use super::memory::Request;
use crate::Stream;
use crate::encoding::{Data, Keeper, decode_or_escape, encode_checked, is_doubtful, measure};
use crate::operators::roles::Roles;
use crate::operators::{Operator, Restore};
use crate::plan::graph::Port;
use crate::step::Step;
use crate::step::fault::{Fault, Result, catch};
use crate::step::fusion::{Held, Receiver};
use crate::step::lineage::Lineage;
use crate::step::pipe::{Pipe, Rank, Tag};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::rc::Rc;
use tarn_connectors::partition_of;
use tarn_state::State;

/// A request's place among those whose order it keeps.
#[derive(Clone, Serialize, Deserialize)]
pub struct Turn {
    /// What it shares with those.
    key: String,
    /// It has none where the endpoint is unordered.
    ticket: Option<Ticket>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Ticket {
    source_task: u32,
    number: u64,
    /// Any later read mark of its source was sent after it, and so after all the lower numbers.
    given_us: u64,
}

/// A request that has been through the stage that admits.
#[derive(Clone, Serialize, Deserialize)]
pub struct Passed<T> {
    turn: Turn,
    /// If it is to be scored, its id and its record.
    admitted: Option<(String, T)>,
}

impl Turn {
    pub fn among(key: String) -> Turn {
        Turn { key, ticket: None }
    }
}

impl<T> Passed<T> {
    /// Gives nothing if no later stage waits for it.
    pub fn of(turn: Turn, id: &str, record: Option<T>) -> Option<Passed<T>> {
        let admitted = record.map(|record| (id.to_owned(), record));
        (turn.ticket.is_some() || admitted.is_some()).then_some(Passed { turn, admitted })
    }

    pub fn into_record(self) -> T {
        self.admitted.expect("a request without a ticket passes only if it is admitted").1
    }
}

/// Adds the stage that numbers requests for the one called `reordering`.
pub fn number<T: Data>(requests: Stream<Request<T>>, name: &str, reordering: &str) -> Stream<Request<T>> {
    let reordering = reordering.to_owned();
    requests.add_stage(name, move |input, output, wiring| {
        let vertex = wiring.setting.plan.vertices.iter().find(|vertex| vertex.stages.contains(&reordering));
        let counts = vec![0; vertex.expect("an endpoint has both stages").shape.parallelism as usize];
        let (source_task, is_doubtful) = (wiring.setting.index, is_doubtful::<Request<T>>());
        Roles::receiver(input, Numbering { output, source_task, is_doubtful, counts })
    })
}

/// Adds the stage that releases requests by their numbers, each with its id as its key.
pub fn reorder<T: Data>(passed: Stream<Passed<T>, String>, name: &str) -> Stream<T, String> {
    let keyed = passed.key_by(|it| it.turn.key.clone());
    let mut graph = keyed.graph.borrow_mut();
    let Port { vertex, number, .. } = keyed.flow.place(&mut graph).port;
    graph.forgetting.push(vertex);
    graph.ports.mark_readers.insert(number);
    drop(graph);
    keyed.add_stage(name, |input, output, _| {
        Roles::receiver(
            input,
            Reordering { output, arrivals: Vec::new(), lines: BTreeMap::new(), keeper: Keeper::new() },
        )
    })
}

struct Numbering<T> {
    output: Rc<Pipe<Request<T>>>,
    source_task: u32,
    is_doubtful: bool,
    /// For each task that reorders.
    counts: Vec<u64>,
}

impl<T: Data> Receiver<Request<T>> for Numbering<T> {
    const LENDS_RECORDS: bool = true;

    fn receive(&mut self, step: &mut Step<'_>, tag: &Tag, held: &mut Held<Request<T>>) -> Result<()> {
        // One that cannot be sent must become a dead letter before it has a number, for which others would wait.
        let mut can_be_sent = false;
        step.attempt_lent(tag.key, held.get(), |_| {
            measure(held.get()).map_err(Fault::blame_record)?;
            if self.is_doubtful {
                encode_checked(held.get(), &mut Vec::new()).map_err(Fault::blame_record)?;
            }
            can_be_sent = true;
            Ok(())
        })?;
        let Some(Request { turn, .. }) = held.0.as_mut().filter(|_| can_be_sent) else { return Ok(()) };
        let task = partition_of(turn.key.as_bytes(), self.counts.len() as u32);
        let (count, given_us) = (&mut self.counts[task as usize], step.input.clock_us.max(step.watermark.read_us));
        turn.ticket = Some(Ticket { source_task: self.source_task, number: *count, given_us });
        *count += 1;
        self.output.emit_last(step, tag, held)
    }
}

impl<T> Operator for Numbering<T> {
    crate::operators::keeps_no_rows!();

    fn run(&mut self, _: &mut Step<'_>) -> Result<()> {
        Ok(())
    }

    fn inherit(&mut self, _: crate::operators::Bequest<'_>) -> Result<()> {
        Ok(())
    }

    fn order(&self) -> crate::operators::Order {
        crate::operators::Order::Keeps
    }

    fn cut(&mut self, _: &mut State) -> Result<Vec<u8>> {
        Ok(postcard::to_stdvec(&self.counts)?)
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        restore(&mut self.counts, from.meta)
    }
}

struct Reordering<T> {
    output: Rc<Pipe<T>>,
    /// This step's. Most are out of order only among these, and so need not be encoded.
    arrivals: Vec<(Ticket, Option<Admitted<T>>)>,
    /// By the source task.
    lines: BTreeMap<u32, Line>,
    keeper: Keeper<T>,
}

#[derive(Serialize, Deserialize)]
struct Admitted<T> {
    lineage: Lineage,
    id: String,
    record: T,
}

/// A record that must wait is encoded once, so that no cut changes how it comes back.
type Encoded = Admitted<Vec<u8>>;

/// No more can wait here than the channels let one task that admits fall behind the others.
#[derive(Default, Serialize, Deserialize)]
struct Line {
    next: u64,
    /// By number, each with when that was given.
    waiting: BTreeMap<u64, (u64, Option<Encoded>)>,
}

impl<T: Data> Receiver<Passed<T>> for Reordering<T> {
    const LENDS_RECORDS: bool = true;

    fn receive(&mut self, _: &mut Step<'_>, &Tag { lineage, .. }: &Tag, held: &mut Held<Passed<T>>) -> Result<()> {
        let Passed { turn, admitted } = held.take();
        let admitted = admitted.map(|(id, record)| Admitted { lineage, id, record });
        self.arrivals.push((turn.ticket.expect("it has been numbered"), admitted));
        Ok(())
    }
}

impl<T: Data> Reordering<T> {
    fn release(&mut self, step: &mut Step<'_>) -> Result<()> {
        // A backfill gives each source task a stretch of the rows, so those go in turn.
        self.arrivals.sort_by_key(|(ticket, _)| (ticket.source_task, ticket.number));
        for (Ticket { source_task, number, given_us }, admitted) in self.arrivals.drain(..) {
            let line = self.lines.entry(source_task).or_default();
            if number <= line.next {
                line.next = line.next.max(number + 1);
                admitted.map_or(Ok(()), |admitted| admitted.emit(step, &self.output))?;
                line.release(0, step, &self.output)?;
            } else {
                let waiting = admitted.map(|admitted| admitted.encode(step, &self.keeper)).transpose()?;
                line.waiting.insert(number, (given_us, waiting));
            }
        }
        // A type's own code could still fail between the two stages. The number of such a dead letter will never come.
        let read_us = step.watermark.read_us;
        self.lines.values_mut().try_for_each(|line| line.release(read_us, step, &self.output))
    }
}

impl<T: Data> Operator for Reordering<T> {
    crate::operators::keeps_no_rows!();

    fn inherit(&mut self, _: crate::operators::Bequest<'_>) -> Result<()> {
        Ok(())
    }

    fn order(&self) -> crate::operators::Order {
        crate::operators::Order::Keeps
    }

    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        catch(|| self.release(step)).map_err(|fault| step.stop_at(fault))
    }

    fn cut(&mut self, _: &mut State) -> Result<Vec<u8>> {
        Ok(postcard::to_stdvec(&self.lines)?)
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        restore(&mut self.lines, from.meta)
    }
}

impl Line {
    /// Emits the requests whose turn has come, and those that the read mark `read_us` has passed.
    fn release<T: Data>(&mut self, read_us: u64, step: &mut Step<'_>, output: &Pipe<T>) -> Result<()> {
        while let Some(first) = self.waiting.first_entry().filter(|it| *it.key() == self.next || it.get().0 < read_us) {
            self.next = first.key() + 1;
            if let (_, Some(Admitted { lineage, id, record })) = first.remove() {
                Admitted { lineage, id, record: decode_or_escape(&record)? }.emit(step, output)?;
            }
        }
        Ok(())
    }
}

impl<T: Data> Admitted<T> {
    fn emit(self, step: &mut Step<'_>, output: &Pipe<T>) -> Result<()> {
        let tag = Tag { rank: Rank::FIRST, key: step.keys.add(self.id.as_bytes()), lineage: self.lineage };
        output.emit(step, tag, &mut Held::new(self.record))
    }

    fn encode(self, step: &mut Step<'_>, keeper: &Keeper<T>) -> Result<Encoded> {
        let mut record = Vec::new();
        step.rows.note_kept(self.id.as_bytes(), keeper.encode(&self.record, &mut record)?);
        Ok(Admitted { lineage: self.lineage, id: self.id, record })
    }
}

fn restore<M: DeserializeOwned>(own: &mut M, meta: &[u8]) -> Result<()> {
    if !meta.is_empty() {
        *own = postcard::from_bytes(meta)?;
    }
    Ok(())
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_turns: Line; u64 = crate::step::lineage::HAS_CAUSE);
