//! A task's lookups, its schema registry and its models, as the runtime sees them.

use super::Task;
use crate::format::Schemas;
use crate::models::in_use::{InUse, Using};
use crate::step::fault::blame;
use std::sync::Arc;
use tarn_plan::models::{Digest, Model};
use tarn_plan::program::{Asking, Failure};
use tarn_protocol::Tick;

impl Task {
    /// Takes the models' part off the front of a step's answers. Stages see those versions for as long as the result is kept.
    pub(super) fn use_models(&mut self, answers: &mut &[u8]) -> Result<Option<Using>, Failure> {
        let Some(models) = &mut self.models else { return Ok(None) };
        let (using, has_switched) = blame(self.members[0].label.stage(), || models.begin_step(answers))?;
        if has_switched {
            self.checks.forget_trials();
        }
        Ok(Some(using))
    }

    fn with_models(&mut self, answers: Vec<u8>) -> Vec<u8> {
        match &mut self.models {
            Some(models) => models.choose(answers),
            None => answers,
        }
    }
}

impl Asking for Task {
    fn go_live(&mut self) {
        self.lookups().for_each(|mut lookup| lookup.go_live());
        self.schemas.iter_mut().for_each(Schemas::go_live);
        self.models.iter_mut().for_each(InUse::log_again);
    }

    fn expect_failures(&mut self, may_repeat_calls: bool) {
        self.lookups().for_each(|mut lookup| lookup.expect_failures(may_repeat_calls));
    }

    fn hold_calls(&mut self, tick: Tick) -> bool {
        self.lookups().fold(false, |has_any, mut lookup| lookup.hold_calls(tick) | has_any)
    }

    fn release_calls(&mut self, settled: Tick) {
        self.lookups().for_each(|mut lookup| lookup.release_calls(settled));
    }

    fn has_room(&self) -> bool {
        self.lookups().all(|lookup| lookup.has_room())
    }

    fn has_queued_calls(&self) -> bool {
        self.lookups().any(|lookup| lookup.has_queued_calls())
    }

    fn awaits_answers(&self) -> bool {
        self.lookups().any(|lookup| lookup.awaits_answers())
    }

    fn earliest_call_us(&self) -> Option<u64> {
        self.lookups().filter_map(|lookup| lookup.earliest_call_us()).min()
    }

    fn has_answers(&self) -> bool {
        self.lookups().any(|lookup| lookup.has_answers())
    }

    fn take_answers(&mut self) -> Vec<u8> {
        let mut answers = Vec::new();
        if self.has_answers() || self.schemas.as_ref().is_some_and(Schemas::has_answers) {
            self.schemas.iter_mut().for_each(|schemas| schemas.take_answers(&mut answers));
            self.lookups().for_each(|mut lookup| lookup.take_answers(&mut answers));
        }
        self.with_models(answers)
    }

    fn take_schemas(&mut self) -> Vec<u8> {
        let mut answers = Vec::new();
        self.schemas.iter_mut().filter(|it| it.has_answers()).for_each(|schemas| schemas.take_answers(&mut answers));
        self.with_models(answers)
    }

    fn missing_model(&mut self, answers: &[u8]) -> Option<(Arc<Model>, Digest)> {
        self.models.as_mut()?.missing(answers)
    }

    fn has_timer_before_lookup(&self, clock_us: u64) -> bool {
        let last_lookup = self.lookups.last().map_or(0, |(member, _)| *member);
        self.operators().take(last_lookup).filter_map(|it| it.next_timer_us()).any(|due_us| due_us <= clock_us)
    }

    fn can_step(&self) -> bool {
        self.schemas.as_ref().is_none_or(Schemas::can_step)
    }

    fn refusal(&self) -> Option<String> {
        self.schemas.as_ref()?.refusal()
    }

    fn screens_messages(&self) -> bool {
        self.schemas.as_ref().is_some_and(Schemas::screens_messages)
    }

    fn can_decode(&mut self, message: tarn_connectors::Message<'_>) -> bool {
        self.schemas.as_mut().is_none_or(|schemas| schemas.can_decode(message))
    }
}
