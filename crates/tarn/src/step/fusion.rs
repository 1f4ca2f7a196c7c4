//! Operators that call one another for each record, so that a chain of stages is one loop with no buffer inside.
//!
//! A [`Receiver`] takes its records one at a time. If it is the only reader of its pipe, the pipe is *fused*: whatever is
//! [emitted](crate::step::pipe::Pipe::emit) there goes straight to the receiver. Otherwise the records gather in a batch, which
//! the receiver is fed when its turn to run comes. It sees the same records in the same order either way.
//!
//! A record that has been emitted cannot be taken back. So an operator emits only once the job's code has had its last
//! chance to fail on the record at hand.
//!
//! A receiver's code is compiled once, and knows nothing of dead letters, witnesses or the finding of rows. A [`Hop`] does those
//! around it, for as long as any is needed. In most steps that is for the first record alone.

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

    /// Once it has been taken: where to put what comes of it. That is this place again if the type is the same, so that
    /// only the fields that change are written.
    #[inline(always)]
    pub fn place_for<'a, U: 'static>(&'a mut self, otherwise: &'a mut Held<U>) -> &'a mut Held<U>
    where
        T: 'static,
    {
        castaway::cast!(self, &mut Held<U>).unwrap_or(otherwise)
    }
}

/// An operator that takes one record at a time, after its [`begin`](crate::operators::Operator::begin) and before its
/// [`run`](crate::operators::Operator::run).
pub(crate) trait Receiver<T> {
    /// Whether it only lends its records to the job's code. Then it makes its own dead letters, and needs no copy for that.
    const LENDS_RECORDS: bool = false;

    fn receive(&mut self, step: &mut Step<'_>, tag: &Tag, record: &mut Held<T>) -> Result<()>;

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

/// A receiver of any type, with its station. Both methods leave the step at the last station that the record has reached,
/// which after a fault is the one to blame.
trait Link<T> {
    fn deliver(&self, step: &mut Step<'_>, tag: &Tag, record: &mut Held<T>) -> Result<()>;

    fn find_rows(&self, step: &mut Step<'_>) -> Result<()>;
}

struct LinkTo<R> {
    receiver: Rc<RefCell<R>>,
    /// The receiver's place among the step's stations.
    station: usize,
}

impl<T, R: Receiver<T>> Link<T> for LinkTo<R> {
    fn deliver(&self, step: &mut Step<'_>, tag: &Tag, record: &mut Held<T>) -> Result<()> {
        step.enter(&step.stations[self.station]);
        step.keep_alive();
        self.receiver.borrow_mut().receive(step, tag, record)
    }

    #[cold]
    fn find_rows(&self, step: &mut Step<'_>) -> Result<()> {
        step.enter(&step.stations[self.station]);
        catch(|| self.receiver.borrow_mut().find_rows(step)).map_err(Fault::blame_job)
    }
}

/// Makes a record once more from the bytes that it came in, if a dead letter needs it.
pub(crate) type Remake<'a, T> = Option<&'a dyn Fn() -> Option<T>>;

/// The way to a receiver.
pub(crate) struct Hop<T> {
    link: Box<dyn Link<T>>,
    station: usize,
    lends_records: bool,
    /// How many keys the round had mentioned when the receiver last found its rows. A record has one, so 0 means never.
    known_keys: Cell<usize>,
    /// The same if the round's records need nothing done around them, and otherwise 0.
    routine_keys: Cell<usize>,
}

impl<T> Hop<T> {
    pub fn to<R: Receiver<T> + 'static>(receiver: Rc<RefCell<R>>, station: usize) -> Hop<T> {
        let (link, (known_keys, routine_keys)) = (Box::new(LinkTo { receiver, station }), Default::default());
        Hop { link, station, lends_records: R::LENDS_RECORDS, known_keys, routine_keys }
    }

    /// Whether the next record may be [delivered](Self::deliver) as it is.
    #[inline(always)]
    pub fn is_routine(&self, step: &Step<'_>) -> bool {
        self.routine_keys.get() == step.keys.count()
    }

    #[inline(always)]
    pub fn deliver(&self, step: &mut Step<'_>, tag: &Tag, record: &mut Held<T>) -> Result<()> {
        self.link.deliver(step, tag, record)
    }

    pub fn end_round(&self) {
        self.known_keys.set(0);
        self.routine_keys.set(0);
    }
}

impl<T: Data> Hop<T> {
    /// Delivers any record. It becomes a dead letter if the job has those, and the receiver's code fails on it.
    #[inline(never)]
    pub fn pass(&self, step: &mut Step<'_>, tag: &Tag, record: &mut Held<T>, remake: Remake<'_, T>) -> Result<()> {
        let is_guarded = step.dead_letters.is_some() && !self.lends_records;
        if self.known_keys.replace(step.keys.count()) != step.keys.count() {
            self.routine_keys.set(if is_guarded || step.checks.is_scrutinized { 0 } else { step.keys.count() });
            self.link.find_rows(step)?;
        }
        if !is_guarded {
            return self.deliver(step, tag, record);
        }
        // What the sender has noted stands, whatever becomes of the record here.
        step.enter(&step.stations[self.station]);
        step.rows.start_undo();
        let mut copy = None;
        let outcome = catch(|| {
            if remake.is_none() {
                copy = Some(record.get().clone());
            }
            self.deliver(step, tag, record)
        });
        let Err(fault) = outcome else { return Ok(()) };
        match copy.or_else(|| catch(|| Ok(remake.and_then(|remake| remake()))).ok()?) {
            Some(record) => step.set_record_aside(fault, tag.key, &record),
            None => Err(fault.blame_job()),
        }
    }
}

/// A receiver's input, of any type.
pub(crate) trait Inflow {
    /// Says where the receiver's station is, once the task has all its operators. Fuses the pipe if it `may`, and can.
    fn connect(&mut self, station: usize, may_fuse: bool);

    /// Gives the receiver the records that have gathered in the pipe. Those are the last of the round.
    fn drain(&mut self, step: &mut Step<'_>) -> Result<()>;
}

pub(crate) fn inflow<T: Data>(input: Reader<T>, receiver: Rc<RefCell<impl Receiver<T> + 'static>>) -> Box<dyn Inflow> {
    Box::new(InflowTo { input, hop: Hop::to(receiver.clone(), 0), receiver })
}

struct InflowTo<T, R> {
    input: Reader<T>,
    receiver: Rc<RefCell<R>>,
    /// For the records of batches.
    hop: Hop<T>,
}

impl<T: Data, R: Receiver<T> + 'static> Inflow for InflowTo<T, R> {
    fn connect(&mut self, station: usize, may_fuse: bool) {
        self.hop = Hop::to(self.receiver.clone(), station);
        if may_fuse && !self.receiver.borrow().needs_batch() {
            self.input.fuse(Hop::to(self.receiver.clone(), station));
        }
    }

    fn drain(&mut self, step: &mut Step<'_>) -> Result<()> {
        let (records, hop, own) = (self.input.read(), &self.hop, step.station);
        let times_us = match self.receiver.borrow().follows_times() {
            true => step.keys.earliest_times(records.as_slice().iter().map(|(tag, _)| tag.key)),
            false => Vec::new(),
        };
        let (mut times_us, mut timers_left) = (times_us.into_iter(), STEP_TIMERS_MAX + records.len());
        let outcome = catch(|| {
            for (tag, record) in records {
                if let Some(time_us) = times_us.next() {
                    timers_left -= self.receiver.borrow_mut().reach(step, tag.key, time_us, timers_left)?;
                }
                let record = &mut Held::new(record);
                if hop.is_routine(step) {
                    hop.deliver(step, &tag, record)
                } else {
                    hop.pass(step, &tag, record, None)
                }?;
                step.enter(own);
            }
            Ok(())
        });
        hop.end_round();
        outcome.map_err(|fault| step.stop_at(fault))
    }
}
