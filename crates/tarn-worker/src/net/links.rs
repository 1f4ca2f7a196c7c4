//! One link to each other worker, shared by all the channels between the two, and written once a round.
//!
//! A link may lose messages when its connection breaks; the protocol notices and sends them again. Of two workers, the
//! one with the lower id dials ahead of need. The other dials only if it is left waiting, so a link can have two
//! connections. It reads both and writes to one.

use super::connection::{Connection, Ended};
use super::dialer::Dialer;
use super::outgoing::{Outgoing, PACKET_BYTES};
use super::sockets;
use super::urgency::{Urgencies, Urgency, is_awaited, marks_awaited_link, serves_recovery};
use crate::Process;
use crate::inbox::Note;
use crate::pacing::Size;
use foldhash::{HashMap, HashMapExt};
use mio::{Events, Poll, Token};
use std::collections::BTreeSet;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_connectors::transport::{HandedOver, Socket};
use tarn_protocol::message::{Body, Message, TaskMessage, ToStandby};
use tarn_protocol::{Assignment, Epoch, WorkerId};
use tarn_runtime::net::{self, Purpose};

const SCRATCH_BYTES: usize = 256 << 10;
/// Credit keeps a link far below this. Beyond it, messages are lost.
const OUTGOING_BYTES_MAX: usize = 256 << 20;
const SHRINK_INTERVAL: Duration = Duration::from_secs(20);
const SECOND_DIALER_DELAY: Duration = Duration::from_millis(100);
/// Watching more sockets than this one by one would cost more than the rounds that it spares.
const AWAITED_SOCKETS_MAX: usize = 16;
/// In silences.
pub(crate) const GIVE_UP_SILENCES: u32 = 4;

pub(crate) struct Links {
    process: Arc<Process>,
    poll: Poll,
    assignment: Arc<Assignment>,
    /// The frontier's. A primary that was appointed later may still be recovering.
    pub final_epoch: Epoch,
    /// The members to which a link is kept ready. Others, such as standbys, are dialed when they are first needed.
    neighbours: BTreeSet<WorkerId>,
    /// Those that relay this worker's messages.
    relays: BTreeSet<WorkerId>,
    primaries: usize,
    links: HashMap<WorkerId, Link>,
    connections: HashMap<Token, (WorkerId, Connection)>,
    next_token: usize,
    /// The links that have something to write.
    dirty: Vec<WorkerId>,
    /// Those of them that have steps for a standby. They are written first, so that a kill between two writes does not leave
    /// a consumer with the only copy of a decision.
    with_steps: Vec<WorkerId>,
    /// Whether any of them has frames of this worker's, which have come since the first hops were last due.
    pub has_frames: bool,
    /// The peers whose last connection has ended since the protocol was told.
    pub reset: Vec<WorkerId>,
    scratch: Box<[u8]>,
    shrunk_at: Instant,
    /// Whether a socket has been full in this round, at either end.
    is_streaming: bool,
}

#[derive(Default)]
struct Link {
    /// The connection that the peer made, the one that this worker made, and which of them is written to.
    accepted: Option<Token>,
    dialed: Option<Token>,
    writing: Option<Token>,
    dialer: Option<Dialer>,
    outgoing: Outgoing,
    dirty: bool,
    /// Those of the messages in `outgoing`.
    urgencies: Urgencies,
}

impl Links {
    pub fn new(process: Arc<Process>, poll: Poll) -> Links {
        Links {
            process,
            poll,
            assignment: Arc::default(),
            final_epoch: Epoch::default(),
            neighbours: BTreeSet::new(),
            relays: BTreeSet::new(),
            primaries: 0,
            links: HashMap::new(),
            connections: HashMap::new(),
            next_token: 0,
            dirty: Vec::new(),
            with_steps: Vec::new(),
            has_frames: false,
            reset: Vec::new(),
            scratch: vec![0; SCRATCH_BYTES].into(),
            shrunk_at: Instant::now(),
            is_streaming: false,
        }
    }

    pub fn address(&self, peer: WorkerId) -> Option<&str> {
        self.assignment.member(peer).map(|member| member.address.as_str())
    }

    /// Connects to new members before anything has to be said to them, and lets go of former ones.
    pub fn follow(&mut self, assignment: &Arc<Assignment>) {
        if assignment.epoch <= self.assignment.epoch {
            return;
        }
        let (old, me) = (std::mem::replace(&mut self.assignment, assignment.clone()), self.process.me.id);
        for former in old.members.iter().filter(|member| assignment.member(member.id).is_none()) {
            let tokens = self.links.remove(&former.id).into_iter().flat_map(|link| [link.accepted, link.dialed]);
            tokens.flatten().for_each(|token| drop(self.connections.remove(&token)));
        }
        self.neighbours = assignment.neighbours(me);
        self.relays = assignment.grid.relays_from(me).into_values().collect();
        self.connections.values_mut().for_each(|(_, connection)| connection.is_awaited = false);
        self.primaries = assignment.tasks.iter().filter(|task| task.primary == me).count();
        if assignment.member(me).is_some() {
            let higher: Vec<WorkerId> = self.neighbours.iter().copied().filter(|peer| *peer > me).collect();
            higher.into_iter().for_each(|peer| self.dial(peer));
        }
    }

    pub fn close_all(&mut self) {
        self.links.clear();
        self.connections.clear();
    }

    /// About how many links are written to all the time, and for how many primaries.
    pub fn size(&self) -> Size {
        let (has_relays, members) = (self.assignment.grid.relays, self.assignment.members.len());
        let (neighbours, primaries) = match has_relays {
            true => (2 * members.isqrt(), self.assignment.tasks.len() / members.max(1)),
            false => (self.neighbours.len(), self.primaries),
        };
        let for_standbys = 2 * primaries * self.process.job.settings.tolerate as usize;
        Size { links: (neighbours + for_standbys).min(members), primaries, has_relays }
    }

    pub fn has_unwritten(&self) -> bool {
        !self.dirty.is_empty()
    }

    /// Queues a message, and returns its size.
    pub fn send(&mut self, peer: WorkerId, message: Message) -> usize {
        match &message {
            Message::Task(TaskMessage { body: Body::ToStandby(ToStandby::Steps { .. }), .. }) => {
                self.with_steps.push(peer)
            }
            Message::Task(TaskMessage { body: Body::Frames(frames), .. }) => {
                self.has_frames |= !frames.payloads.is_empty()
            }
            _ => {}
        }
        self.queue(peer, message, true)
    }

    /// The same for another worker's message.
    pub fn relay(&mut self, peer: WorkerId, message: Message) -> usize {
        self.queue(peer, message, false)
    }

    fn queue(&mut self, peer: WorkerId, message: Message, is_own: bool) -> usize {
        let link = self.links.entry(peer).or_default();
        if link.outgoing.size_bytes() > OUTGOING_BYTES_MAX {
            return 0;
        }
        let before = link.outgoing.size_bytes();
        let urgency = match () {
            () if is_awaited(&message) || before >= PACKET_BYTES => Urgency::Awaited,
            () if serves_recovery(&message, &self.assignment, self.final_epoch) => Urgency::Recovery,
            // A ping and its answer have two periods in all, so they wait for no frames.
            () if is_own && matches!(message, Message::Task(_)) && self.relays.contains(&peer) => Urgency::FirstHop,
            () => Urgency::LastHop,
        };
        link.urgencies = link.urgencies.with(urgency, true);
        link.outgoing.push(message);
        let size = link.outgoing.size_bytes() - before;
        if !std::mem::replace(&mut link.dirty, true) {
            self.dirty.push(peer);
        }
        size
    }

    /// Writes what the sockets will take, on the links that have a message which is `due`. Returns how many it wrote to.
    pub fn flush(&mut self, due: Urgencies) -> u32 {
        let (mut writes, mut later) = (0, Vec::new());
        self.has_frames &= !due.has(Urgency::FirstHop);
        self.dirty.append(&mut self.with_steps);
        while let Some(peer) = self.dirty.pop() {
            let Some(link) = self.links.get_mut(&peer).filter(|link| link.dirty) else { continue };
            if !link.urgencies.meets(due) {
                later.push(peer);
                continue;
            }
            link.dirty = false;
            link.writing = link.writing.or(link.accepted).or(link.dialed);
            let Some((token, (_, connection))) = link.writing.and_then(|t| Some((t, self.connections.get_mut(&t)?)))
            else {
                self.dial(peer);
                continue;
            };
            writes += 1;
            match link.outgoing.write_to(&mut connection.stream) {
                Ok(()) if link.outgoing.is_empty() => link.urgencies = Urgencies::default(),
                Ok(()) => self.is_streaming = true,
                Err(error) => self.close(token, error.into()),
            }
        }
        self.dirty.append(&mut later);
        self.process.counters.writes.add(writes as usize);
        writes
    }

    /// Gives back the memory of buffers that once held something large. Doing so after every burst would cost more in
    /// page faults than all the copying does.
    pub fn shrink_now_and_then(&mut self) {
        if self.shrunk_at.elapsed() >= SHRINK_INTERVAL {
            self.shrunk_at = Instant::now();
            self.links.values_mut().for_each(|link| link.outgoing.shrink());
            self.connections.values_mut().for_each(|(_, connection)| connection.shrink());
        }
    }

    pub fn on_connected(&mut self, peer: WorkerId, stream: HandedOver, dialed: bool) {
        let (socket, token) = (stream.tcp().as_raw_fd(), Token(self.next_token));
        self.next_token += 1;
        let link = self.links.entry(peer).or_default();
        link.dialer.iter_mut().for_each(Dialer::wind_down);
        if let Some(replaced) = if dialed { link.dialed } else { link.accepted } {
            self.close(replaced, Ended::Closed);
        }
        if let Err(error) = sockets::watch(self.poll.registry(), socket, token) {
            return tracing::warn!("cannot watch a link: {error}");
        }
        self.connections.insert(token, (peer, Connection::new(stream, peer)));
        self.reset.retain(|other| *other != peer);
        let link = self.links.entry(peer).or_default();
        *(if dialed { &mut link.dialed } else { &mut link.accepted }) = Some(token);
        link.dialer.iter_mut().for_each(Dialer::wind_down);
        self.mark_dirty(peer);
    }

    /// One of them is readable when any link has an event, or at least when one has an awaited message.
    pub fn sockets(&self, only_awaited: bool) -> Vec<BorrowedFd<'_>> {
        if only_awaited && !self.is_streaming {
            let awaited = self.connections.values().filter(|(_, connection)| connection.is_awaited);
            let sockets = Vec::from_iter(awaited.map(|(_, connection)| connection.stream.tcp().as_fd()));
            if sockets.len() <= AWAITED_SOCKETS_MAX {
                return sockets;
            }
        }
        vec![self.poll.registry().as_fd()]
    }

    /// Each must be given to [`on_ready`](Links::on_ready).
    pub fn take_events(&mut self, events: &mut Events) {
        self.is_streaming = false;
        sockets::take_events(&mut self.poll, events);
    }

    /// Reads what a socket has into `messages`.
    pub fn on_ready(&mut self, event: &mio::event::Event, messages: &mut Vec<(WorkerId, Message)>) {
        let Some((peer, connection)) = self.connections.get_mut(&event.token()) else { return };
        let (peer, closing) = (*peer, event.is_read_closed() || event.is_error());
        let known = messages.len();
        // TLS may have read ahead during the greeting, and then a new connection's first event is the only sign.
        if (event.is_readable() || closing || connection.stream.has_buffers())
            && let Err(why) = connection.read(&mut self.scratch, closing, &mut |message| messages.push((peer, message)))
        {
            return self.close(event.token(), why);
        }
        connection.is_awaited = connection.is_awaited || messages[known..].iter().any(|(_, it)| marks_awaited_link(it));
        self.is_streaming |= connection.expects_more();
        if event.is_writable() {
            if let Err(why) = connection.write_held_back() {
                return self.close(event.token(), why);
            }
            self.mark_dirty(peer);
        }
    }

    /// Does for every socket what its events would, at a time when those cannot be asked for.
    pub fn read_all(&mut self) -> Vec<(WorkerId, Message)> {
        let mut messages = Vec::new();
        for token in self.connections.keys().copied().collect::<Vec<_>>() {
            let Some(&mut (peer, ref mut connection)) = self.connections.get_mut(&token) else { continue };
            let read = connection.read(&mut self.scratch, false, &mut |message| messages.push((peer, message)));
            match read.and_then(|()| connection.write_held_back()) {
                Ok(()) => self.mark_dirty(peer),
                Err(why) => self.close(token, why),
            }
        }
        messages
    }

    fn mark_dirty(&mut self, peer: WorkerId) {
        if let Some(link) = self.links.get_mut(&peer).filter(|link| !link.dirty && !link.outgoing.is_empty()) {
            link.dirty = true;
            self.dirty.push(peer);
        }
    }

    fn close(&mut self, token: Token, why: Ended) {
        let Some((peer, _)) = self.connections.remove(&token) else { return };
        let name = self.assignment.member(peer).map_or("a worker that is not a member", |member| &member.name);
        if matches!(why, Ended::Malformed(_)) {
            self.process.counters.malformed_packets.add(1);
            tracing::warn!("closing the link to {name}: {why}");
        } else {
            tracing::debug!("the link to {name} has ended: {why}");
        }
        let Some(link) = self.links.get_mut(&peer) else { return };
        link.accepted.take_if(|own| *own == token);
        link.dialed.take_if(|own| *own == token);
        self.reset.extend(link.accepted.or(link.dialed).is_none().then_some(peer));
        if link.writing.take_if(|own| *own == token).is_some() {
            // The next connection must start at the start of a packet.
            link.outgoing = Outgoing::default();
        }
        if self.process.me.id < peer && self.neighbours.contains(&peer) || self.address(peer).is_none() {
            self.dial(peer);
        }
    }

    /// Starts dialing a member that has no connection. A link to anyone else goes with its last connection.
    fn dial(&mut self, peer: WorkerId) {
        let address = self.address(peer).map(str::to_owned);
        let is_second = self.process.me.id > peer && self.neighbours.contains(&peer);
        let link = self.links.entry(peer).or_default();
        if link.accepted.is_some() || link.dialed.is_some() || link.dialer.as_ref().is_some_and(Dialer::is_wanted) {
            return;
        }
        match address {
            Some(address) => {
                let (process, delay) = (self.process.clone(), SECOND_DIALER_DELAY * is_second.into());
                let attempt = move || dial(process.clone(), peer, address.clone());
                link.dialer = Some(Dialer::start(&self.process.stores, delay, attempt));
            }
            None => drop(self.links.remove(&peer)),
        }
    }
}

async fn dial(process: Arc<Process>, peer: WorkerId, address: String) -> anyhow::Result<()> {
    let stream = net::dial(&process.job, &address, Purpose::Link { to: peer, from: process.me.id }).await?;
    hand_over(&process, peer, stream, true)
}

/// Gives a connection that has been greeted to the thread that runs the rounds.
pub(crate) fn hand_over(process: &Process, peer: WorkerId, stream: Socket, dialed: bool) -> anyhow::Result<()> {
    net::give_up_after(&stream, process.job.settings.silence * GIVE_UP_SILENCES)?;
    net::retransmit_promptly(&stream);
    process.inbox.post(Note::Connected { peer, stream: stream.hand_over()?, dialed });
    Ok(())
}
