//! Event time. Watermarks go up with reports and come down with ticks, so that no channel carries anything periodic.
//!
//! That way is shorter than the records', so `replica/primary/watermarks.rs` lets a watermark take it only once they have arrived.

use crate::{TaskId, Tick, Topology, VertexId};
use serde::{Deserialize, Serialize};

/// The event time before which a stream expects to have no more records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    /// In microseconds since 1970.
    pub time_us: u64,
    /// The stream has gone quiet, and other streams should not wait for it.
    pub is_idle: bool,
    /// Where sources take turns to be loaded: the stream has passed on all that those of lower turns held at first.
    pub loaded: u8,
    /// The *read mark*: the stream has passed on all that its sources' stores had at this time of the job's clock. It is
    /// 0 unless a later stage needs to know that a record is no longer on its way. It goes back when a source moves.
    pub read_us: u64,
    /// It concerns only the way between tasks, so it is left out where a stage stores a watermark. See [`with_backlog`].
    #[serde(skip)]
    pub backlog: Backlog,
}

/// How far a stream has come in a backlog that is merged by time. The default is that of one which takes no part in any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// The stream has passed on the backlog's records before this time.
    pub unread_us: u64,
    /// Whether any of its partitions is behind, or any of its tasks waits for a merge, so that all sources must take part.
    pub is_behind: bool,
    /// The weightiest reason that any of its sources has had to take part.
    pub cause: BacklogCause,
    /// The time up to which all its sources could read at little cost. None reads beyond the lowest such offer.
    pub offer_us: u64,
    /// The time up to which any of its sources has read. All read that far before they stop. In what a source's own step is
    /// told, it is the time up to which that step may read.
    pub horizon_us: u64,
    /// Whether any of its sources may yet raise that, since it is not stopping.
    pub goes_on: bool,
    /// The stream has passed on what a watermark of this time releases on the way to `features`. Its own watermark is lower
    /// while records wait on another branch.
    pub released_us: u64,
}

/// Why a backlog is being merged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BacklogCause {
    /// None is, or only a later task has asked for it.
    #[default]
    Unknown,
    /// History is being sent, and is read as it comes. Live records need not wait for it.
    History,
    /// Input has waited, so a live record would lack earlier ones.
    Waiting,
}

impl Backlog {
    /// The highest [`unread_us`](Self::unread_us) of a merge that goes on.
    pub const ALL_READ_US: u64 = u64::MAX - 1;

    /// That of a source which has read all, but still delays the watermark that came of that.
    pub const DELAYED_US: u64 = Backlog::ALL_READ_US - 1;

    /// That of a stream which has passed on all that it had, and leaves the merge or is never waited for.
    pub const NONE: Backlog = Backlog {
        unread_us: u64::MAX,
        is_behind: false,
        cause: BacklogCause::Unknown,
        offer_us: u64::MAX,
        horizon_us: 0,
        goes_on: false,
        released_us: u64::MAX,
    };

    /// Whether later tasks may be holding records until it moves.
    pub fn is_under_way(self) -> bool {
        (1..=Backlog::ALL_READ_US).contains(&self.unread_us)
    }
}

/// Encodes a whole [`Watermark`], for `#[serde(with)]`.
pub mod with_backlog {
    use super::Watermark;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    /// Writes the backlog after the rest.
    pub fn serialize<S: Serializer>(watermark: &Watermark, serializer: S) -> Result<S::Ok, S::Error> {
        (watermark, watermark.backlog).serialize(serializer)
    }

    /// Reads what [`serialize`] wrote.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Watermark, D::Error> {
        Deserialize::deserialize(deserializer).map(|(watermark, backlog)| Watermark { backlog, ..watermark })
    }
}

impl Watermark {
    /// That of a stream which nothing ever waits for.
    pub const ABSENT: Watermark = Watermark {
        time_us: 0,
        is_idle: true,
        loaded: Watermark::ALL_LOADED,
        read_us: u64::MAX,
        backlog: Backlog::NONE,
    };

    /// Higher than any source's turn.
    pub const ALL_LOADED: u8 = u8::MAX;

    /// The same, for a partition that counts as idle only because it has handed event time on to a later source. The stages
    /// that no later source feeds must still wait for it, once any of its stream's partitions [goes on](Self::GOES_ON).
    pub const HANDED_OVER: u8 = Watermark::ALL_LOADED - 1;

    /// The same again, once that partition has had a later record. Every turn is lower.
    pub const GOES_ON: u8 = Watermark::HANDED_OVER - 1;

    /// That of a stream which is not idle.
    pub fn at(time_us: u64) -> Watermark {
        Watermark { time_us, ..Watermark::default() }
    }

    /// That of two streams together. If both are idle, neither waits for the other.
    pub fn beside(self, other: Watermark) -> Watermark {
        let rank = |one: &Watermark| (one.is_idle, if one.is_idle { !one.time_us } else { one.time_us });
        let Watermark { time_us, is_idle, .. } = std::cmp::min_by_key(self, other, rank);
        Watermark { time_us, is_idle, ..self.lower(other) }
    }

    /// That of two parts of one source together.
    pub fn beside_part(self, other: Watermark) -> Watermark {
        let (least, most) = if self.loaded < other.loaded { (self, other) } else { (other, self) };
        match (least.loaded, most.loaded) {
            (Watermark::GOES_ON | Watermark::HANDED_OVER, Watermark::ALL_LOADED) => {
                Watermark { time_us: least.time_us, ..self.lower(other) }
            }
            (Watermark::GOES_ON, _) => self.lower(other),
            _ => self.beside(other),
        }
    }

    /// That of two streams that follow the same input. One that is idle further back has only not caught up yet.
    pub fn lower(self, other: Watermark) -> Watermark {
        Watermark {
            time_us: self.time_us.min(other.time_us),
            is_idle: self.is_idle && other.is_idle,
            loaded: self.loaded.min(other.loaded),
            read_us: self.read_us.min(other.read_us),
            backlog: Backlog {
                unread_us: self.backlog.unread_us.min(other.backlog.unread_us),
                is_behind: self.backlog.is_behind || other.backlog.is_behind,
                cause: self.backlog.cause.max(other.backlog.cause),
                offer_us: self.backlog.offer_us.min(other.backlog.offer_us),
                horizon_us: self.backlog.horizon_us.max(other.backlog.horizon_us),
                goes_on: self.backlog.goes_on || other.backlog.goes_on,
                released_us: self.backlog.released_us.min(other.backlog.released_us),
            },
        }
    }
}

/// A watermark that a step acted on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reliance {
    /// Its time.
    pub time_us: u64,
    /// The [tick](crate::message::Beat::as_of) that it came with, if the step was the first to be told this time.
    pub as_of: Option<Tick>,
}

/// For each vertex that has one, the watermark of some of its tasks or of all. It is empty in a job with no event time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Watermarks(Vec<Entry>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Entry {
    vertex: VertexId,
    is_source: bool,
    #[serde(with = "with_backlog")]
    watermark: Watermark,
}

impl Watermarks {
    /// Counts in one task's.
    pub fn add(&mut self, topology: &Topology, task: TaskId, watermark: Watermark) {
        let vertex = topology.locate(task).0;
        self.add_entry(Entry { vertex, is_source: topology.vertices()[vertex.0].upstreams.is_empty(), watermark });
    }

    /// Counts in those of more tasks. It does no harm to count a task twice.
    pub(crate) fn merge(&mut self, other: &Watermarks) {
        other.0.iter().for_each(|entry| self.add_entry(*entry));
    }

    fn add_entry(&mut self, new: Entry) {
        match self.0.binary_search_by_key(&new.vertex, |entry| entry.vertex) {
            Err(index) => self.0.insert(index, new),
            Ok(index) if new.is_source => self.0[index].watermark = self.0[index].watermark.beside_part(new.watermark),
            Ok(index) => self.0[index].watermark = self.0[index].watermark.lower(new.watermark),
        }
    }

    /// The watermark of all that is sent to `task`, if these are all tasks' and each of its upstreams has one.
    pub fn before(&self, topology: &Topology, task: TaskId) -> Option<Watermark> {
        let upstreams = &topology.vertices()[topology.locate(task).0.0].upstreams;
        let may_be_stale = |it: &Entry| it.watermark.is_idle && !it.is_source && upstreams.contains(&it.vertex);
        match upstreams.len() {
            0 => None,
            2.. if self.0.iter().any(may_be_stale) => {
                let mut settled = self.without_stale_idleness(topology);
                let is_live =
                    |it: &Entry| !it.watermark.is_idle && (1..Watermark::GOES_ON).contains(&it.watermark.loaded);
                // A history that goes on may never have caught up, and must not hold back the source that has taken over.
                if settled.0.iter().any(|it| is_live(it) && upstreams.contains(&it.vertex)) {
                    let histories =
                        settled.0.iter_mut().zip(&self.0).filter(|(_, it)| it.watermark.loaded == Watermark::GOES_ON);
                    histories.for_each(|(settled, reported)| *settled = *reported);
                }
                settled.of(upstreams)
            }
            _ => self.of(upstreams),
        }
    }

    /// A waking takes a tick for each vertex, so a short path brings it sooner than a long one. Therefore a vertex counts
    /// as idle only if all that feed it do, and it has caught up with them.
    fn without_stale_idleness(&self, topology: &Topology) -> Watermarks {
        let mut settled = self.clone();
        for (index, entry) in self.0.iter().enumerate() {
            if let Some(input) = settled.of(&topology.vertices()[entry.vertex.0].upstreams) {
                settled.0[index].watermark.is_idle &= input.is_idle && entry.watermark.time_us >= input.time_us;
            }
        }
        settled
    }

    /// The watermark of these vertices' output together, if each has one.
    pub fn of(&self, vertices: &[VertexId]) -> Option<Watermark> {
        let of = |vertex: &VertexId| Some(self.0.iter().find(|entry| entry.vertex == *vertex)?.watermark);
        vertices.iter().try_fold(Watermark::ABSENT, |all, vertex| Some(all.beside(of(vertex)?)))
    }

    /// Whether any vertex [asks for a merge](Backlog::is_behind).
    pub fn is_any_behind(&self) -> bool {
        self.0.iter().any(|entry| entry.watermark.backlog.is_behind)
    }

    /// The lowest [`Watermark::loaded`] of any vertex.
    pub fn loaded(&self) -> Option<u8> {
        self.0.iter().map(|entry| entry.watermark.loaded).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Vertex;

    #[test]
    fn an_idle_source_task_is_passed_over_but_a_later_task_that_is_behind_is_not() {
        let vertex = |id: usize| Vertex {
            parallelism: 2,
            upstreams: Vec::from_iter(id.checked_sub(1).map(VertexId)),
            sink: id == 2,
        };
        let (topology, mut all) = (Topology::new((0..3).map(vertex).collect()), Watermarks::default());
        for first_task in [0, 2] {
            all.add(&topology, TaskId(first_task), Watermark { is_idle: true, ..Watermark::at(10) });
            all.add(&topology, TaskId(first_task + 1), Watermark::at(20));
        }
        let before = [0, 2, 4].map(|task| all.before(&topology, TaskId(task)));
        assert_eq!(before, [None, Some(Watermark::at(20)), Some(Watermark::at(10))]);
    }

    #[test]
    fn the_end_of_a_long_branch_is_idle_only_once_it_has_all_that_its_source_has_read() {
        let upstreams: [&[usize]; 5] = [&[], &[], &[0], &[2], &[1, 3]];
        let vertex = |from: &[usize]| Vertex {
            parallelism: 1,
            upstreams: from.iter().copied().map(VertexId).collect(),
            sink: from.len() == 2,
        };
        let topology = Topology::new(upstreams.map(vertex).into());
        let idle = |time_us| Watermark { is_idle: true, ..Watermark::at(time_us) };
        for (source, expected_us) in [(idle(10), 99), (Watermark::at(10), 10), (Watermark::at(20), 10), (idle(20), 10)]
        {
            let mut all = Watermarks::default();
            for (task, watermark) in (0..).zip([source, Watermark::at(99), idle(10), idle(10)]) {
                all.add(&topology, TaskId(task), watermark);
            }
            assert_eq!(all.before(&topology, TaskId(4)), Some(Watermark::at(expected_us)), "{source:?}");
        }

        let going_on = |time_us| Watermark { loaded: Watermark::GOES_ON, ..idle(time_us) };
        let (live, mut all) = (Watermark { loaded: 1, ..Watermark::at(99) }, Watermarks::default());
        for (task, watermark) in (0..).zip([going_on(20), live, going_on(10), going_on(10)]) {
            all.add(&topology, TaskId(task), watermark);
        }
        assert_eq!(all.before(&topology, TaskId(4)), Some(live), "a history holds no live source back");
    }
}
