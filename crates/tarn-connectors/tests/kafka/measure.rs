//! The figures in `journal/kafka-client.md` and `journal/tripwires.md`. It asserts nothing about speed, and runs only when asked:
//!
//! ```text
//! TARN_KAFKA=$(scripts/servers start kafka) cargo test --release --test kafka -- --ignored --nocapture figures
//! ```

use crate::conformance::streams::{frame, ledger_key, position, role};
use crate::output::leave_transaction_open;
use crate::{Job, read};
use bytes::Bytes;
use futures::future::join_all;
use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};
use tarn_connectors::kafka::Kafka;
use tarn_connectors::{Input, Ledger, Output, Writer};

const BEAT: Duration = Duration::from_millis(10);

#[tokio::test]
#[ignore = "a measurement"]
async fn figures() {
    let job = Job::on(&std::env::var("TARN_KAFKA").expect("TARN_KAFKA names the brokers"));
    job.outsider.create_topic(job.output(0), 1, &[]);
    job.outsider.create_topic(job.output(1), 16, &[]);
    let kafka = job.claim().await;
    kafka.warm_up().await.unwrap();

    commits(&kafka, "commit, to warm the brokers", &[verdicts(1)], 3000, Duration::ZERO).await;
    commits(&kafka, "commit 100, 16 partitions, back to back", &[verdicts(100)], 1000, Duration::ZERO).await;
    commits(&kafka, "commit 100, 16 partitions, 10 ms apart", &[verdicts(100)], 300, BEAT).await;
    let thousand = [frame(0, b"12345678", [[7; 200]; 1000])];
    commits(&kafka, "commit 1,000, 1 partition, back to back", &thousand, 1000, Duration::ZERO).await;
    commits(&kafka, "commit 1,000, 1 partition, 10 ms apart", &thousand, 300, BEAT).await;

    let mut reader = Input::read(&kafka, job.output(0), 0, 0);
    let (mut samples, mut count) = (Samples::new(), 0);
    while count < 1_300_000 {
        count += samples.time(reader.next()).await.unwrap().len();
    }
    samples.print(&format!("fetch, of {count} messages in all"));

    takeovers(&job, &kafka).await;
    ledger(&kafka).await;
    wide(&job.brokers).await;
}

/// What one sink's takeover costs it, and the job's other sinks.
#[tokio::test]
#[ignore = "a measurement"]
async fn figures_of_the_default_sink() {
    const OTHERS: u32 = 63;
    let job =
        Job { options: Vec::new(), ..Job::on(&std::env::var("TARN_KAFKA").expect("TARN_KAFKA names the brokers")) };
    job.outsider.create_topic(job.output(0), OTHERS as i32 + 1, &[]);
    let (kafka, standby) = (job.claim().await, job.process());
    standby.warm_up().await.unwrap();
    let mut writer = kafka.open(role(0, 1)).await.unwrap().0;
    for what in ["commit, to warm the brokers", "commit 10, 1 partition, back to back"] {
        let mut samples = Samples::new();
        for _ in 0..1500 {
            samples.time(append(&mut writer, 0)).await;
        }
        samples.print(what);
    }

    let (longest, is_over) = (RefCell::new(Duration::ZERO), Cell::new(false));
    let others = join_all((1..=OTHERS).map(async |task| {
        let mut writer = kafka.open(role(task, 1)).await.unwrap().0;
        while !is_over.get() {
            let began = Instant::now();
            append(&mut writer, task).await;
            longest.replace_with(|longest| began.elapsed().max(*longest));
            tokio::time::sleep(BEAT).await;
        }
    }));
    let take_over = async {
        let (mut takeovers, mut calm, mut disturbed) = (Samples::new(), Samples::new(), Samples::new());
        tokio::time::sleep(Duration::from_secs(3)).await;
        for _ in 0..30 {
            longest.take();
            tokio::time::sleep(20 * BEAT).await;
            calm.walls.push(longest.take());
            let window = tokio::time::sleep(20 * BEAT);
            drop(writer);
            let resume = async {
                let mut writer = standby.open(role(0, 2)).await.unwrap().0;
                append(&mut writer, 0).await;
                writer
            };
            writer = takeovers.time(resume).await;
            window.await;
            disturbed.walls.push(longest.take());
        }
        is_over.set(true);
        takeovers.print("open and first commit");
        calm.print("63 other sinks' worst commit in 200 calm ms");
        disturbed.print("the same, in 200 ms with a takeover");
    };
    tokio::join!(others, take_over);
}

/// What the sinks' backlogs after a stall of a second do to the ledger's writes. Each sink writes a megabyte a second.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn figures_of_a_backlog() {
    const SINKS: u32 = 48;
    const CYCLE: Duration = Duration::from_secs(3);
    const STALL: Duration = Duration::from_secs(1);
    const CYCLES: usize = 5;
    let job =
        Job { options: Vec::new(), ..Job::on(&std::env::var("TARN_KAFKA").expect("TARN_KAFKA names the brokers")) };
    job.outsider.create_topic(job.output(0), 64, &[("file.delete.delay.ms", "0")]);
    let kafka = job.claim().await;
    let writers = join_all((0..SINKS).map(|task| kafka.open(role(task, 1)))).await;
    let began = Instant::now();
    let cycle_now = move || began.elapsed().div_duration_f64(CYCLE) as usize;
    let sinks = Vec::from_iter(writers.into_iter().zip(0..).map(|(opened, task)| {
        tokio::spawn(async move {
            let (mut writer, mut drains) = (opened.unwrap().0, Vec::new());
            for cycle in 0..CYCLES as u32 {
                let resumed_at = began + CYCLE * cycle;
                tokio::time::sleep_until((resumed_at + BEAT).into()).await;
                while resumed_at.elapsed() < CYCLE - STALL {
                    let due = began.elapsed().div_duration_f64(BEAT) as u64 - writer.partial().unwrap().end;
                    append_frames(&mut writer, task, due.max(1), 50).await;
                    drains.resize(cycle as usize + 1, resumed_at.elapsed());
                    tokio::time::sleep(BEAT).await;
                }
            }
            drains
        })
    }));
    let mut longest = [Duration::ZERO; CYCLES];
    while let Some(longest) = longest.get_mut(cycle_now()) {
        let asked_at = Instant::now();
        kafka.append(&[(ledger_key(0), Bytes::from_static(&[7; 300]))]).await.unwrap();
        *longest = asked_at.elapsed().max(*longest);
        tokio::time::sleep(BEAT).await;
    }
    let drains = Vec::from_iter(join_all(sinks).await.into_iter().map(Result::unwrap));
    let drains = Vec::from_iter((1..CYCLES).filter_map(|cycle| drains.iter().map(|sink| sink[cycle]).max()));
    println!(
        "after each stall, the slowest ledger write took {:.0?}, and the last backlog {drains:.0?}",
        &longest[1..]
    );
    job.outsider.delete_topic(job.output(0));
}

async fn append(writer: &mut Box<dyn Writer>, task: u32) {
    append_frames(writer, task, 1, 10).await
}

/// Commits frames of so many messages to the task's own partition, and waits until Kafka has them.
async fn append_frames(writer: &mut Box<dyn Writer>, task: u32, frames: u64, messages: usize) {
    let key = (0u32..).map(u32::to_be_bytes).find(|key| tarn_connectors::partition_of(key, 64) == task).unwrap();
    let count = writer.partial().unwrap().end + frames;
    writer.commit(&vec![frame(0, &key, vec![[7; 200]; messages]); frames as usize], position(count)).await.unwrap();
    while writer.partial().unwrap().start < count {
        writer.flush(count, false).await.unwrap();
    }
}

fn verdicts(count: u64) -> Bytes {
    (0..count).flat_map(|key| frame(1, &key.to_le_bytes(), [[7; 200]])).collect()
}

async fn commits(kafka: &Kafka, what: &str, frames: &[Bytes], rounds: u64, pause: Duration) {
    let (mut writer, _) = kafka.open(role(0, 1)).await.unwrap();
    let mut samples = Samples::new();
    for count in 0..rounds {
        samples.time(writer.commit(frames, position(count))).await.unwrap();
        if !pause.is_zero() {
            tokio::time::sleep(pause).await;
        }
    }
    samples.print(what);
}

async fn takeovers(job: &Job, kafka: &Kafka) {
    let (mut opens, mut reads) = (Samples::new(), Samples::new());
    for _ in 0..100 {
        let standby = job.process();
        standby.warm_up().await.unwrap();
        leave_transaction_open(kafka, role(0, 1)).await;
        opens.time(standby.open(role(0, 2))).await.unwrap();
        reads.time(read(&mut Input::read(&standby, job.output(0), 0, 0), 1)).await;
    }
    opens.print("open, over an open transaction");
    reads.print("a new reader's first megabyte");
}

async fn ledger(kafka: &Kafka) {
    let entries: Vec<_> = (0..8).map(|task| (ledger_key(task), Bytes::from(vec![7; 300]))).collect();
    let mut samples = Samples::new();
    for _ in 0..6000 {
        samples.time(kafka.append(&entries)).await.unwrap();
    }
    samples.print("ledger append, 8 tasks in 4 partitions");
    let mut samples = Samples::new();
    for task in 0..8 {
        samples.time(Ledger::read(kafka, ledger_key(task))).await.unwrap();
    }
    samples.print("ledger read, 6,000 entries");
}

/// What a rollback's coordinator does in a job with 1,536 sinks.
async fn wide(brokers: &str) {
    let mut job = Job::on(brokers);
    job.identity.tasks = 3072;
    let mut samples = Samples::new();
    let kafka = samples.time(job.claim()).await;
    samples.print("claim, 3,072 tasks");
    let mut samples = Samples::new();
    for _ in 0..3 {
        samples.time(futures::future::try_join_all((0..1536).map(|task| kafka.open(role(task, 1))))).await.unwrap();
    }
    samples.print("open 1,536 sinks");
}

/// Wall and CPU time of calls that run on this thread.
struct Samples {
    walls: Vec<Duration>,
    cpu: Duration,
}

impl Samples {
    fn new() -> Samples {
        Samples { walls: Vec::new(), cpu: Duration::ZERO }
    }

    async fn time<T>(&mut self, call: impl Future<Output = T>) -> T {
        let (cpu_at_start, started_at) = (thread_cpu(), Instant::now());
        let outcome = call.await;
        self.walls.push(started_at.elapsed());
        self.cpu += thread_cpu() - cpu_at_start;
        outcome
    }

    fn print(mut self, what: &str) {
        self.walls.sort();
        let count = self.walls.len();
        let [p50, p99, worst] = [count / 2, count * 99 / 100, count - 1].map(|index| self.walls[index]);
        let cpu = self.cpu / count as u32;
        println!("{what:45} {count:5} times: p50 {p50:7.1?}  p99 {p99:7.1?}  worst {worst:7.1?}  CPU {cpu:.0?} each");
    }
}

fn thread_cpu() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
}
