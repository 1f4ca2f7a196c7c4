//! The workers' connections to a coordinator.

use super::{Note, Process};
use anyhow::Result;
use bytes::Bytes;
use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_connectors::transport::Socket;
use tarn_connectors::transport::listener::{self, Callers, Ticket};
use tarn_protocol::message::Order;
use tarn_protocol::{Assignment, Epoch, Member, wire};
use tarn_runtime::admission::upgrade::heed_dismissal;
use tarn_runtime::admission::{answer_claim_check, answer_probe, answer_store_check};
use tarn_runtime::amendment::Amendment;
use tarn_runtime::clock::{End, Sighting};
use tarn_runtime::net::{self, Ban, Purpose, Readings, ToWorker};
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

/// Orders for a worker that is not reading are dropped beyond this. Each is repeated or overtaken by a later one.
const UNSENT_ORDERS_MAX: usize = 16;
/// A connection that has been silent this long is closed, to free its socket. Detection does not wait for that.
const ABANDON_AFTER: Duration = Duration::from_secs(120);
/// A connection is reset if the worker's machine acknowledges nothing for this long. That tells a lost machine from a paused
/// process, as long as the latter's socket has room. So a worker that has said nothing for a few silences is sent no orders.
const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(10);
const UNREAD_SILENCES: u32 = 4;
/// How often a worker is shown the coordinator's clock, in case either has stood still or been set.
const READING_INTERVAL: Duration = Duration::from_secs(1);

/// One worker's connection.
pub(crate) struct Line {
    /// Tells it from the same worker's earlier ones.
    pub number: u64,
    pub member: Member,
    /// Its clock, as its host would vote.
    pub clock: Sighting,
    pub measures: Measures,
    pub warnings: Vec<String>,
    /// As its last report said.
    pub is_leaving: bool,
    /// Whether a drain of it has been accepted. Its reports and the record show that only later.
    pub is_asked_to_leave: bool,
    orders: mpsc::Sender<Bytes>,
    /// The epoch of the last assignment sent on it.
    told: Option<Epoch>,
    /// What it was last told of bans. A worker may still have one from an earlier line or leader.
    told_ban: Option<Option<Ban>>,
}

/// The latest that a worker has said of itself. They are shared, so that a status copies nothing on this thread.
#[derive(Clone, Default)]
pub(crate) struct Measures {
    pub counters: Arc<BTreeMap<String, u64>>,
    pub readings: Arc<Readings>,
    /// When those came.
    pub read_at: Option<tarn_protocol::Time>,
    pub stages: Arc<tarn_runtime::status::StageReport>,
}

impl Line {
    /// Sends it only if it is news.
    pub fn tell_ban(&mut self, ban: Option<&Ban>) {
        let is_news = self.told_ban.as_ref().is_none_or(|told| told.as_ref() != ban);
        if is_news && self.orders.try_send(wire::encode(&ToWorker::Ban(ban.cloned()))).is_ok() {
            self.told_ban = Some(ban.cloned());
        }
    }

    /// It may be lost, like any order.
    pub fn tell_hold(&self, hold: tarn_runtime::net::InputHold) {
        let _ = self.orders.try_send(wire::encode(&ToWorker::HoldInput(hold)));
    }

    /// It may be lost, like any order.
    pub fn ask_to_leave(&mut self) {
        self.is_asked_to_leave = true;
        let _ = self.orders.try_send(wire::encode(&ToWorker::Leave));
    }
}

/// Sends an order, encoding it once for all. A line that has the `previous` assignment gets only what has changed.
pub(crate) fn send<'a>(lines: impl Iterator<Item = &'a mut Line>, order: &Order, previous: &Assignment) {
    let record = if let Order::Assign(record) = order { Some(record) } else { None };
    let whole = LazyCell::new(|| wire::encode(&ToWorker::Order(order.clone())));
    let amendment =
        LazyCell::new(|| record.map(|record| wire::encode(&ToWorker::Amend(Amendment::between(previous, record)))));
    for line in lines {
        let amended = (line.told == Some(previous.epoch)).then(|| amendment.clone()).flatten();
        if line.orders.try_send(amended.unwrap_or_else(|| whole.clone())).is_ok() {
            line.told = record.map(|record| record.assignment.epoch).or(line.told);
        }
    }
}

pub(crate) async fn serve(process: Arc<Process>, listener: TcpListener) {
    let mut number = 0;
    let handle = |tcp, ticket| {
        number += 1;
        let process = process.clone();
        async move { attend(&process, number, tcp, ticket).await }
    };
    listener::serve(listener, Callers::Peers, handle).await;
}

async fn attend(process: &Arc<Process>, number: u64, tcp: TcpStream, ticket: Ticket) -> Result<()> {
    let is_for_me = |purpose: &Purpose| match purpose {
        Purpose::Control { to, .. }
        | Purpose::StoreCheck { to, .. }
        | Purpose::Clock { to }
        | Purpose::Comparison { to, .. }
        | Purpose::Successor { to, .. } => *to == process.me.id,
        Purpose::Ping { to }
        | Purpose::Probe { to, .. }
        | Purpose::ClaimCheck { to, .. }
        | Purpose::Dismissal { to, .. } => *to == process.me.id.0,
        Purpose::Link { .. }
        | Purpose::Snapshot { .. }
        | Purpose::Loan { .. }
        | Purpose::Query { .. }
        | Purpose::Edit { .. } => false,
    };
    let compare_clocks = async |stream: &mut Socket| {
        ticket.trust();
        timeout(ABANDON_AFTER, process.clock.exchange(stream, End::Accepted)).await?
    };
    let (mut stream, member) = match net::welcome(&process.job, tcp, is_for_me).await? {
        (stream, Purpose::Control { from, .. }) => (stream, from),
        (stream, Purpose::StoreCheck { store, .. }) => {
            return answer_store_check(&process.job, &process.me, store, stream).await;
        }
        (stream, Purpose::Probe { name, .. }) => return answer_probe(&process.job, &name, stream).await,
        (stream, Purpose::ClaimCheck { store, at_least, .. }) => {
            return answer_claim_check(&process.job, store, at_least, stream).await;
        }
        (mut stream, Purpose::Clock { .. }) => return compare_clocks(&mut stream).await.map(drop),
        (stream, Purpose::Comparison { instance, .. }) => {
            ticket.trust();
            return super::fencing::store_probe::answer(process, instance, stream).await;
        }
        (mut stream, Purpose::Successor { from, .. }) => {
            compare_clocks(&mut stream).await?;
            super::operations::upgrade::attend(process, number, from, stream).await;
            return Ok(());
        }
        (_, Purpose::Dismissal { .. }) => return heed_dismissal(&process.job, async {}).await,
        _ => return Ok(()),
    };
    let (mut told_choice, clock) = (process.clock.chosen_at_us(), compare_clocks(&mut stream).await?);
    let unread_after = process.job.settings.silence * UNREAD_SILENCES;
    net::give_up_after(&stream, UNACKNOWLEDGED_MAX.max(unread_after))?;
    let (heard, mut heard_at) = watch::channel(Instant::now());
    let (reader, mut writer) = tokio::io::split(stream);
    let mut reader = BufReader::new(reader);

    let (worker, name, (orders, mut unsent)) = (member.id, member.name.clone(), mpsc::channel(UNSENT_ORDERS_MAX));
    tracing::debug!("{name} has connected");
    let (measures, warnings, is_leaving, is_asked_to_leave, told, told_ban) = Default::default();
    let line =
        Line { number, member, clock, measures, warnings, is_leaving, is_asked_to_leave, orders, told, told_ban };
    process.notes.send(Note::Joined(line)).await?;
    let listen = async {
        while let Ok(said) = timeout(ABANDON_AFTER, net::read(&mut reader, net::CONTROL_BYTES_MAX)).await {
            heard.send_replace(Instant::now());
            process.notes.send(Note::Said(worker, number, said?)).await?;
        }
        anyhow::Ok(())
    };
    let speak = async {
        let mut told_at = Instant::now();
        loop {
            let next = async {
                drop(heard_at.wait_for(|at| at.elapsed() < unread_after).await);
                unsent.recv().await
            };
            let packet = match timeout(READING_INTERVAL, next).await {
                Ok(None) => return Ok(()),
                received => received.ok().flatten(),
            };
            if told_at.elapsed() >= READING_INTERVAL || told_choice != process.clock.chosen_at_us() {
                (told_at, told_choice) = (Instant::now(), process.clock.chosen_at_us());
                if let Some(moved) = process.clock.moved() {
                    net::write(&mut writer, &ToWorker::TimeMoved(moved)).await?;
                }
                net::write(&mut writer, &ToWorker::Clock(process.clock.reading())).await?;
            }
            if let Some(packet) = packet {
                net::send(&mut writer, &packet).await?;
            }
        }
    };
    let ended = tokio::select! { ended = listen => ended, ended = speak => ended };
    if let Err(error) = &ended {
        tracing::info!("lost {name}: {error:#}");
    }
    Ok(process.notes.send(Note::Left { worker, line: number, reset: ended.is_err() }).await?)
}
