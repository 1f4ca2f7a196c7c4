//! A sink that goes on in its predecessor's epoch while the transaction coordinator does not answer.

use super::*;
use std::ops::Range;
use tarn_connectors::{Message, Opener, Written};
use tokio::sync::Notify;

impl Network {
    async fn open_without_coordinator(&self, job: &Job) -> Box<dyn Writer> {
        self.proxy.lacks_coordinator.store(true, SeqCst);
        let opener = Opener { numbered: &Notify::new(), may_stand_in: true };
        let opened = job.process().open_for(role(0, 2), opener).await;
        self.proxy.lacks_coordinator.store(false, SeqCst);
        opened.unwrap().0
    }

    /// Lets the held batch go on as if it had passed the check of its wire before the trip.
    fn release_past_its_wire(&self, job: &Job) {
        let (request, broker) = self.proxy.held.lock().unwrap().take().unwrap();
        *self.proxy.held.lock().unwrap() = Some((without_second_producer(request), broker));
        self.release(job);
        *self.proxy.held.lock().unwrap() = None;
    }
}

/// Gives a writer these frames at once, each of which has its number as its one message.
async fn give(writer: &mut Box<dyn Writer>, numbers: Range<u64>) -> Result<()> {
    let frames = Vec::from_iter(numbers.clone().map(|number| frame(0, b"key", [number.to_string()])));
    writer.commit(&frames, position(numbers.end)).await?;
    await_written(writer, numbers.end).await
}

/// Gives a writer the frames up to `end` that it may lack. Each has two numbers, as messages without keys.
async fn give_keyless(writer: &mut Box<dyn Writer>, end: u64) -> Result<()> {
    let frame = |number: u64| {
        let mut frame = Vec::new();
        for value in [2 * number, 2 * number + 1] {
            Written { stream: 0, message: Message::new(None, value.to_string().as_bytes()) }.append(&mut frame);
        }
        Bytes::from(frame)
    };
    let frames = Vec::from_iter((writer.partial().unwrap().start..end).map(frame));
    writer.commit(&frames, position(end)).await?;
    await_written(writer, end).await
}

fn own_output(job: &Job) -> Vec<String> {
    let values = job.outsider.consume(job.output(0), "%s").into_iter().filter(|value| value != "other");
    values.map(|value| value.replace(HELD, "1")).collect()
}

#[tokio::test]
async fn a_stand_in_needs_no_coordinator_and_each_frame_is_written_once_whoever_tries() {
    let network = Network::start();

    let job = network.new_job();
    let mut predecessor = write(&job.claim().await, 0..2, false).await;
    await_written(&mut predecessor, 2).await.unwrap();
    let mut stand_in = network.open_without_coordinator(&job).await;
    assert_eq!(stand_in.partial().unwrap().end, 2);
    assert!(give(&mut predecessor, 2..4).await.is_err(), "its predecessor has written");
    let first = stand_in.partial().unwrap().start;
    give(&mut stand_in, first..3).await.unwrap();
    give(&mut stand_in, 3..4).await.unwrap();
    assert!(stand_in.renew().await.is_err());
    let mut successor = write(&job.process(), 0..5, false).await;
    assert!(give(&mut stand_in, 4..7).await.is_err(), "an ordinary open has not fenced it");
    successor.flush(5, true).await.unwrap();
    assert_eq!(own_output(&job), ["0", "1", "2", "3", "4"]);

    // The predecessor's batch has frame 1 alone, and the stand-in's first has that or one more.
    for (lands_first, end) in [(true, 2), (true, 3), (false, 2), (false, 3)] {
        let job = network.new_job();
        drop(network.hold_a_batch(&job, HELD).await);
        let mut stand_in = network.open_without_coordinator(&job).await;
        if lands_first {
            network.release_past_its_wire(&job);
        }
        let first = stand_in.partial().unwrap().start;
        assert_eq!(give(&mut stand_in, first..end).await.is_err(), (lands_first, end) == (true, 3));
        if !lands_first {
            network.release_past_its_wire(&job);
        }
        write(&job.process(), 0..4, true).await;
        assert_eq!(own_output(&job), ["0", "1", "2", "3"], "it landed first: {lands_first}; up to frame {end}");
    }

    // Messages without keys go to the same partition whoever writes them.
    let job = Job { options: Vec::new(), ..Job::on(&network.servers.endpoints) };
    job.outsider.create_topic(job.output(0), 3, &[]);
    let kafka = job.claim().await;
    let (mut predecessor, _) = settled(async || kafka.open(role(0, 1)).await).await.unwrap();
    give_keyless(&mut predecessor, 4).await.unwrap();
    give_keyless(&mut network.open_without_coordinator(&job).await, 9).await.unwrap();
    assert!(give_keyless(&mut predecessor, 11).await.is_err(), "its predecessor has written");
    give_keyless(&mut settled(async || job.process().open(role(0, 3)).await).await.unwrap().0, 12).await.unwrap();
    let mut numbers = Vec::from_iter(own_output(&job).iter().map(|value| value.parse::<u64>().unwrap()));
    numbers.sort_unstable();
    assert_eq!(numbers, Vec::from_iter(0..24));

    // Nobody stands in for a stand-in, whether or not that has written, nor for a writer that a rollback has fenced.
    for before in ["a stand-in", "one that has written", "a fence"] {
        let job = network.new_job();
        await_written(&mut write(&job.claim().await, 0..1, false).await, 1).await.unwrap();
        match before {
            "a fence" => drop(settled(async || job.process().open(role(0, 2)).await).await.unwrap()),
            "a stand-in" => drop(network.open_without_coordinator(&job).await),
            _ => give(&mut network.open_without_coordinator(&job).await, 0..2).await.unwrap(),
        }
        let opened = tokio::time::timeout(Duration::from_secs(1), network.open_without_coordinator(&job)).await;
        assert!(opened.is_err(), "it has stood in after {before}");
        network.proxy.lacks_coordinator.store(false, SeqCst);
    }
}
