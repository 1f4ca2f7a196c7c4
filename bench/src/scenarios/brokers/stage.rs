//! The run's topics and clients, and the control.
//!
//! The control is the fleet's relay. It answers the same payments in the same run, into a topic that is
//! placed as the verdicts are. So it meets the very same failover, which varies by seconds from one fault to the next.

use super::layout::{self, PARTITIONS_MIN};
use super::tally::{Party, Tally};
use crate::clock::now_us;
use crate::contract::{Stream, partition_of};
use crate::fleet::answer_as_relay;
use crate::patience::wait_for;
use crate::run::Staging;
use crate::transport::{Batch, Kafka, Pipeline, Stop, Transport, Writer};
use anyhow::{Result, bail, ensure};
use parking_lot::{Condvar, Mutex};
use std::sync::Arc;
use std::thread::spawn;
use std::time::Duration;

const COPIES: &str = "copies";
/// Each client asks a broker once in this time at most, or the clients would be most of the brokers' load.
const PACE: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub struct Stage {
    partitions: u32,
    pub tally: Arc<Tally>,
    control_failure: Arc<Mutex<Option<String>>>,
    stop: Stop,
}

impl Stage {
    pub fn new(partitions: u32) -> Stage {
        let (control_failure, stop) = Default::default();
        Stage { partitions, tally: Arc::new(Tally::new(partitions)), control_failure, stop }
    }

    /// Waits until the control has answered all that is due now.
    pub fn await_control(&self) -> Result<()> {
        let now_us = now_us();
        wait_for("the control to catch up", || {
            if let Some(failure) = &*self.control_failure.lock() {
                bail!("the control has failed: {failure}");
            }
            Ok((0..PARTITIONS_MIN).all(|partition| self.tally.has_control_passed(partition, now_us)).then_some(()))
        })
    }

    /// It copies one partition of each way that touches the victim, and two apart.
    fn start_control(&self, kafka: &Arc<Kafka>) -> Result<()> {
        let pipeline = Arc::new(kafka.pipeline(COPIES, PACE)?);
        for partition in 0..PARTITIONS_MIN {
            let (pipeline, tally) = (pipeline.clone(), self.tally.clone());
            self.follow_for_control(kafka, (Stream::Payments.name(), partition), move |payments| {
                let (mut verdicts, mut answer) = (Batch::default(), Batch::default());
                for payment in payments.messages() {
                    answer.clear();
                    if answer_as_relay(Stream::Payments, payment, &mut answer) == Some(Stream::Verdicts) {
                        answer.messages().for_each(|verdict| verdicts.push(verdict.key, verdict.value));
                    }
                }
                pipeline.push(&verdicts)
            });
            self.follow_for_control(kafka, (COPIES, partition), move |verdicts| {
                tally.note_seen(Party::Control, partition, verdicts);
                Ok(())
            });
        }
        Ok(())
    }

    fn follow_for_control(
        &self,
        kafka: &Arc<Kafka>,
        partition: (&'static str, u32),
        see: impl Fn(&Batch) -> Result<()> + Send + 'static,
    ) {
        let (kafka, failure, stop) = (kafka.clone(), self.control_failure.clone(), self.stop.clone());
        let note = move |outcome: Result<()>| _ = outcome.map_err(|error| *failure.lock() = Some(format!("{error:#}")));
        spawn(move || note(kafka.follow_promptly(partition, PACE, &stop, &mut |batch| note(see(batch)))));
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        self.stop.raise();
    }
}

impl Staging for Stage {
    fn set_up(&self, kafka: &Arc<Kafka>) -> Result<Arc<dyn Transport>> {
        let (input, output): (Vec<_>, Vec<_>) = (0..self.partitions).map(layout::replicas).unzip();
        let apart = vec![layout::apart(0)];
        let names = Stream::ALL.map(Stream::name).into_iter().chain([COPIES]);
        for (stream, replicas) in names.zip([&input, &apart, &output, &apart, &output]) {
            kafka.create_placed_topic(stream, replicas)?;
        }
        self.start_control(kafka)?;
        let unacknowledged = Arc::new((Mutex::new(vec![0; self.partitions as usize]), Condvar::new()));
        let (counts, tally) = (unacknowledged.clone(), self.tally.clone());
        let payments = kafka.pipeline(Stream::Payments.name(), PACE)?.witnessed_by(move |partition, batch| {
            tally.note_acknowledged(partition, batch);
            counts.0.lock()[partition as usize] -= batch.messages().count();
            counts.1.notify_all();
        });
        let payments = Payments { pipeline: Arc::new(payments), unacknowledged, stop: Stop::default() };
        Ok(Arc::new(Clients { kafka: kafka.clone(), payments, tally: self.tally.clone() }))
    }
}

/// They go on as soon as Kafka does, and tell the tally what they see.
struct Clients {
    kafka: Arc<Kafka>,
    payments: Payments,
    tally: Arc<Tally>,
}

impl Transport for Clients {
    fn writer(&self, stream: &str, stop: Stop) -> Result<Box<dyn Writer>> {
        match stream == Stream::Payments.name() {
            true => Ok(Box::new(Payments { stop, ..self.payments.clone() })),
            false => self.kafka.writer(stream, stop),
        }
    }

    fn partitions(&self, stream: &str) -> Result<u32> {
        self.kafka.partitions(stream)
    }

    fn follow(&self, stream: &str, partition: u32, stop: &Stop, see: &mut dyn FnMut(&Batch)) -> Result<()> {
        self.kafka.follow_promptly((stream, partition), PACE, stop, &mut |batch| {
            if stream == Stream::Verdicts.name() {
                self.tally.note_seen(Party::Job, partition, batch);
            }
            see(batch)
        })
    }

    fn reread(&self, stream: &str, partition: u32, see: &mut dyn FnMut(&Batch)) -> Result<()> {
        self.kafka.reread(stream, partition, see)
    }
}

/// A writer that shares its requests with the others, and waits only for its own partitions.
#[derive(Clone)]
struct Payments {
    pipeline: Arc<Pipeline>,
    /// By partition.
    unacknowledged: Arc<(Mutex<Vec<usize>>, Condvar)>,
    stop: Stop,
}

impl Writer for Payments {
    fn append(&mut self, batch: &Batch) -> Result<()> {
        let (counts, has_changed) = &*self.unacknowledged;
        let total = counts.lock().len() as u32;
        let own = Vec::from_iter(batch.messages().map(|it| partition_of(it.key.unwrap_or_default(), total) as usize));
        own.iter().for_each(|partition| counts.lock()[*partition] += 1);
        self.pipeline.push(batch)?;
        let is_waiting = |counts: &mut Vec<usize>| own.iter().any(|partition| counts[*partition] > 0);
        while has_changed.wait_while_for(&mut counts.lock(), is_waiting, 10 * PACE).timed_out() {
            ensure!(!self.stop.is_raised(), "stopped before Kafka acknowledged a batch");
            // That is how a pipeline tells of a failure.
            self.pipeline.push(&Batch::default())?;
        }
        Ok(())
    }
}
