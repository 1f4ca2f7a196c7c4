//! The judge's side of its talk with the clients.

use super::apart::Apart;
use super::plan::Plan;
use super::record::{Entry, Record};
use super::timetable::Timetable;
use super::wire::{self, Progress, Remark, Reply};
use crate::check::streaming::{Answers, Summary};
use crate::clock::now_us;
use crate::waits::{Count, Timeline};
use anyhow::{Result, ensure};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::net::{TcpListener, TcpStream};
use std::thread;

/// What the clients have said, and what they are told.
#[derive(Default)]
pub struct Desk {
    pub timetable: Option<Timetable>,
    pub is_over: bool,
    /// Each client's last word on its progress.
    pub clients: BTreeMap<usize, Progress>,
    /// Waits are filed when they are reported, about 50 ms after they end at most.
    pub timeline: Timeline,
    /// The same waits, by when their payments were due.
    pub by_due_time: Timeline,
    /// The same waits, counted from when Kafka acknowledged their payments.
    pub from_acknowledgement: Timeline,
    pub apart: Apart,
    /// The clients' worst figures, one for each remark.
    pub lags: Timeline,
    pub appends: Timeline,
    pub summary: Summary,
    pub summaries: usize,
    /// Why a client was lost, if one was.
    pub loss: Option<String>,
}

impl Desk {
    pub fn owed(&self) -> Answers {
        let mut owed = Answers::default();
        self.clients.values().for_each(|client| owed.absorb(client.owed));
        owed
    }

    pub fn seen(&self) -> u64 {
        self.clients.values().map(|client| client.seen).sum()
    }

    pub fn acknowledged_below(&self) -> u64 {
        self.clients.values().map(|client| client.acknowledged_below).min().unwrap_or(0)
    }
}

/// Talks to whoever connects, for good.
pub fn attend(listener: &TcpListener, desk: &Mutex<Desk>, plan: &Plan, record: &Record) {
    thread::scope(|scope| {
        for connection in listener.incoming().flatten() {
            scope.spawn(move || {
                let mut place = None;
                if let (Err(error), Some(place)) = (converse(&connection, desk, plan, record, &mut place), place) {
                    desk.lock().loss = Some(format!("client {} is gone ({error:#}); see its own log", place + 1));
                }
            });
        }
    });
}

fn converse(
    connection: &TcpStream,
    desk: &Mutex<Desk>,
    plan: &Plan,
    record: &Record,
    place: &mut Option<usize>,
) -> Result<()> {
    let clients = plan.clients.len();
    connection.set_nodelay(true)?;
    loop {
        let remark = wire::receive(connection)?;
        let is_last = matches!(remark, Remark::Summary(_));
        if let Remark::Progress(progress) = &remark
            && !progress.traces.is_empty()
        {
            record.add(&Entry::Traces(&progress.traces));
        }
        let mut desk = desk.lock();
        match remark {
            Remark::Clock => {}
            Remark::Progress(progress) => {
                ensure!(progress.place < clients, "the plan has only {clients} clients");
                let now_us = now_us();
                desk.lags.at(now_us).record(progress.lag_us);
                desk.appends.at(now_us).record(progress.append_us);
                progress.partitions.iter().for_each(|(&partition, &tally)| desk.apart.record(now_us, partition, tally));
                for &Count { at_us: due_us, wait_us, count } in &progress.waits {
                    desk.timeline.at(now_us).record_many(wait_us, count);
                    desk.by_due_time.at(due_us).record_many(wait_us, count);
                }
                let from_acknowledgement = desk.from_acknowledgement.at(now_us);
                for &(wait_us, count) in &progress.waits_from_acknowledgement {
                    from_acknowledgement.record_many(wait_us, count);
                }
                *place = Some(progress.place);
                desk.clients.insert(progress.place, progress);
            }
            Remark::Summary(summary) => {
                ensure!(place.is_some(), "a stranger has handed in a summary");
                desk.summary.absorb(*summary);
                desk.summaries += 1;
            }
        }
        let reply = Reply { now_us: now_us(), run: plan.run, timetable: desk.timetable, is_over: desk.is_over };
        drop(desk);
        wire::send(connection, &reply)?;
        if is_last {
            return Ok(());
        }
    }
}
