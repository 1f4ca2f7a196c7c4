//! One primary's operators, as the runtime sees them.

use crate::fault::{Fault, Result, blame};
use crate::graph::{Label, Wiring};
use crate::operators::shuffle::Entry;
use crate::operators::{ENGINE_SLOT, Operator, Restore};
use crate::pipe::AnyPipe;
use crate::step::{Keys, Step};
use rand_xoshiro::Xoshiro256PlusPlus;
use rand_xoshiro::rand_core::SeedableRng;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::rc::Rc;
use tarn_runtime::program::{Failure, Stages, StepInput, StepOutput};
use tarn_state::State;

pub(crate) struct Task {
    /// Each after those that feed it.
    members: Vec<Member>,
    slots: Slots,
    keys: Keys,
    stage_count: usize,
    /// Keeps the random words of two tasks apart, even if they are given the same seed.
    salt: u64,
    scratch: Vec<u8>,
}

struct Member {
    label: Label,
    operator: Box<dyn Operator>,
    outputs: Vec<Rc<dyn AnyPipe>>,
}

/// What a cut holds beside state. Everything in it goes by a stage's name.
#[derive(Default, Serialize, Deserialize)]
struct Memo {
    slots: Slots,
    parts: BTreeMap<String, bytes::Bytes>,
}

/// The stages that have a slot in this task's rows, in the order of their slots. A slot is never given out twice.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Slots(Vec<String>);

impl Slots {
    pub fn claim(&mut self, stage: &str) -> Result<u8> {
        let index = self.0.iter().position(|owner| owner == stage).unwrap_or_else(|| {
            self.0.push(stage.to_owned());
            self.0.len() - 1
        });
        let slot = u8::try_from(usize::from(ENGINE_SLOT) + 1 + index).ok().filter(|slot| *slot < u8::MAX);
        slot.ok_or_else(|| Fault::new("too many stages have kept state in its task; put a key_by before it"))
    }
}

impl Task {
    pub fn new(mut wiring: Wiring<'_>) -> Task {
        let vertex = &wiring.graph.vertices[wiring.setting.vertex.0];
        let stages = wiring.setting.plan.vertices[wiring.setting.vertex.0].stages.clone();
        let mut members = Vec::new();
        if !vertex.edges_in.is_empty() {
            let operator = Box::new(Entry::new(&mut wiring));
            let label = Label::After(stages.first().cloned().unwrap_or_default());
            members.push(Member { label, operator, outputs: std::mem::take(&mut wiring.written) });
        }
        for node in &vertex.nodes {
            let operator = (node.operator)(&mut wiring);
            members.push(Member { label: node.label.clone(), operator, outputs: std::mem::take(&mut wiring.written) });
        }
        let salt = (wiring.setting.vertex.0 as u64) << 48 | u64::from(wiring.setting.index) << 32;
        let (slots, keys) = Default::default();
        Task { members, slots, keys, stage_count: stages.len(), salt, scratch: Vec::new() }
    }

    fn operators(&self) -> impl Iterator<Item = &dyn Operator> {
        self.members.iter().map(|member| &*member.operator)
    }

    /// The stage to blame for what concerns the whole task.
    fn first_stage(&self) -> &str {
        self.members[0].label.stage()
    }
}

impl Member {
    /// The stages of a task, leaving out its plumbing.
    fn stages(members: &mut [Member]) -> impl Iterator<Item = (&str, &mut Box<dyn Operator>)> {
        members.iter_mut().filter_map(|member| match &member.label {
            Label::Stage(name) => Some((name.as_str(), &mut member.operator)),
            Label::After(_) => None,
        })
    }
}

impl Stages for Task {
    fn restore(&mut self, memo: &[u8], state: &mut State) -> Result<(), Failure> {
        let Memo { mut slots, mut parts } = match memo {
            [] => Memo::default(),
            _ => blame(self.first_stage(), || Ok(postcard::from_bytes(memo)?))?,
        };
        for (stage, operator) in Member::stages(&mut self.members) {
            let memo = parts.remove(stage).unwrap_or_default();
            blame(stage, || operator.restore(Restore { stage, memo: &memo, slots: &mut slots, state }))?;
        }
        self.slots = slots;
        let Some((stage, _)) = parts.pop_first() else { return Ok(()) };
        let reason = "it has timers or lookups outstanding, but is no longer in the job; put it back".to_owned();
        Err(Failure::Stage { stage, reason })
    }

    fn go_live(&mut self) {
        self.members.iter_mut().for_each(|member| member.operator.go_live());
    }

    fn has_room(&self) -> bool {
        self.operators().all(Operator::has_room)
    }

    fn next_timer_us(&self) -> Option<u64> {
        self.operators().filter_map(Operator::next_timer_us).min()
    }

    fn has_answers(&self) -> bool {
        self.operators().any(Operator::has_answers)
    }

    fn take_answers(&mut self) -> Vec<u8> {
        let mut answers = Vec::new();
        if self.has_answers() {
            self.members.iter_mut().for_each(|member| member.operator.take_answers(&mut answers));
        }
        answers
    }

    fn run(&mut self, input: StepInput<'_>, state: &mut State, output: &mut StepOutput) -> Result<(), Failure> {
        self.keys.clear();
        output.witnesses.clear();
        let random = Xoshiro256PlusPlus::seed_from_u64(input.seed ^ self.salt);
        let mut step = Step { input, output, state, keys: &mut self.keys, random };
        for Member { label, operator, outputs } in &mut self.members {
            blame(label.stage(), || {
                operator.run(&mut step)?;
                if let Label::Stage(_) = label {
                    let hashes = outputs.iter().map(|pipe| pipe.witness(&mut self.scratch));
                    step.output.witnesses.push(hashes.fold(0, |all, one| all.rotate_left(1) ^ one as u8));
                }
                Ok(())
            })?;
        }
        output.witnesses.resize(self.stage_count, 0);
        Ok(())
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>, Failure> {
        let mut memo = Memo { slots: self.slots.clone(), parts: BTreeMap::new() };
        for (stage, operator) in Member::stages(&mut self.members) {
            let part = blame(stage, || operator.cut(state))?;
            if !part.is_empty() {
                memo.parts.insert(stage.to_owned(), part.into());
            }
        }
        blame(self.first_stage(), || Ok(postcard::to_stdvec(&memo)?))
    }
}
