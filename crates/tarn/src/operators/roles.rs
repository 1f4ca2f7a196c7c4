//! The roles that only some operators have, and how a task comes to know which has which.

use super::Operator;
use crate::backfill::boundary::Boundary;
use crate::encoding::Data;
use crate::step::Step;
use crate::step::fault::Result;
use crate::step::fusion::{Inflow, Receiver, inflow};
use crate::step::pipe::Reader;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use tarn_connectors::Message;
use tarn_plan::program::{Ahead, Limit, Pace, Unread};
use tarn_protocol::{Backlog, Tick, Watermark, Watermarks};

/// An operator, which each of its roles refers to.
pub(crate) type Shared<O> = Rc<RefCell<O>>;

/// One operator, in each role that it has.
pub(crate) struct Roles {
    pub operator: Shared<dyn Operator>,
    /// If it is a [`Receiver`].
    pub inflow: Option<Box<dyn Inflow>>,
    pub reading: Option<Shared<dyn Reading>>,
    pub asking: Option<Shared<dyn Calling>>,
}

impl<O: Operator + 'static> From<O> for Roles {
    fn from(operator: O) -> Roles {
        Roles::plain(Rc::new(RefCell::new(operator)))
    }
}

impl Roles {
    pub fn plain(operator: Shared<dyn Operator>) -> Roles {
        Roles { operator, inflow: None, reading: None, asking: None }
    }

    pub fn receiver<T: Data>(input: Reader<T>, operator: impl Operator + Receiver<T> + 'static) -> Roles {
        let shared = Rc::new(RefCell::new(operator));
        Roles { inflow: Some(inflow(input, shared.clone())), ..Roles::plain(shared) }
    }

    pub fn source(operator: impl Operator + Reading + 'static) -> Roles {
        let shared = Rc::new(RefCell::new(operator));
        Roles { reading: Some(shared.clone()), ..Roles::plain(shared) }
    }

    pub fn lookup<T: Data>(input: Reader<T>, operator: impl Operator + Receiver<T> + Calling + 'static) -> Roles {
        let shared = Rc::new(RefCell::new(operator));
        Roles { inflow: Some(inflow(input, shared.clone())), asking: Some(shared.clone()), ..Roles::plain(shared) }
    }
}

/// A source's view of its partitions.
pub(crate) trait Reading {
    /// Each partition's watermark, if the source is timed.
    fn partition_watermarks(&self) -> BTreeMap<u32, Watermark>;

    fn dormant_partitions(&self) -> BTreeSet<u32>;

    /// The time up to which its next step may read, if a merge limits that.
    fn horizon_us(&mut self, all: &Watermarks, unread: &[Unread], is_stopping: bool) -> Option<u64>;

    /// Where that time is in each partition. It runs the job's own code.
    fn limits(
        &mut self,
        horizon_us: u64,
        unread: (&[Unread], &mut dyn Ahead),
        can_decode: &mut dyn FnMut(Message<'_>) -> bool,
        clock_us: u64,
    ) -> BTreeMap<u32, Limit>;

    /// Whether it has read up to a horizon, in a merge that it has not left.
    fn is_merging(&self) -> bool;

    fn pace(&mut self, all: &Watermarks) -> Pace;

    fn backlog(&mut self, unread: &[Unread], clock_us: u64) -> Backlog;

    /// At the end of a backfill.
    fn set_boundary(&mut self, boundary: Boundary);
}

/// A lookup's dealings with its service.
pub(crate) trait Calling {
    fn go_live(&mut self);

    fn expect_failures(&mut self, may_repeat_calls: bool);

    fn hold_calls(&mut self, tick: Tick) -> bool;

    fn release_calls(&mut self, settled: Tick);

    fn has_room(&self) -> bool;

    fn has_queued_calls(&self) -> bool;

    fn awaits_answers(&self) -> bool;

    fn earliest_call_us(&self) -> Option<u64>;

    /// The moment of the first record of a backlog that waits in it.
    fn backlog_us(&self) -> Option<u64>;

    fn has_answers(&self) -> bool;

    /// Appends exactly what [`read_answers`](Self::read_answers) will take in the next step.
    fn take_answers(&mut self, answers: &mut Vec<u8>);

    /// Takes its own answers off the front of the step's, before any operator has begun.
    fn read_answers(&mut self, step: &mut Step<'_>) -> Result<()>;
}
