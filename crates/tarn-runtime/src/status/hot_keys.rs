//! The keys that most of a vertex's records have.

use super::{Status, TaskCounts};
use crate::program::Figure;
use serde::{Deserialize, Serialize};

const SHOWN_FOR_EACH_VERTEX: usize = 5;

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

impl Status {
    /// `spell` is given a vertex and one of its stored keys.
    pub(crate) fn add_hot_keys(&mut self, tasks: &[TaskCounts<'_>], spell: impl Fn(usize, &[u8]) -> Option<String>) {
        for tasks in tasks.chunk_by(|one, next| one.vertex == next.vertex) {
            // A task that cannot keep up takes in no more than the others, so the records that wait for it count too.
            let (vertex, behind) = (tasks[0].vertex, tasks.iter().filter(|task| task.is_behind).count());
            let queued = self.vertices[vertex].queued as f32 / behind as f32;
            let taken = |task: &TaskCounts| task.report.map_or(0, |it| it.recent.get(Figure::Records)) as f32;
            let arrivals = |task: &TaskCounts| taken(task) + if task.is_behind { queued } else { 0.0 };
            let all = tasks.iter().map(arrivals).sum::<f32>().max(1.0);
            let keys =
                tasks.iter().flat_map(|task| task.report.iter().flat_map(|it| &it.keys).map(move |key| (task, key)));
            let mut ranked =
                Vec::from_iter(keys.map(|(task, key)| (key.share * arrivals(task) / all, task.index, key)));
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
    use crate::program::{Figures, FrequentKey};
    use crate::status::{TaskReport, VertexStatus};

    #[test]
    fn a_keys_share_includes_the_records_that_wait_for_its_task() {
        let reports = [("calm", 0.5), ("hot", 1.0)].map(|(key, share)| TaskReport {
            recent: Figures::from_iter([(Figure::Records, 100)]),
            keys: vec![FrequentKey { key: Some(key.into()), share }],
            ..TaskReport::default()
        });
        let tasks = [(0, false), (1, true)].map(|(index, is_behind)| TaskCounts {
            vertex: 0,
            index,
            report: Some(&reports[index as usize]),
            total: None,
            is_behind,
        });
        let mut status =
            Status { vertices: vec![VertexStatus { queued: 300, ..Default::default() }], ..Status::default() };
        status.add_hot_keys(&tasks, |_, key| String::from_utf8(key.into()).ok());
        let hot =
            |key: &str, percent, task, task_percent| HotKey { key: Some(key.into()), percent, task, task_percent };
        assert_eq!(status.vertices[0].hot_keys, [hot("hot", 80.0, 1, 100), hot("calm", 10.0, 0, 50)]);
    }
}
