//! Operators that call one another for each record, so that a chain of stages is one loop with no buffer inside.
//!
//! A [`Receiver`] takes its records one at a time. If it is the only reader of its pipe, the pipe is *fused*: whatever is
//! [emitted](crate::step::pipe::Pipe::emit) there goes straight to the receiver. Otherwise the records gather in a batch, which
//! the receiver is fed when its turn to run comes. It sees the same records in the same order either way.
//!
//! A record that has been emitted cannot be taken back. So an operator emits only once the job's code has had its last
//! chance to fail on the record at hand.

use crate::encoding::Data;
use crate::operators::timers::STEP_TIMERS_MAX;
use crate::step::fault::{Fault, Result, catch};
use crate::step::pipe::{Reader, Tag};
use crate::step::{KeyId, Step};
use std::cell::{Cell, RefCell};
use std::rc::Rc;

/// A record that stays where its sender made it, until the job's code takes it.
///
/// Passed by value, a large record would be copied several times on its way from one stage to the next.
pub(crate) struct Held<T>(pub Option<T>);

impl<T> Held<T> {
    #[inline(always)]
    pub fn new(record: T) -> Held<T> {
        Held(Some(record))
    }

    #[inline(always)]
    pub fn get(&self) -> &T {
        self.0.as_ref().expect("a receiver is given a record")
    }

    #[inline(always)]
    pub fn take(&mut self) -> T {
        self.0.take().expect("a receiver takes its record once")
    }
}

/// An operator that takes one record at a time, after its [`begin`](crate::operators::Operator::begin) and before its
/// [`run`](crate::operators::Operator::run).
pub(crate) trait Receiver<T> {
    /// Whether it only lends its records to the job's code. Then it makes its own dead letters, and needs no copy for that.
    const LENDS_RECORDS: bool = false;

    fn receive(&mut self, step: &mut Step<'_>, tag: Tag, record: &mut Held<T>) -> Result<()>;

    /// Called before the first record, and before any later one if the step has mentioned more keys since.
    fn find_rows(&mut self, _step: &mut Step<'_>) -> Result<()> {
        Ok(())
    }

    /// Whether it must be fed from a batch. Only there do no two records share a rank.
    fn needs_batch(&self) -> bool {
        self.follows_times()
    }

    /// Whether it fires event-time timers between sorted records. When one may fire depends on the records yet to come.
    fn follows_times(&self) -> bool {
        false
    }

    /// If it does: no record from the next on, which has `key`, is earlier than `time_us`. Gives how many it has fired of
    /// the `most` timers that the step has room for.
    fn reach(&mut self, _step: &mut Step<'_>, _key: KeyId, _time_us: u64, _most: usize) -> Result<usize> {
        Ok(0)
    }
}

/// The way to a receiver of any type. Both methods leave the step at the last station that the record has reached, which
/// after a fault is the one to blame.
pub(crate) trait Link<T> {
    /// Has the receiver take a record.
    fn deliver(&self, step: &mut Step<'_>, tag: Tag, record: &mut Held<T>) -> Result<()>;

    /// The same in a job with dead letters.
    fn attempt(&self, step: &mut Step<'_>, tag: Tag, record: &mut Held<T>, remake: Remake<'_, T>) -> Result<()>;
}

/// Makes a record once more from the bytes that it came in, if a dead letter needs it.
pub(crate) type Remake<'a, T> = Option<&'a dyn Fn() -> Option<T>>;

impl<T> dyn Link<T> {
    #[inline(always)]
    pub fn pass(&self, step: &mut Step<'_>, tag: Tag, record: &mut Held<T>, remake: Remake<'_, T>) -> Result<()> {
        if step.dead_letters.is_none() {
            self.deliver(step, tag, record)
        } else {
            self.attempt(step, tag, record, remake)
        }
    }
}

struct LinkTo<R> {
    receiver: Rc<RefCell<R>>,
    /// The receiver's place among the step's stations.
    station: Cell<usize>,
    /// How many keys the step had mentioned when the receiver last found its rows.
    known_keys: Cell<usize>,
}

impl<R> LinkTo<R> {
    #[inline(always)]
    fn begin_turn<T>(&self, step: &mut Step<'_>) -> Result<()>
    where
        R: Receiver<T>,
    {
        step.enter(&step.stations[self.station.get()]);
        step.keep_alive();
        if self.known_keys.replace(step.keys.count()) == step.keys.count() {
            return Ok(());
        }
        find_rows(&*self.receiver, step)
    }
}

#[cold]
#[inline(never)]
fn find_rows<T>(receiver: &RefCell<impl Receiver<T>>, step: &mut Step<'_>) -> Result<()> {
    catch(|| receiver.borrow_mut().find_rows(step)).map_err(Fault::blame_job)
}

impl<T: Data, R: Receiver<T>> Link<T> for LinkTo<R> {
    #[inline(never)]
    fn deliver(&self, step: &mut Step<'_>, tag: Tag, record: &mut Held<T>) -> Result<()> {
        self.begin_turn(step)?;
        self.receiver.borrow_mut().receive(step, tag, record)
    }

    fn attempt(&self, step: &mut Step<'_>, tag: Tag, record: &mut Held<T>, remake: Remake<'_, T>) -> Result<()> {
        if R::LENDS_RECORDS {
            return self.deliver(step, tag, record);
        }
        self.begin_turn(step)?;
        attempt(self, step, tag, record, remake)
    }
}

/// Delivers a record, which becomes a dead letter if the receiver's code fails on it.
#[inline(never)]
fn attempt<T: Data>(
    link: &dyn Link<T>,
    step: &mut Step<'_>,
    tag: Tag,
    record: &mut Held<T>,
    remake: Remake<'_, T>,
) -> Result<()> {
    step.rows.start_undo();
    let mut copy = None;
    let outcome = catch(|| {
        if remake.is_none() {
            copy = Some(record.get().clone());
        }
        link.deliver(step, tag, record)
    });
    let Err(fault) = outcome else { return Ok(()) };
    match copy.or_else(|| catch(|| Ok(remake.and_then(|remake| remake()))).ok()?) {
        Some(record) => step.set_record_aside(fault, tag.key, &record),
        None => Err(fault.blame_job()),
    }
}

/// A receiver's input, of any type.
pub(crate) trait Inflow {
    /// Says where the receiver's station is, once the task has all its operators. Fuses the pipe if it `may`, and can.
    fn connect(&self, station: usize, may_fuse: bool);

    /// Gives the receiver the records that have gathered in the pipe. Those are the last of the round.
    fn drain(&mut self, step: &mut Step<'_>) -> Result<()>;
}

pub(crate) fn inflow<T: Data>(input: Reader<T>, receiver: Rc<RefCell<impl Receiver<T> + 'static>>) -> Box<dyn Inflow> {
    Box::new((input, Rc::new(LinkTo { receiver, station: Cell::new(0), known_keys: Cell::new(0) })))
}

impl<T: Data, R: Receiver<T> + 'static> Inflow for (Reader<T>, Rc<LinkTo<R>>) {
    fn connect(&self, station: usize, may_fuse: bool) {
        let (input, link) = self;
        link.station.set(station);
        if may_fuse && !link.receiver.borrow().needs_batch() {
            input.fuse(link.clone());
        }
    }

    fn drain(&mut self, step: &mut Step<'_>) -> Result<()> {
        let (records, link, own) = (self.0.read(), &*self.1, step.station);
        let times_us = match link.receiver.borrow().follows_times() {
            true => step.keys.earliest_times(records.as_slice().iter().map(|(tag, _)| tag.key)),
            false => Vec::new(),
        };
        let (mut times_us, mut timers_left) = (times_us.into_iter(), STEP_TIMERS_MAX + records.len());
        let outcome = catch(|| {
            for (tag, record) in records {
                if let Some(time_us) = times_us.next() {
                    timers_left -= link.receiver.borrow_mut().reach(step, tag.key, time_us, timers_left)?;
                }
                <dyn Link<T>>::pass(link, step, tag, &mut Held::new(record), None)?;
                step.enter(own);
            }
            Ok(())
        });
        link.known_keys.set(0);
        outcome.map_err(|fault| step.stop_at(fault))
    }
}
