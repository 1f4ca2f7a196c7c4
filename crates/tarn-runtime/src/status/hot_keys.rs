//! The keys that most of a vertex's records have.
//!
//! A task knows each key's share of its own records. But one that cannot keep up takes in no more than the others, so its share
//! of the vertex's records is measured where they are sent.

use super::{Status, TaskCounts, TaskReport};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tarn_plan::program::Figure;

const SHOWN_FOR_EACH_VERTEX: usize = 5;
/// So that the reports of a wide job do not grow with the square of its width.
const TASKS_NAMED_MAX: usize = 32;

/// One of the commonest keys of a vertex. Its shares are estimated from a sample.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct HotKey {
    /// As `tarn state` takes it. Only those who may see state are told, and only if the key is not very long.
    pub key: Option<String>,
    /// Its share of the records that have lately come to the vertex.
    pub percent: f32,
    /// The index of its task.
    pub task: u32,
    /// Its share of that task's records.
    pub task_percent: u8,
}

/// How many bytes one worker has lately made for the tasks of one vertex, whether or not those have taken them.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Deliveries {
    /// By index, for the tasks that get the most.
    named: BTreeMap<u32, f32>,
    /// The mean for each of the rest.
    others: f32,
}

impl Deliveries {
    /// `sizes` has each task's index and bytes.
    pub fn of(mut sizes: Vec<(u32, f32)>) -> Deliveries {
        sizes.sort_by(|one, other| other.1.total_cmp(&one.1));
        let rest = sizes.split_off(sizes.len().min(TASKS_NAMED_MAX));
        let others = rest.iter().map(|(_, bytes)| bytes).sum::<f32>() / rest.len().max(1) as f32;
        Deliveries { named: sizes.into_iter().collect(), others }
    }
}

/// For each of a vertex's tasks, in proportion, how many records have lately been sent to it.
fn arrivals(tasks: &[TaskCounts<'_>], deliveries: &[&Deliveries]) -> Vec<f32> {
    let mut sizes = vec![deliveries.iter().map(|it| it.others).sum::<f32>(); tasks.len()];
    for Deliveries { named, others } in deliveries {
        for (index, bytes) in named {
            sizes.get_mut(*index as usize).into_iter().for_each(|sum| *sum += bytes - others);
        }
    }
    let reports = || tasks.iter().map(|task| task.report);
    // If all that it has had was sent before the job last started, that is what it has taken in and what still waits.
    let is_inherited = sizes.iter().all(|bytes| *bytes <= 0.0);
    if is_inherited {
        sizes = tasks.iter().map(|task| task.queued_bytes as f32).collect();
    }
    let known = Vec::from_iter(reports().filter_map(|report| report?.record_bytes));
    let usual_bytes = if known.is_empty() { 1.0 } else { known.iter().sum::<f32>() / known.len() as f32 };
    let records = |(bytes, report): (f32, Option<&TaskReport>)| {
        let taken = report.filter(|_| is_inherited).map_or(0, |it| it.recent.get(Figure::Records));
        taken as f32 + bytes / report.and_then(|it| it.record_bytes).unwrap_or(usual_bytes)
    };
    sizes.into_iter().zip(reports()).map(records).collect()
}

impl Status {
    /// `deliveries` has each worker's, by vertex. `spell` is given a vertex and one of its stored keys.
    pub fn add_hot_keys<'a>(
        &mut self,
        tasks: &[TaskCounts<'_>],
        deliveries: impl Iterator<Item = (&'a usize, &'a Deliveries)> + Clone,
        spell: impl Fn(usize, &[u8]) -> Option<String>,
    ) {
        for tasks in tasks.chunk_by(|one, next| one.vertex == next.vertex) {
            let vertex = tasks[0].vertex;
            let own = Vec::from_iter(deliveries.clone().filter_map(|(to, it)| (*to == vertex).then_some(it)));
            let arrivals = arrivals(tasks, &own);
            let all = arrivals.iter().sum::<f32>();
            if all <= 0.0 {
                continue;
            }
            let keys =
                tasks.iter().flat_map(|task| task.report.iter().flat_map(|it| &it.keys).map(move |key| (task, key)));
            let mut ranked = Vec::from_iter(
                keys.map(|(task, key)| (key.share * arrivals[task.index as usize] / all, task.index, key)),
            );
            ranked.sort_by(|one, other| other.0.total_cmp(&one.0));
            self.vertices[vertex].hot_keys =
                Vec::from_iter(ranked.into_iter().take(SHOWN_FOR_EACH_VERTEX).map(|(share, task, it)| HotKey {
                    key: it.key.as_ref().and_then(|key| spell(vertex, key)),
                    percent: (1000.0 * share).round() / 10.0,
                    task,
                    task_percent: (100.0 * it.share).round() as u8,
                }));
        }
    }

    /// The status for a caller who may see keys, or else without them.
    pub fn for_caller(mut self, permission: Option<crate::http::MaySeeKeys>) -> Status {
        let hot_keys = self.vertices.iter_mut().flat_map(|vertex| &mut vertex.hot_keys);
        hot_keys.filter(|_| permission.is_none()).for_each(|hot| hot.key = None);
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status::VertexStatus;
    use tarn_plan::program::{Figures, FrequentKey};

    /// Every task has taken in as many records, as when all are too slow. The hot key's records are twice as large.
    #[test]
    fn a_keys_share_is_of_the_records_that_are_sent_however_few_its_task_has_taken() {
        for width in [2, 6, 1000] {
            let report = |index| TaskReport {
                recent: Figures::from_iter([(Figure::Records, 100)]),
                keys: Vec::from_iter((index == 1).then(|| FrequentKey { key: Some("hot".into()), share: 1.0 })),
                record_bytes: Some(if index == 1 { 20.0 } else { 10.0 }),
                ..TaskReport::default()
            };
            let reports = Vec::from_iter((0..width).map(report));
            let counts =
                |(report, index)| TaskCounts { vertex: 0, index, report: Some(report), total: None, queued_bytes: 0 };
            let sent = |index| (index, if index == 1 { 20.0 * 70.0 } else { 10.0 * 30.0 / (width - 1) as f32 });
            let deliveries = [(); 3].map(|()| Deliveries::of((0..width).map(sent).collect()));
            let mut status = Status { vertices: vec![VertexStatus::default()], ..Status::default() };
            let tasks = Vec::from_iter(reports.iter().zip(0..).map(counts));
            status.add_hot_keys(&tasks, deliveries.iter().map(|it| (&0, it)), |_, key| {
                String::from_utf8(key.into()).ok()
            });
            let hot = HotKey { key: Some("hot".into()), percent: 70.0, task: 1, task_percent: 100 };
            assert_eq!(status.vertices[0].hot_keys, [hot], "among {width} tasks");
        }
    }
}
