//! What a worker does with each thing that a coordinator tells it, before its event loop sees any.

use crate::Process;
use crate::inbox::Note;
use anyhow::Result;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;
use tarn_protocol::Record;
use tarn_protocol::message::Order;
use tarn_protocol::worker::Tally;
use tarn_runtime::net::ToWorker;
use tarn_threads::Mutex;

/// Slow work that must be done before later orders are read, since they may let a task step.
pub(super) enum Errand {
    CompareClocks,
    /// The order that showed the need waits too.
    CheckStores(Box<Order>),
}

/// Follows the orders on one connection.
pub(super) struct Orders {
    process: Arc<Process>,
    tally: Arc<Mutex<Tally>>,
    /// What the next amendment amends.
    last: Record,
    was_new: bool,
}

impl Orders {
    pub fn new(process: Arc<Process>, tally: Arc<Mutex<Tally>>) -> Orders {
        Orders { process, tally, last: Record::default(), was_new: false }
    }

    pub fn take(&mut self, told: ToWorker) -> Result<Option<Errand>> {
        let process = &self.process;
        match told {
            ToWorker::Order(Order::Witness(store)) => process.doubts.on_asked(store),
            ToWorker::Order(Order::Alone(broker)) => {
                self.tally.lock().on_alone(process.clock.now(), process.job.settings.silence, broker)
            }
            ToWorker::Order(order @ Order::Troubles(..)) => {
                process.inbox.offer(Note::Order(order));
            }
            ToWorker::Order(order) => return Ok(self.pass_on(order)),
            ToWorker::Amend(amendment) => {
                let record = amendment.apply(&self.last.assignment)?;
                return Ok(self.pass_on(Order::Assign(record)));
            }
            ToWorker::Ban(ban) => *process.ban.lock() = ban,
            ToWorker::HoldInput(hold) => *process.input_hold.lock() = Some((hold, Instant::now())),
            ToWorker::Clock(reading) => return Ok(process.clock.glance(reading).then_some(Errand::CompareClocks)),
            ToWorker::TimeMoved(moved) => process.clock.hear_of(moved),
            ToWorker::Leave => _ = process.inbox.offer(Note::Leave { then_exit: false }),
        }
        Ok(None)
    }

    /// Gives an assignment or a beat to the event loop.
    fn pass_on(&mut self, order: Order) -> Option<Errand> {
        if let Order::Assign(record) = &order {
            self.last = record.clone();
        }
        if let Order::Beat(beat) = &order {
            self.process.activity.has_job_failed.store(beat.progress.halt.is_some(), Relaxed);
            self.process.record_version.store(beat.version, Relaxed);
        }
        // A new job's workers join before it has written to any store, so they check theirs before their tasks start.
        let progress = if let Order::Beat(beat) = &order { &beat.progress } else { &self.last.progress };
        if std::mem::replace(&mut self.was_new, !progress.started) && progress.started {
            return Some(Errand::CheckStores(Box::new(order)));
        }
        self.process.inbox.offer(Note::Order(order));
        None
    }
}
