//! Names what limits a job.
//!
//! A full queue pushes back on everything upstream of it, so the cause is at the downstream end of the pushback: a
//! task that waits for something other than its consumers, or else the consumer that they wait for.

use super::{HotKey, Load, Status, TaskStatus, WorkerStatus};
use serde::{Deserialize, Serialize};
use tarn_protocol::worker::Backpressure;

/// Less than these is a burst, and no limit.
const PUSHED_BACK_PERCENT_MIN: u8 = 30;
const BUSY_PERCENT_MIN: u8 = 90;
/// A task with this many times its vertex's average rate probably has a hot key.
const SKEW_MIN: f64 = 1.8;
/// A key is to blame if it has this share of such a task's records, or of any worker's time.
const HOT_PERCENT_MIN: u32 = 30;

/// What limits a job.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bottleneck {
    /// Where it is, as a place in [`Status::vertices`].
    pub vertex: usize,
    /// What it is, and what would help.
    pub words: String,
}

#[derive(Clone, Copy)]
struct Primary<'a> {
    worker: &'a WorkerStatus,
    task: &'a TaskStatus,
    load: Load,
}

impl Bottleneck {
    /// What limits the job, if anything does.
    pub fn of(status: &Status) -> Option<Bottleneck> {
        let primaries = || {
            let tasks = status.workers.iter().flat_map(|worker| worker.tasks.iter().map(move |task| (worker, task)));
            tasks.filter_map(|(worker, task)| Some(Primary { worker, task, load: task.load? }))
        };
        let is_overworked = |primary: &Primary| primary.worker.busy_percent >= BUSY_PERCENT_MIN;
        let effort = |primary: &Primary| (is_overworked(primary), primary.load.busy_percent);
        let pushed_back = primaries().filter(|primary| primary.load.pushed_back_percent >= PUSHED_BACK_PERCENT_MIN);
        // Where several workers are full, more workers would relieve all but the one with a hot key.
        let overworked = |busiest: Primary| {
            let is_rival = |other: &Primary| other.task.vertex == busiest.task.vertex && is_overworked(other);
            let hottest = primaries().filter(is_rival).find(|primary| primary.outsized_key(status).is_some());
            hottest.unwrap_or(busiest).overworked(status)
        };
        let Some(last) = pushed_back.max_by_key(Primary::nearness_to_cause) else {
            return primaries().filter(is_overworked).max_by_key(effort).map(overworked);
        };
        if let Some(waiting) = last.waiting() {
            return Some(waiting);
        }
        let consumes = |primary: &Primary| status.vertices[primary.task.vertex].upstreams.contains(&last.task.vertex);
        let consumer = primaries().filter(consumes).max_by_key(effort)?;
        Some(if is_overworked(&consumer) { overworked(consumer) } else { consumer.starved(last) })
    }
}

impl Primary<'_> {
    fn nearness_to_cause(&self) -> impl Ord + use<> {
        // A source that waits for the watermark may only be waiting for another that is pushed back.
        let is_not = |cause| self.load.pushed_back_by != Some(cause);
        (
            is_not(Backpressure::Alignment),
            is_not(Backpressure::Consumers),
            self.task.vertex,
            self.load.pushed_back_percent,
        )
    }

    fn name(&self) -> String {
        format!("“{}”", self.task.stages.join(" → "))
    }

    fn blame(&self, rest: String) -> Bottleneck {
        Bottleneck { vertex: self.task.vertex, words: format!("{} {rest}", self.name()) }
    }

    fn waiting(&self) -> Option<Bottleneck> {
        let (what, remedy) = match self.load.pushed_back_by? {
            Backpressure::Consumers => return None,
            Backpressure::Commits => ("its output to be committed", "Look at the output store"),
            Backpressure::Ledger => ("the ledger", "Look at the store that keeps it"),
            Backpressure::Standbys => ("its standbys", "Look at their workers and disks, and at the network"),
            Backpressure::Lookups => {
                ("answers to its lookups", "Speed up the service, or raise the lookup's concurrency")
            }
            Backpressure::Loading => {
                ("the sources that are loaded first", "It starts when they have been read to their end")
            }
            Backpressure::Alignment => {
                ("the watermark", "Look at the partition that is behind, and if it is quiet set idle_after")
            }
            Backpressure::Checkpoint => ("a checkpoint", "If that lasts, look at the checkpoints' store"),
            Backpressure::Cuts => ("a cut", "Look at the control store, or shorten cut-interval"),
            Backpressure::Disk => ("the disk", "Give the worker more memory, a faster disk or a larger sent-log-quota"),
        };
        let (percent, worker) = (self.load.pushed_back_percent, &self.worker.name);
        Some(self.blame(format!("waits for {what} {percent}% of the time, on {worker}. {remedy}.")))
    }

    /// Its vertex's hottest key, if that is its own, and alone gives it far more than its share of the records.
    fn outsized_key<'s>(&self, status: &'s Status) -> Option<&'s HotKey> {
        let vertex = &status.vertices[self.task.vertex];
        let is_outsized = |hot: &&HotKey| f64::from(hot.percent) * f64::from(vertex.parallelism) >= 100.0 * SKEW_MIN;
        vertex.hot_keys.first().filter(|hot| hot.task == self.task.index).filter(is_outsized)
    }

    fn overworked(&self, status: &Status) -> Bottleneck {
        let (vertex, WorkerStatus { name, busy_percent, .. }) = (&status.vertices[self.task.vertex], self.worker);
        let average = vertex.load.records_per_second as f64 / f64::from(vertex.parallelism);
        let (skew, index) = (self.load.records_per_second as f64 / average, self.task.index);
        // A task that cannot keep up takes in no more records than the others, so its rate shows no skew.
        let weight_percent = if skew >= SKEW_MIN { 100 } else { u32::from(self.load.busy_percent) };
        let is_to_blame =
            |hot: &&HotKey| hot.task == index && u32::from(hot.task_percent) * weight_percent >= 100 * HOT_PERCENT_MIN;
        let remedy = match self.outsized_key(status).or(vertex.hot_keys.iter().find(is_to_blame)) {
            Some(HotKey { task_percent, .. }) => format!(
                "One hot key has {task_percent}% of the records of its task {index}, and workers cannot share a key, so \
                 split the key or speed up the stage"
            ),
            None if skew >= SKEW_MIN => {
                format!("Its task {index} gets {skew:.1} times its share of records, so look for a hot key")
            }
            None => "Add workers or cores".to_owned(),
        };
        let stages = status.stages.iter().filter(|it| it.vertex == self.task.vertex && it.busy_percent > 0);
        let busiest = stages.max_by_key(|it| it.busy_percent).filter(|_| vertex.stages.len() > 1);
        let busiest = busiest.map_or(String::new(), |it| format!(" Its busiest stage is “{}”.", it.stage));
        self.blame(format!("is the largest load on {name}, which is {busy_percent}% busy.{busiest} {remedy}."))
    }

    fn starved(&self, producer: Primary) -> Bottleneck {
        let producer = producer.name();
        self.blame(format!("holds up {producer}, though it has time to spare. Look at the network and the ledger."))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status::VertexStatus;
    use tarn_plan::query::TaskRole;

    /// A chain of three vertices. Each of two workers has one task of each, which is given its rate, its busy
    /// percentage and what it always waits for.
    fn words(workers: [[(u64, u8, Option<Backpressure>); 3]; 2]) -> Option<String> {
        let vertex = |id: usize| VertexStatus {
            parallelism: 2,
            upstreams: id.checked_sub(1).into_iter().collect(),
            ..VertexStatus::default()
        };
        let mut status = Status { vertices: (0..3).map(vertex).collect(), ..Status::default() };
        for (index, loads) in (0..).zip(workers) {
            let mut worker = WorkerStatus { name: format!("worker-{index}"), ..WorkerStatus::default() };
            for (vertex, (records_per_second, busy_percent, pushed_back_by)) in loads.into_iter().enumerate() {
                let pushed_back_percent = pushed_back_by.map_or(0, |_| 80);
                let load = Load { records_per_second, busy_percent, pushed_back_percent, pushed_back_by };
                let (stages, role) = (vec![["read", "ask", "write"][vertex].to_owned()], TaskRole::Primary);
                status.vertices[vertex].load.include(load);
                worker.busy_percent += busy_percent;
                worker.tasks.push(TaskStatus {
                    size_bytes: 0,
                    thin: false,
                    stages,
                    vertex,
                    index,
                    role,
                    incarnation: 1,
                    records: 0,
                    load: Some(load),
                });
            }
            status.workers.push(worker);
        }
        Bottleneck::of(&status).map(|bottleneck| bottleneck.words)
    }

    const CALM: (u64, u8, Option<Backpressure>) = (100, 5, None);
    const HELD_UP: (u64, u8, Option<Backpressure>) = (100, 5, Some(Backpressure::Consumers));

    #[test]
    fn a_job_that_keeps_up_has_none() {
        assert_eq!(words([[CALM; 3]; 2]), None);
    }

    #[test]
    fn a_slow_service_is_blamed_and_not_the_source_that_it_holds_up() {
        let words = words([[HELD_UP, (100, 5, Some(Backpressure::Lookups)), CALM], [HELD_UP, CALM, CALM]]).unwrap();
        assert!(words.starts_with("“ask” waits for answers to its lookups 80% of the time, on worker-0"), "{words}");
    }

    #[test]
    fn pushback_is_followed_to_the_task_with_the_hot_key() {
        let words = words([[HELD_UP, HELD_UP, (10, 1, None)], [HELD_UP, HELD_UP, (190, 85, None)]]).unwrap();
        assert!(words.starts_with("“write” is the largest load on worker-1") && words.contains("1.9 times"), "{words}");
    }

    #[test]
    fn a_source_that_uses_up_its_worker_is_blamed_though_nothing_is_pushed_back() {
        let words = words([[(100, 85, None), CALM, CALM], [CALM; 3]]).unwrap();
        assert_eq!(words, "“read” is the largest load on worker-0, which is 95% busy. Add workers or cores.");
    }

    #[test]
    fn an_idle_consumer_that_holds_up_its_producer_points_to_the_network() {
        let words = words([[HELD_UP, CALM, CALM]; 2]).unwrap();
        assert!(words.starts_with("“ask” holds up “read”"), "{words}");
    }
}
