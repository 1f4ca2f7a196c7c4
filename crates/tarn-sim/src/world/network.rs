//! The network. A sound link keeps order; weather and barriers make it lose, repeat, reorder and stall.

use super::{Cargo, Due, Node, Packet, Reply, Store, World};
use serde::{Serialize, de::DeserializeOwned};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;
use tarn_protocol::{Time, wire};

/// The share of messages that go through their wire format. All would only make runs slower.
const WIRE_PERMILLE: u32 = 30;

/// Faults that strike at random, each so many times in a thousand.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Weather {
    /// Between workers.
    pub loss_permille: u32,
    /// Between a worker and a coordinator.
    pub control_loss_permille: u32,
    pub repeat_permille: u32,
    /// Anything may be late, by up to `lateness`, and so be overtaken.
    pub late_permille: u32,
    pub lateness: Duration,
    /// A call to a store fails, and may or may not take effect.
    pub store_error_permille: u32,
}

/// Names a barrier, so that it can be lifted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BarrierId(u32);

/// What a barrier does to the packets that reach it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Effect {
    /// Messages are lost, and calls fail.
    Lose,
    /// Everything arrives once the barrier is lifted, even if its sender has died since.
    Hold,
    /// Messages are lost, and the first on each connection is answered with a reset, as by a firewall's reject rule.
    Reject,
    /// So many packets in a thousand are lost, and sent again as TCP would. Later ones wait behind them.
    Thin(u32),
}

struct Barrier {
    id: BarrierId,
    effect: Effect,
    stops: Box<dyn Fn(&Packet) -> bool>,
    held: Vec<Packet>,
    rejected: BTreeSet<(Node, Node)>,
    /// For each sender and receiver, their latest wait for a lost packet.
    waits: BTreeMap<(Node, Node), Range<Time>>,
}

impl Barrier {
    fn is_thin(&self) -> bool {
        matches!(self.effect, Effect::Thin(_))
    }

    fn stops_greeting(&self, from: Node, to: Node) -> bool {
        (self.stops)(&Packet { from, to, cargo: Cargo::Greeting })
    }
}

#[derive(Default)]
pub(super) struct Barriers {
    standing: Vec<Barrier>,
    raised: u32,
}

impl World {
    pub fn send(&mut self, from: Node, to: Node, mut cargo: Cargo) {
        if self.chance(WIRE_PERMILLE) {
            cargo = copy_by_wire(&cargo).unwrap_or(cargo);
        }
        let Weather { loss_permille, control_loss_permille, repeat_permille, .. } = self.weather;
        let loss_permille = match cargo {
            Cargo::Message(_) => loss_permille,
            Cargo::Report(_) | Cargo::LoadReport(_) | Cargo::StoreReach(_) | Cargo::Tallies(_) | Cargo::Order(_) => {
                control_loss_permille
            }
            _ => 0,
        };
        if self.chance(repeat_permille)
            && let Some(cargo) = copy_by_wire(&cargo)
        {
            self.dispatch(Packet { from, to, cargo });
        }
        if !self.chance(loss_permille) {
            self.dispatch(Packet { from, to, cargo });
        }
    }

    pub fn send_reset(&mut self, from: Node, to: Node) {
        self.send_plainly(from, to, Cargo::Reset);
    }

    /// It draws no random number, and takes as long as the slowest link.
    pub fn send_plainly(&mut self, from: Node, to: Node, cargo: Cargo) {
        self.schedule(self.setup.link_latency, Due::Arrival(Packet { from, to, cargo }));
    }

    pub fn reply(&mut self, from: Node, to: Node, reply: Reply) {
        self.send(from, to, Cargo::Reply(reply));
    }

    fn dispatch(&mut self, packet: Packet) {
        let mut delay = match (packet.from, packet.to) {
            (Node::Worker(a) | Node::Coordinator(a), Node::Worker(b) | Node::Coordinator(b)) => {
                let link_seed = self.setup.seed ^ ((a as u64) << 32 | b as u64);
                crate::setup::up_to(&mut fastrand::Rng::with_seed(link_seed), self.setup.link_latency)
            }
            _ => self.up_to(self.setup.store_latency),
        };
        if matches!(packet.to, Node::Store(Store::Ledger | Store::Output)) {
            self.traffic.requests += 1;
            self.broker_free_at = self.broker_free_at.max(self.now) + self.setup.request_cost;
            delay += self.broker_free_at - self.now;
        }
        if self.chance(self.weather.late_permille) {
            delay += self.up_to(self.weather.lateness);
        }
        self.schedule(delay, Due::Arrival(packet));
    }

    /// Gives back a packet that no barrier stops. Barriers act on arrival, so they also catch what was in flight.
    pub fn pass_barriers(&mut self, packet: Packet) -> Option<Packet> {
        let stops = |barrier: &&mut Barrier| packet.from != packet.to && (barrier.stops)(&packet);
        let Some(barrier) = self.barriers.standing.iter_mut().filter(stops).min_by_key(|it| it.is_thin()) else {
            return Some(packet);
        };
        let Packet { from, to, .. } = packet;
        // A barrier that picks only some kinds of message stands for no fault of the network.
        if matches!(barrier.effect, Effect::Lose | Effect::Hold) && barrier.stops_greeting(from, to) {
            barrier.waits.entry((from, to)).or_insert(self.now..Time::MAX);
        }
        match (barrier.effect, packet) {
            (Effect::Thin(permille), packet) => {
                let wait = barrier.waits.entry((from, to)).or_default();
                if wait.end < self.now {
                    let is_for_store = from.is_store() || to.is_store();
                    let time = time_to_resend(&mut self.rng, permille, self.setup.config.silence, is_for_store);
                    if time.is_zero() {
                        return Some(packet);
                    }
                    *wait = self.now..self.now + time;
                }
                match wait.end - self.now {
                    Duration::ZERO => return Some(packet),
                    time => self.schedule(time, Due::Arrival(packet)),
                }
            }
            (Effect::Lose | Effect::Reject, Packet { from, cargo: Cargo::Call(call), .. }) => {
                self.turn_away(from, call)
            }
            // A driver would ask again until it had its answer, which comes to the same as a late one.
            (Effect::Hold, packet) | (_, packet @ Packet { cargo: Cargo::Reply(_) | Cargo::Fetch(..), .. }) => {
                barrier.held.push(packet)
            }
            (Effect::Reject, Packet { from, to, .. }) => {
                if barrier.rejected.insert((from, to)) {
                    self.send_reset(to, from);
                }
            }
            (Effect::Lose, _) => {}
        }
        None
    }

    /// Whether a greeting and its answer would pass every barrier.
    pub fn can_greet(&self, caller: Node, store: Node) -> bool {
        let mut whole = self.barriers.standing.iter().filter(|barrier| !barrier.is_thin());
        !whole.any(|barrier| barrier.stops_greeting(caller, store) || barrier.stops_greeting(store, caller))
    }

    /// The receivers for which a sender has been waiting within the last heartbeat interval, and had by then for a whole one.
    pub fn waits_of(&self, sender: Node) -> impl Iterator<Item = Node> {
        let interval = self.setup.config.heartbeat_interval();
        let all = self.barriers.standing.iter().flat_map(|barrier| &barrier.waits);
        let long = all.filter(move |(_, wait)| wait.start + interval <= self.now && self.now - interval < wait.end);
        // A store's answer has the acknowledgement of the request.
        long.filter_map(move |(&(from, to), _)| match from == sender {
            true => Some(to),
            false => (to == sender && from.is_store()).then_some(from),
        })
    }

    pub fn raise(&mut self, effect: Effect, stops: impl Fn(&Packet) -> bool + 'static) -> BarrierId {
        self.barriers.raised += 1;
        let id = BarrierId(self.barriers.raised);
        self.barriers.standing.push(Barrier {
            id,
            effect,
            stops: Box::new(stops),
            held: Vec::new(),
            rejected: BTreeSet::new(),
            waits: BTreeMap::new(),
        });
        id
    }

    pub fn first_held(&self, id: BarrierId) -> Option<&Packet> {
        self.barriers.standing.iter().find(|barrier| barrier.id == id)?.held.first()
    }

    /// Lifts one barrier, or all.
    pub fn lift(&mut self, id: Option<BarrierId>) {
        let lifted = self.barriers.standing.extract_if(.., |barrier| id.is_none_or(|id| id == barrier.id));
        for packet in lifted.flat_map(|barrier| barrier.held).collect::<Vec<_>>() {
            self.schedule(Duration::ZERO, Due::Arrival(packet));
        }
    }
}

/// How long a packet takes to get through. At the default silence, Tarn's own connections try every 60 ms, and a store's after
/// 200 ms and then twice as long each time.
fn time_to_resend(rng: &mut fastrand::Rng, loss_permille: u32, silence: Duration, is_for_store: bool) -> Duration {
    const LOSSES_MAX: u32 = 6;
    let losses = (0..LOSSES_MAX).take_while(|_| rng.u32(..1000) < loss_permille).count() as u32;
    if is_for_store { silence * 2 / 5 * ((1 << losses) - 1) } else { silence * 3 / 25 * losses }
}

fn copy_by_wire(cargo: &Cargo) -> Option<Cargo> {
    fn copy<T: Serialize + DeserializeOwned + PartialEq>(value: &T) -> T {
        wire::decode(&wire::encode(value)).ok().filter(|copy| copy == value).expect("the wire changes nothing")
    }
    match cargo {
        Cargo::Message(message) => Some(Cargo::Message(copy(message))),
        Cargo::Report(report) => Some(Cargo::Report(Box::new(copy(&**report)))),
        Cargo::Tallies(tallies) => Some(Cargo::Tallies(copy(tallies))),
        Cargo::LoadReport(effort) => Some(Cargo::LoadReport(copy(effort))),
        Cargo::StoreReach(hearing) => Some(Cargo::StoreReach(copy(hearing))),
        Cargo::Order(order) => Some(Cargo::Order(copy(order))),
        _ => None,
    }
}
