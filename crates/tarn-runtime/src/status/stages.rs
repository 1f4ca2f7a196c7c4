//! What each stage has counted, over all its tasks, and the warnings that follow from that.

use super::{Deliveries, Status};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tarn_plan::program::{COUNTER_NAME_BYTES_MAX, COUNTERS_MAX, Figure, Figures, FrequentKey, OTHER_COUNTERS};
use tarn_protocol::{Epoch, TaskId};

/// How far back the counts go that warnings are made of.
pub const RECENT: Duration = Duration::from_secs(60);
/// Most streams have a few late records, and a job may well deal with them.
const LATE_PERCENT_MIN: u64 = 1;

/// What a worker says of its stages.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct StageReport {
    /// Each stage's share of the worker's time.
    pub busy_percents: BTreeMap<String, u8>,
    /// Its live primaries.
    pub tasks: BTreeMap<TaskId, TaskReport>,
    /// By the vertex that they are for.
    pub deliveries: BTreeMap<usize, Deliveries>,
}

/// What one live primary has counted.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct TaskReport {
    /// In all.
    pub total: Arc<Figures>,
    /// Lately.
    pub recent: Figures,
    /// The keys that it sees most.
    pub keys: Vec<FrequentKey>,
    /// The mean size of the records that it has taken in, if it has any.
    pub record_bytes: Option<f32>,
}

/// What the leader knows of one task.
pub struct TaskCounts<'a> {
    /// Its vertex's place in the plan.
    pub vertex: usize,
    /// Its place among that vertex's tasks.
    pub index: u32,
    /// Unless its primary is recovering.
    pub report: Option<&'a TaskReport>,
    /// Unless this leader has never had a report.
    pub total: Option<Arc<Figures>>,
    /// The size of the frames that wait for it, if it is behind.
    pub queued_bytes: u64,
}

/// The furthest totals of each task that a status has shown.
///
/// A recovery may undo steps that a primary had already reported. To Prometheus, a counter that dips has started again, and
/// so all of it is new. Hence a task's totals stand until its next primary has taken in as many records.
#[derive(Default)]
pub struct ShownTotals {
    reshaped: Epoch,
    tasks: BTreeMap<TaskId, Arc<Figures>>,
}

impl ShownTotals {
    /// Gives the totals to show. `reshaped` is when the job last was, which starts every count again.
    pub fn advance(&mut self, reshaped: Epoch, task: TaskId, report: Option<&TaskReport>) -> Option<Arc<Figures>> {
        if std::mem::replace(&mut self.reshaped, reshaped) != reshaped {
            self.tasks.clear();
        }
        let shown_records = self.tasks.get(&task).map_or(0, |shown| shown.get(Figure::Records));
        let further = report.filter(|report| report.total.get(Figure::Records) >= shown_records);
        self.tasks.extend(further.map(|report| (task, report.total.clone())));
        self.tasks.get(&task).cloned()
    }
}

/// One stage, over all its tasks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct StageStatus {
    /// Its name.
    pub stage: String,
    /// The place of its vertex in [`Status::vertices`].
    pub vertex: usize,
    /// The largest share of any worker's time that it has lately taken.
    pub busy_percent: u8,
    /// Since the job was last reshaped, once the leader has heard from each of its tasks. A replay counts nothing twice.
    pub total: Option<Counts>,
    /// What its present primaries have counted in the last minute.
    pub last_minute: Counts,
}

/// What a stage has counted over some time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counts {
    /// The records that its vertex took in. An earlier stage of the vertex may have made more or fewer of them.
    pub records: u64,
    /// The records that it failed on, and set aside.
    pub dead_letters: u64,
    /// The records that came too late for it.
    pub late_records: u64,
    /// Its own counters, by name.
    pub counters: BTreeMap<String, u64>,
}

impl Counts {
    fn add(&mut self, figure: Figure<'_>, count: u64) {
        let sum = match figure {
            Figure::Records => &mut self.records,
            Figure::DeadLetters(_) => &mut self.dead_letters,
            Figure::LateRecords(_) => &mut self.late_records,
            // Each task keeps to the limit, but they may all have different names.
            Figure::Counter(_, name) if self.counters.len() < COUNTERS_MAX || self.counters.contains_key(name) => {
                self.counters.entry(name.to_owned()).or_default()
            }
            Figure::Counter(..) => self.counters.entry(OTHER_COUNTERS.to_owned()).or_default(),
        };
        *sum = sum.saturating_add(count);
    }
}

impl Status {
    /// Sets the stages and the job's totals. `busy_percents` has each stage once for each worker that is busy with it.
    pub fn add_stages<'a>(
        &mut self,
        tasks: &[TaskCounts<'_>],
        busy_percents: impl Iterator<Item = (&'a String, &'a u8)>,
        dead_letter_stream: Option<&String>,
    ) {
        let mut is_known = vec![!tasks.is_empty(); self.vertices.len()];
        tasks.iter().for_each(|task| is_known[task.vertex] &= task.total.is_some());
        let (mut places, mut spans) = (BTreeMap::new(), Vec::new());
        for (vertex, described) in self.vertices.iter().enumerate() {
            spans.push(self.stages.len()..self.stages.len() + described.stages.len());
            for stage in &described.stages {
                places.insert(stage.as_str(), self.stages.len()..self.stages.len() + 1);
                let total = is_known[vertex].then(Counts::default);
                self.stages.push(StageStatus { stage: stage.clone(), vertex, total, ..StageStatus::default() });
            }
        }
        let place_of = |stage: &str| places.get(stage).cloned().unwrap_or_default();
        for task in tasks {
            let concerned = |figure| match figure {
                Figure::Records => spans[task.vertex].clone(),
                Figure::DeadLetters(stage) | Figure::LateRecords(stage) | Figure::Counter(stage, _) => place_of(stage),
            };
            for (figure, count) in task.total.iter().flat_map(|total| total.iter()) {
                self.stages[concerned(figure)]
                    .iter_mut()
                    .flat_map(|it| &mut it.total)
                    .for_each(|it| it.add(figure, count));
            }
            for (figure, count) in task.report.iter().flat_map(|report| report.recent.iter()) {
                self.stages[concerned(figure)].iter_mut().for_each(|it| it.last_minute.add(figure, count));
            }
        }
        for (stage, percent) in busy_percents {
            self.stages[place_of(stage)].iter_mut().for_each(|it| it.busy_percent = it.busy_percent.max(*percent));
        }
        let sources = self.vertices.iter().zip(&spans).filter(|(vertex, _)| vertex.source.is_some());
        self.records_read = sum(sources.filter_map(|(_, span)| self.stages[span.clone()].first()), |it| it.records);
        self.dead_letters = sum(self.stages.iter(), |it| it.dead_letters);
        self.late_records = sum(self.stages.iter(), |it| it.late_records);
        self.warnings.extend(self.stages.iter().flat_map(|stage| stage.warnings(dead_letter_stream)));
    }
}

fn sum<'a>(mut stages: impl Iterator<Item = &'a StageStatus>, count: fn(&Counts) -> u64) -> Option<u64> {
    stages.try_fold(0u64, |sum, stage| Some(sum.saturating_add(count(stage.total.as_ref()?))))
}

impl StageStatus {
    /// Whether so many of its records have lately come too late that the status warns of it.
    pub(super) fn is_often_too_late(&self) -> bool {
        let Counts { records, late_records, .. } = self.last_minute;
        late_records > 0 && late_records >= records / 100 * LATE_PERCENT_MIN
    }

    /// Only the digits of a warning change while it lasts, so `tarn run` prints it once.
    fn warnings(&self, dead_letter_stream: Option<&String>) -> impl Iterator<Item = String> + use<> {
        let StageStatus { stage, last_minute: Counts { records, dead_letters, late_records, counters }, .. } = self;
        let part =
            |count: u64| format!("{} of its records in the last minute ({count} of {records})", share(count, *records));
        let failing = (*dead_letters > 0).then(|| {
            let way = |stream| format!(". Read the stream \"{stream}\", from Kafka or by `tarn tail {stream}`");
            let way = dead_letter_stream.map(way).unwrap_or_default();
            format!(
                "stage \"{stage}\" has failed on {}. They are dead letters, which say why{way}",
                part(*dead_letters)
            )
        });
        let late = self.is_often_too_late().then(|| {
            format!(
                "stage \"{stage}\" has left out {} as late records. Allow its source's watermarks more lag",
                part(*late_records)
            )
        });
        let overflowing = counters.contains_key(OTHER_COUNTERS).then(|| {
            format!(
                "stage \"{stage}\" has over {COUNTERS_MAX} counters, or one with a name of over {COUNTER_NAME_BYTES_MAX} \
                 bytes, so some are counted as \"{OTHER_COUNTERS}\". Keep values such as keys out of their names"
            )
        });
        [failing, late, overflowing].into_iter().flatten()
    }
}

/// As a percentage, rounded up so that a few never look like none.
pub(super) fn share(part: u64, whole: u64) -> String {
    format!("{:.1}%", (1000.0 * part as f64 / whole.max(part).max(1) as f64).ceil() / 10.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status::VertexStatus;

    fn report(counts: &[(Figure, u64)]) -> TaskReport {
        let figures = Figures::from_iter(counts.iter().copied());
        TaskReport { total: Arc::new(figures.clone()), recent: figures, ..TaskReport::default() }
    }

    /// Of a job with one vertex, and a task for each of `reports`.
    fn status(reports: &[Option<TaskReport>]) -> Status {
        let (stages, source) = (vec!["read".into(), "score".into()], Some("payments".into()));
        let mut status =
            Status { vertices: vec![VertexStatus { stages, source, ..Default::default() }], ..Default::default() };
        let tasks = Vec::from_iter(reports.iter().zip(0..).map(|(report, index)| {
            let total = report.as_ref().map(|it| it.total.clone());
            TaskCounts { vertex: 0, index, report: report.as_ref(), total, queued_bytes: 0 }
        }));
        status.add_stages(&tasks, std::iter::empty(), None);
        status
    }

    #[test]
    fn totals_wait_for_every_task_but_warnings_do_not() {
        let failing = || Some(report(&[(Figure::Records, 100), (Figure::DeadLetters("score"), 42)]));
        let (whole, partial) = (status(&[failing(), failing()]), status(&[failing(), None]));
        assert_eq!((whole.records_read, whole.dead_letters, whole.late_records), (Some(200), Some(84), Some(0)));
        assert_eq!((partial.records_read, partial.dead_letters), (None, None));
        assert!(partial.warnings[0].starts_with("stage \"score\" has failed on 42.0%"), "{:?}", partial.warnings);
    }

    #[test]
    fn a_few_late_records_are_no_cause_for_a_warning() {
        let warnings =
            |late| status(&[Some(report(&[(Figure::Records, 1000), (Figure::LateRecords("score"), late)]))]).warnings;
        assert_eq!([0, 9, 10].map(|late| warnings(late).len()), [0, 0, 1]);
    }

    #[test]
    fn tasks_with_different_counters_cannot_pass_the_limit_together() {
        let reports = (0..1000).map(|task| Some(report(&[(Figure::Counter("score", &task.to_string()), 1)])));
        let status = status(&Vec::from_iter(reports));
        let counters = &status.stages[1].total.as_ref().unwrap().counters;
        assert_eq!((counters.len(), counters.values().sum()), (COUNTERS_MAX + 1, 1000));
        assert!(status.warnings[0].contains("over 64 counters"));
    }

    #[test]
    fn a_total_goes_back_only_when_the_job_is_reshaped() {
        let mut shown = ShownTotals::default();
        let story = [(1, None), (1, Some(10)), (1, None), (1, Some(8)), (1, Some(12)), (5, None), (5, Some(3))];
        let totals = story.map(|(reshaped, records)| {
            let report = records.map(|records| report(&[(Figure::Records, records)]));
            shown.advance(Epoch(reshaped), TaskId(0), report.as_ref()).map(|total| total.get(Figure::Records))
        });
        assert_eq!(totals, [None, Some(10), Some(10), Some(10), Some(12), None, Some(3)]);
    }
}
