//! The shape of a job, as far as the protocol cares: which tasks exist, and which send to which.

use crate::TaskId;
use serde::{Deserialize, Serialize};

/// A vertex's place in its [`Topology`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VertexId(pub usize);

/// A run of fused stages. Each of its tasks has one channel from every task of every upstream vertex.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vertex {
    /// How many tasks it has.
    pub parallelism: u32,
    /// Who sends to it: earlier vertices, in ascending order, each named once.
    pub upstreams: Vec<VertexId>,
    /// Whether its tasks commit output.
    pub sink: bool,
}

/// An acyclic graph of vertices. Tasks are numbered vertex by vertex.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topology {
    vertices: Vec<Vertex>,
    /// The first task of each vertex, and then the number of tasks.
    starts: Vec<u32>,
    /// For each vertex, the one that has its tasks' partners.
    partners: Vec<Option<VertexId>>,
}

impl Topology {
    /// # Panics
    /// If a vertex has no tasks, or its upstreams are not earlier vertices in ascending order.
    pub fn new(vertices: Vec<Vertex>) -> Topology {
        let (mut starts, mut partners) = (vec![0], vec![None; vertices.len()]);
        for (id, vertex) in vertices.iter().enumerate() {
            assert!(vertex.parallelism > 0, "vertex {id} has no tasks");
            let ordered = vertex.upstreams.iter().chain([&VertexId(id)]).is_sorted_by(|a, b| a < b);
            assert!(ordered, "the upstreams of vertex {id} are out of order");
            starts.push(starts[id] + vertex.parallelism);
            let is_free_source = |source: &&VertexId| {
                let Vertex { parallelism, upstreams, .. } = &vertices[source.0];
                upstreams.is_empty() && *parallelism == vertex.parallelism && partners[source.0].is_none()
            };
            if let Some(source) = vertex.upstreams.iter().find(is_free_source) {
                (partners[source.0], partners[id]) = (Some(VertexId(id)), Some(*source));
            }
        }
        Topology { vertices, starts, partners }
    }

    /// Every vertex, in order.
    pub fn vertices(&self) -> &[Vertex] {
        &self.vertices
    }

    /// How many tasks the job has.
    pub fn task_count(&self) -> usize {
        self.starts[self.vertices.len()] as usize
    }

    /// Every task, in order.
    pub fn tasks(&self) -> impl Iterator<Item = TaskId> + use<> {
        (0..self.task_count() as u32).map(TaskId)
    }

    /// The tasks of one vertex, in order.
    pub fn tasks_of(&self, vertex: VertexId) -> impl Iterator<Item = TaskId> + use<> {
        (self.starts[vertex.0]..self.starts[vertex.0 + 1]).map(TaskId)
    }

    /// A task's vertex, and its index among that vertex's tasks.
    pub fn locate(&self, task: TaskId) -> (VertexId, u32) {
        let vertex = self.starts.partition_point(|start| *start <= task.0) - 1;
        (VertexId(vertex), task.0 - self.starts[vertex])
    }

    /// Whether this task's sink, if it has one, commits the frontier as soon as calls that write wait for that (rule 14).
    pub fn settles(&self, task: TaskId) -> bool {
        self.locate(task).1 == 0
    }

    /// The task that should share a worker with this one. A source task and the task of the same index in the first
    /// vertex that it feeds are each other's partners, if the two vertices have the same parallelism.
    pub fn partner(&self, task: TaskId) -> Option<TaskId> {
        let (vertex, index) = self.locate(task);
        self.partners[vertex.0].map(|other| TaskId(self.starts[other.0] + index))
    }

    /// Each source task that has a partner, with that partner.
    pub fn pairs(&self) -> impl Iterator<Item = (TaskId, TaskId)> {
        self.tasks().filter_map(|task| Some((task, self.partner(task).filter(|partner| *partner > task)?)))
    }

    /// Whether a task commits output.
    pub fn is_sink(&self, task: TaskId) -> bool {
        self.vertices[self.locate(task).0.0].sink
    }

    /// The vertices that `vertex` sends to, in ascending order.
    pub fn downstreams(&self, vertex: VertexId) -> impl Iterator<Item = VertexId> {
        (0..self.vertices.len()).filter(move |id| self.vertices[*id].upstreams.contains(&vertex)).map(VertexId)
    }

    /// The tasks that send to `task`, in ascending order. A task's *inputs* are numbered by this list.
    pub fn producers(&self, task: TaskId) -> Vec<TaskId> {
        self.vertices[self.locate(task).0.0].upstreams.iter().flat_map(|vertex| self.tasks_of(*vertex)).collect()
    }

    /// How many tasks send to `task`.
    pub fn input_count(&self, task: TaskId) -> usize {
        let upstreams = &self.vertices[self.locate(task).0.0].upstreams;
        upstreams.iter().map(|vertex| self.vertices[vertex.0].parallelism as usize).sum()
    }

    /// The tasks that `task` sends to, in ascending order. A task's *channels* are numbered by this list.
    pub fn consumers(&self, task: TaskId) -> Vec<TaskId> {
        self.downstreams(self.locate(task).0).flat_map(|vertex| self.tasks_of(vertex)).collect()
    }
}

/// Where `task` is among items that are in order of their tasks.
///
/// They are mostly all the tasks of one vertex or two, so counting from either end finds it with one cache miss, where
/// a search of 512 takes nine.
pub(crate) fn place_of<T>(items: &[T], task: TaskId, task_of: impl Fn(&T) -> TaskId) -> Option<usize> {
    let is_there = |place: &usize| items.get(*place).is_some_and(|item| task_of(item) == task);
    let from_start = task.index().checked_sub(task_of(items.first()?).index()).filter(is_there);
    let from_end = || (items.len() - 1 + task.index()).checked_sub(task_of(items.last()?).index()).filter(is_there);
    from_start.or_else(from_end).or_else(|| items.binary_search_by_key(&task, &task_of).ok())
}
