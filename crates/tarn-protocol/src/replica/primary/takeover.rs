//! Rules 7 and 8: a promoted standby gathers the log from everyone who may hold some of it, replays it, and then
//! checks that no consumer has seen more than that log explains.
//!
//! Asking also fences. A message is opened only by a worker that has read its epoch's assignment, and from then on that
//! worker refuses the old incarnation.

use super::{Phase, Primary, standbys};
use crate::log::{Fragments, Log};
use crate::message::{Body, ToStandby};
use crate::replica::Cx;
use crate::{Safeguard, TaskId, Tick, Time, TraceEvent, WorkerId};

pub(super) struct Gathering {
    steps: Fragments,
    /// Each consumer's answer. It stays good if the consumer is replaced, whose log cannot need more than it had.
    needs: Vec<Option<u64>>,
    fellows_answered: Vec<WorkerId>,
    asked_at: Option<Time>,
}

impl Gathering {
    pub fn new(steps: Fragments, consumers: usize) -> Gathering {
        let needs = vec![None; consumers];
        Gathering { steps, needs, fellows_answered: Vec::new(), asked_at: None }
    }

    fn merge(&mut self, cx: &mut Cx, task: TaskId, steps: Fragments, if_longer: TraceEvent) {
        if steps.end() > self.steps.end() {
            cx.driver.mark(task, if_longer);
        }
        self.steps.merge(steps);
    }
}

impl Primary {
    /// Asks at each new assignment, since a consumer or a relay may have been `replaced` before the answer came.
    pub(super) fn ask_anew(&mut self, cx: &mut Cx, replaced: &[usize]) {
        let Phase::Gathering(gathering) = &mut self.phase else { return };
        if gathering.asked_at.replace(cx.now).is_some() && replaced.iter().any(|at| gathering.needs[*at].is_none()) {
            cx.driver.mark(self.role.task, TraceEvent::AskedAgain);
        }
        self.ask_the_silent(cx);
    }

    pub(super) fn ask_again_if_overdue(&mut self, cx: &mut Cx) {
        let Phase::Gathering(gathering) = &mut self.phase else { return };
        if gathering.asked_at.is_some_and(|at| cx.now >= at + cx.config().probe_after()) {
            gathering.asked_at = Some(cx.now);
            let (consumers, fellows) = self.ask_the_silent(cx);
            consumers.into_iter().for_each(|consumer| cx.doubt(consumer));
            fellows.into_iter().for_each(|fellow| cx.doubt_copy(fellow));
        }
    }

    fn ask_the_silent(&self, cx: &mut Cx) -> (Vec<TaskId>, Vec<WorkerId>) {
        let (task, (consumers, fellows)) = (self.role.task, self.silent());
        consumers.iter().for_each(|consumer| cx.tell(task, *consumer, Body::Ask));
        self.ask_fellows(cx, &fellows);
        (consumers, fellows)
    }

    fn ask_fellows(&self, cx: &mut Cx, fellows: &[WorkerId]) {
        let Phase::Gathering(gathering) = &self.phase else { return };
        for fellow in fellows {
            standbys::tell(cx, self.role.task, *fellow, ToStandby::Ask(gathering.steps.inventory()));
        }
    }

    /// The consumers, and the fellow standbys still listed, that have yet to answer.
    fn silent(&self) -> (Vec<TaskId>, Vec<WorkerId>) {
        let Phase::Gathering(gathering) = &self.phase else { return Default::default() };
        let channels = (0..self.outputs.len()).filter(|channel| gathering.needs[*channel].is_none());
        let fellows = self.standbys.steps_acked().map(|(_, worker)| worker);
        let fellows = fellows.filter(|worker| !gathering.fellows_answered.contains(worker));
        (channels.map(|channel| self.outputs.consumer(channel)).collect(), fellows.collect())
    }

    /// A consumer that is itself recovering answers only once it knows how much its own log consumes.
    pub(super) fn on_ask(&mut self, cx: &mut Cx, producer: TaskId) {
        self.inputs.on_ask(producer);
        match self.phase {
            Phase::Gathering(_) => cx.driver.mark(self.role.task, TraceEvent::AnswerHeldBack),
            _ => self.inputs.answer_all_who_asked(cx),
        }
    }

    pub(super) fn on_consumer_answer(&mut self, cx: &mut Cx, consumer: TaskId, carried: Fragments, needs: u64) {
        if let (Phase::Gathering(gathering), Some(channel)) = (&mut self.phase, self.outputs.channel_to(consumer)) {
            gathering.needs[channel] = gathering.needs[channel].max(Some(needs));
            gathering.merge(cx, self.role.task, carried, TraceEvent::ExtendedByCarried);
        }
    }

    pub(super) fn on_fellow_answer(&mut self, cx: &mut Cx, fellow: WorkerId, steps: Fragments, is_all: bool) {
        let Phase::Gathering(gathering) = &mut self.phase else { return };
        gathering.fellows_answered.extend(is_all.then_some(fellow));
        let before = gathering.steps.inventory();
        gathering.merge(cx, self.role.task, steps, TraceEvent::ExtendedByFellow);
        // Questions are repeated, and they would multiply if an answer that brought no news led to another.
        if !is_all && gathering.steps.inventory() != before {
            self.ask_fellows(cx, &self.silent().1);
        }
    }

    pub(super) fn finish_gathering(&mut self, cx: &mut Cx) {
        let all_answered = self.silent() == Default::default();
        if all_answered && let Phase::Gathering(gathering) = &mut self.phase {
            let (steps, needs) = (std::mem::take(&mut gathering.steps), gathering.needs.drain(..).flatten().collect());
            self.settle(cx, steps, needs);
        }
    }

    /// Takes the longest log that `steps` make, seals it, and starts to replay it.
    pub(super) fn settle(&mut self, cx: &mut Cx, steps: Fragments, needs: Vec<u64>) {
        let (log, met_zombie) = steps.settle(self.offset, self.by, Tick::MAX);
        if met_zombie {
            cx.driver.mark(self.role.task, TraceEvent::StoppedAtZombieStep);
        }
        self.inherit_steps(cx, &log);
        self.seal(cx);
        self.begin_replay(cx, log.end(), needs);
    }

    pub(super) fn inherit_steps(&mut self, cx: &mut Cx, steps: &Log) {
        if steps.range(0, steps.end()).any(|step| step.is_seal()) {
            cx.driver.mark(self.role.task, TraceEvent::InheritedSeal);
        }
        for step in steps.range(0, steps.end()) {
            self.inputs.count_inherited(step);
            self.log.push(step.clone());
        }
    }

    pub(super) fn begin_replay(&mut self, cx: &mut Cx, inherited_end: u64, needs: Vec<u64>) {
        // The seal is the last.
        let steps = self.offset..inherited_end + 1;
        self.phase = Phase::Replaying { needs, steps, stepped_at: cx.now, previewed: (0, 0) };
        cx.driver.mark(self.role.task, TraceEvent::Settled);
        self.inputs.answer_all_who_asked(cx);
    }

    /// Rule 8: the takeover stands if the log has reproduced all that the consumers need, however many hosts failed.
    pub(super) fn finish_replay(&mut self, cx: &mut Cx) {
        let Phase::Replaying { needs, .. } = &self.phase else { return };
        let stands = self.outputs.logs().zip(needs).all(|((log, _), needs)| log.end() >= *needs)
            && self.outputs.has_made_all_received();
        if !stands && cx.config().keeps(Safeguard::OrphanCheck) {
            self.phase = Phase::LostDecisions;
            return cx.driver.mark(self.role.task, TraceEvent::CheckFailed);
        }
        if let Some(consumer) =
            self.promises.as_ref().and_then(|promises| self.outputs.relying_beyond(promises.promised))
        {
            self.phase = Phase::LostLedger(consumer);
            return;
        }
        self.phase = Phase::Live;
        self.inputs.replaying_at = None;
        self.inputs.arrivals.go_live();
        self.sink.iter_mut().for_each(|sink| sink.go_live());
        cx.driver.go_live(self.role, &cx.shared.record);
        self.promises.iter_mut().for_each(|promises| promises.go_live(self.offset, cx.driver.watermark(self.role)));
        self.hold_calls(cx);
        cx.driver.mark(self.role.task, TraceEvent::WentLive);
    }
}
