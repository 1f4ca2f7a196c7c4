//! Runs a task's operators through one step.
//!
//! Most tasks run each operator once. But an event-time timer after a sort fires between the sorted records, and may set
//! any number of others that are due before the next record. So the operators from such a sort to the last such stage run
//! in *rounds*. In each round the sort releases one instant, and only once its *followers* have fired the timers that are
//! due before that. A stage with timers is such a *gate* too, if it has followers. So a step can end between any two timers,
//! and no stage ever holds records. The operators after the last follower run once, on all that the rounds gave.

use super::Member;
use crate::dead_letter::gaps::Notifier;
use crate::operators::Order;
use crate::operators::timers::STEP_TIMERS_MAX;
use crate::plan::graph::Wiring;
use crate::step::Step;
use crate::step::fault::Result;
use crate::step::pipe::{AnyPipe, Rank};
use crate::step::station::Station;
use std::ops::Range;
use std::rc::Rc;
use tarn_protocol::Watermark;

/// How many timers a step's rounds may fire together. Each sorted record has one, and may cause several more.
const ROUNDS_TIMERS_MAX: usize = 4 * STEP_TIMERS_MAX;

/// How the operators of a task are joined up. It has a place and a station for each [`Member`], in the same order.
#[derive(Default)]
pub(super) struct Circuit {
    places: Vec<Place>,
    pub stations: Vec<Station>,
    /// The members that run in rounds.
    repeated: Range<usize>,
}

struct Place {
    order: Order,
    inputs: Pipes,
    outputs: Pipes,
    followers: Vec<usize>,
}

type Pipes = Vec<Rc<dyn AnyPipe>>;

impl Circuit {
    /// Adds the member that `wiring` has just made.
    pub fn add(&mut self, member: &Member, wiring: &mut Wiring<'_>) {
        let notifier = Notifier::new(wiring.graph, &std::mem::take(&mut wiring.destinations));
        self.stations.push(Station::new(self.places.len(), member.label.stage(), notifier));
        self.places.push(Place {
            order: member.operator.borrow().order(),
            inputs: std::mem::take(&mut wiring.read),
            outputs: std::mem::take(&mut wiring.written),
            followers: Vec::new(),
        });
        let last = self.places.len() - 1;
        for gate in 0..last {
            if self.is_follower(last, gate) {
                self.places[gate].followers.push(last);
                self.repeated = if self.repeated.is_empty() { gate } else { gate.min(self.repeated.start) }..last + 1;
            }
        }
    }

    /// Called once it has all its members. None is fused if some run in rounds, since the others must not see those.
    ///
    /// Nor is the output of a stage with event-time timers. Only a batch ranks what those give behind the step's records.
    pub fn connect(&self, members: &mut [Member]) {
        for (station, (member, place)) in members.iter_mut().zip(&self.places).enumerate() {
            let follows_timers = self.places.iter().any(|it| it.order == Order::Fires && place.reads(&it.outputs));
            let may_fuse = self.repeated.is_empty() && !follows_timers;
            member.inflow.iter_mut().for_each(|inflow| inflow.connect(station, may_fuse));
        }
    }

    /// If the first member is an entry whose inlets all lead straight into one pipe, by the merges that follow it: fuses those.
    /// The entry must then emit its records in the order of their ranks, which is all that the merges would restore.
    pub fn fuse_merges(&self, members: &[Member]) -> bool {
        let mut unmerged = self.places[0].outputs.clone();
        let merges = 1..unmerged.len();
        for index in merges.clone() {
            let is_merge = members.get(index).is_some_and(|member| member.operator.borrow().as_merge().is_some());
            let Some(place) = self.places.get(index).filter(|_| is_merge) else { return false };
            unmerged.retain(|pipe| pipe.reader_count() > 1 || !place.inputs.iter().any(|it| Rc::ptr_eq(it, pipe)));
            unmerged.extend_from_slice(&place.outputs);
        }
        let may_fuse = unmerged.len() == 1 && self.repeated.is_empty();
        for index in merges.filter(|_| may_fuse) {
            members[index].operator.borrow().as_merge().into_iter().for_each(|merge| merge.fuse(index));
        }
        may_fuse
    }

    /// Whether the member at `index` fires timers between the records that `gate` gives it in order.
    fn is_follower(&self, index: usize, gate: usize) -> bool {
        let (follower, gate_place) = (&self.places[index], &self.places[gate]);
        if follower.order != Order::Fires || !matches!(gate_place.order, Order::Sorts | Order::Fires) {
            return false;
        }
        // A lookup on another branch would hold its timers back, and so the gate, for as long as the service takes.
        let (mut ordered, mut waiting) = (gate_place.outputs.clone(), Pipes::new());
        for place in self.places[..index].iter().filter(|place| !std::ptr::eq(*place, gate_place)) {
            if place.order == Order::Waits || place.reads(&waiting) {
                waiting.extend_from_slice(&place.outputs);
            } else if matches!(place.order, Order::Keeps | Order::Fires) && place.reads(&ordered) {
                ordered.extend_from_slice(&place.outputs);
            }
        }
        follower.reads(&ordered)
    }

    /// After a fault, the step is at the station that is to blame.
    pub fn run<'a>(&'a self, members: &mut [Member], step: &mut Step<'a>) -> Result<()> {
        let Range { start, end } = self.repeated;
        self.run_round(0..start, members, step)?;
        if start < end {
            self.run_rounds(members, step)?;
        }
        self.run_round(end..members.len(), members, step)?;
        step.write_unranked()
    }

    fn run_rounds<'a>(&'a self, members: &mut [Member], step: &mut Step<'a>) -> Result<()> {
        let later_inputs = || self.places[self.repeated.end..].iter().flat_map(|place| &place.inputs);
        let timers_before = std::mem::take(&mut step.output.timers);
        self.run_round(self.repeated.clone(), members, step)?;
        later_inputs().for_each(|pipe| pipe.gather(0));

        // Only the first round has the step's input.
        let (input, records) = (step.input, step.output.records);
        let most = input.timers_max.map_or(ROUNDS_TIMERS_MAX + 2 * records as usize, |most| most as usize);
        let (mut fired, mut round) = (step.output.timers, 0);
        step.input.is_sampled = false;
        // The first round may have only stored records, but after any other in which nothing fired, nothing will.
        while fired < most && (round == 0 || step.output.timers > 0) {
            step.keys.begin_round();
            (step.output.timers, step.input.timers_max) = (0, Some((most - fired) as u32));
            step.rank_offset = Rank::of_input(records + round).start();
            self.run_round(self.repeated.clone(), members, step)?;
            later_inputs().for_each(|pipe| pipe.gather(step.rank_offset));
            (fired, round) = (fired + step.output.timers, round + 1);
        }
        (step.input, step.rank_offset, step.output.timers) = (input, 0, fired.max(timers_before));
        step.keys.end_rounds();
        later_inputs().for_each(|pipe| pipe.end_rounds());
        Ok(())
    }

    fn run_round<'a>(&'a self, indices: Range<usize>, members: &mut [Member], step: &mut Step<'a>) -> Result<()> {
        for index in indices.clone().rev() {
            step.enter(&self.stations[index]);
            members[index].operator.borrow_mut().begin(step)?;
            step.start_sampling();
        }
        for index in indices {
            let (Place { inputs, outputs, followers, .. }, station) = (&self.places[index], &self.stations[index]);
            let due_us =
                |follower: &usize| members[*follower].operator.borrow().next_event_timer_us().unwrap_or(u64::MAX);
            step.horizon_us = followers.iter().map(due_us).min();
            let watermarks = inputs.iter().map(|pipe| pipe.watermark().get());
            step.watermark = watermarks.reduce(Watermark::lower).unwrap_or(step.input.watermark);
            step.enter(station);
            step.keys.station = index;
            let member = &mut members[index];
            member.inflow.iter_mut().try_for_each(|inflow| inflow.drain(step))?;
            step.rows.end_undo();
            member.operator.borrow_mut().run(step)?;
            step.end_turn();
            station.notifier.note_diverted(step, outputs);
            if member.is_stage() {
                member.witness = witness(member.witness, step, outputs);
            }
            outputs.iter().for_each(|pipe| pipe.close());
            member.watermark = step.watermark;
            outputs.iter().for_each(|pipe| pipe.watermark().set(step.watermark));
        }
        Ok(())
    }
}

impl Place {
    fn reads(&self, pipes: &Pipes) -> bool {
        self.inputs.iter().any(|input| pipes.iter().any(|pipe| Rc::ptr_eq(pipe, input)))
    }
}

/// A hash of a sample of what a stage has emitted in this step or, under scrutiny, of all of it.
fn witness(earlier: u64, step: &Step<'_>, outputs: &Pipes) -> u64 {
    let (start, sample_count) = match step.checks.is_scrutinized {
        true => (earlier.rotate_left(1), usize::MAX),
        false if earlier == 0 => (0, 1),
        false => return earlier,
    };
    outputs.iter().fold(start, |all, pipe| all.rotate_left(1) ^ pipe.witness(sample_count))
}
