//! What a worker tells the leader of its stages: their counts, their share of its time, and their commonest keys.

use crate::Process;
use crate::replica::Replica;
use crate::task::TaskRunner;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_plan::program::{Figures, FrequentKey, StageMarker};
use tarn_protocol::{Role, TaskId};
use tarn_runtime::status::{Deliveries, RECENT, StageReport, TaskReport};

/// A worker waits this long between reports for each worker of the job. So the leader gets at most 250 a second,
/// however large the job is.
const INTERVAL_FOR_EACH_WORKER: Duration = Duration::from_millis(4);
/// What counts as [`RECENT`] may be older by up to this.
const MARK_INTERVAL: Duration = Duration::from_secs(5);
/// Ranking a task's sample of keys takes some tens of microseconds.
const RANKING_INTERVAL: Duration = Duration::from_secs(1);
/// A stage's share of the time is averaged over about this long, which is some 400 samples.
const SMOOTHING: Duration = Duration::from_secs(3);
/// What has been made for a task counts for less by a factor of e after this long. A sample of keys goes back about as far.
const DELIVERY_MEMORY: Duration = Duration::from_secs(15);

pub(crate) struct StageGauges {
    reported_at: Instant,
    /// How long it has measured.
    age: Duration,
    /// The bytes that this worker has lately made for each task.
    delivered: BTreeMap<TaskId, f32>,
    busy: BTreeMap<StageMarker, f64>,
    tasks: BTreeMap<Role, TaskPast>,
}

struct TaskPast {
    /// Its figures at earlier times, oldest first. There is always one.
    marks: VecDeque<(Instant, Figures)>,
    keys: Vec<FrequentKey>,
    ranked_at: Instant,
    /// Its [`TaskRunner::made_bytes`] at the last report.
    made_bytes: Vec<u64>,
}

impl StageGauges {
    pub fn start() -> StageGauges {
        let (age, delivered, busy, tasks) = Default::default();
        StageGauges { reported_at: Instant::now(), age, delivered, busy, tasks }
    }

    /// The next report, if one is due.
    pub fn read(&mut self, process: &Process, replicas: &BTreeMap<Role, Replica>, workers: u32) -> Option<StageReport> {
        let now = Instant::now();
        let period = Some(now - self.reported_at).filter(|period| *period > INTERVAL_FOR_EACH_WORKER * workers)?;
        (self.reported_at, self.age) = (now, self.age + period);
        // An average that began at zero would show too little for seconds after each start.
        let weight = period.div_duration_f64(self.age.min(SMOOTHING)).min(1.0);
        let (topology, kept) = (&process.job.topology, (-period.div_duration_f32(DELIVERY_MEMORY)).exp());
        self.delivered.values_mut().for_each(|bytes| *bytes *= kept);
        self.busy.values_mut().for_each(|share| *share *= 1.0 - weight);
        for (stage, time) in std::mem::take(&mut *process.activity.stage_times.lock()) {
            *self.busy.entry(stage).or_default() += weight * time.div_duration_f64(period).min(1.0);
        }
        let percents = self.busy.iter().map(|(stage, share)| (stage, (100.0 * share).round() as u8));
        let busy_percents = percents.filter(|(_, it)| *it > 0).filter_map(|(stage, it)| Some((stage.name()?, it)));

        self.tasks.retain(|role, _| replicas.contains_key(role));
        let live = replicas.iter().filter_map(|(role, it)| Some((role, it.startup.running().filter(|it| it.is_live)?)));
        let report = |(role, running): (&Role, &TaskRunner)| {
            let past = self.tasks.entry(*role).or_insert_with(|| TaskPast::new(now, running.first_figures.clone()));
            if now - past.ranked_at >= RANKING_INTERVAL {
                (past.keys, past.ranked_at) = (running.counting().frequent_keys(process.clock.unix_us()), now);
            }
            if past.made_bytes != running.made_bytes {
                let before = past.made_bytes.iter().chain(std::iter::repeat(&0));
                for ((made, before), consumer) in
                    running.made_bytes.iter().zip(before).zip(topology.consumers(role.task))
                {
                    *self.delivered.entry(consumer).or_default() += (made - before) as f32;
                }
                past.made_bytes.clone_from(&running.made_bytes);
            }
            let (total, keys) = (running.counting().figures(), past.keys.clone());
            let record_bytes = (running.records > 0).then(|| running.taken_bytes as f32 / running.records as f32);
            (role.task, TaskReport { recent: past.recent(now, &total), total: Arc::new(total), keys, record_bytes })
        };
        let (tasks, mut by_vertex) = (live.map(report).collect(), BTreeMap::<_, Vec<_>>::new());
        for (task, bytes) in &self.delivered {
            let (vertex, index) = topology.locate(*task);
            by_vertex.entry(vertex.0).or_default().push((index, *bytes));
        }
        let deliveries = by_vertex.into_iter().map(|(vertex, sizes)| (vertex, Deliveries::of(sizes))).collect();
        Some(StageReport { busy_percents: busy_percents.collect(), tasks, deliveries })
    }
}

impl TaskPast {
    fn new(now: Instant, first: Figures) -> TaskPast {
        TaskPast { marks: [(now, first)].into(), keys: Vec::new(), ranked_at: now, made_bytes: Vec::new() }
    }

    /// The part of `total` that is [`RECENT`].
    fn recent(&mut self, now: Instant, total: &Figures) -> Figures {
        if self.marks.back().is_some_and(|(at, _)| now - *at >= MARK_INTERVAL) {
            self.marks.push_back((now, total.clone()));
        }
        while self.marks.get(1).is_some_and(|(at, _)| now - *at >= RECENT) {
            self.marks.pop_front();
        }
        total.since(&self.marks[0].1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tarn_plan::program::Figure;

    #[test]
    fn what_was_counted_is_recent_for_a_minute_and_what_was_inherited_never_is() {
        let (start, figures) = (Instant::now(), |count| Figures::from_iter([(Figure::Records, count)]));
        let mut past = TaskPast::new(start, figures(1000));
        for second in 0..200 {
            let recent =
                past.recent(start + Duration::from_secs(second), &figures(if second < 7 { 1001 } else { 1011 }));
            let expected = match second {
                ..7 => 1,
                7..65 => 11,
                65..70 => 10,
                _ => 0,
            };
            assert_eq!(recent, figures(expected), "after {second} s");
        }
        assert!(past.marks.len() <= 14);
    }
}
