//! Keeps each standby's [`BroadcastCache`] in step with its rows, between the worker's rounds.
//!
//! One that cannot be kept is given up. That loses nothing: a new primary then decodes the rows itself.

use super::Replica;
use crate::schedule::{Scheduler, Work};
use std::collections::BTreeMap;
use std::time::Instant;
use tarn_plan::program::BroadcastCache;
use tarn_plan::task_meta::TaskMeta;
use tarn_protocol::{Role, TaskId};

/// How many values are freed between two looks at the clock.
const FREED_AT_ONCE: usize = 1024;

#[derive(Default)]
pub(crate) struct BroadcastCaches {
    /// What is left of those that have ended. To free a large one in one go would hold the event loop up.
    garbage: Vec<Box<dyn Iterator<Item = ()>>>,
}

impl BroadcastCaches {
    pub fn discard(&mut self, cache: Option<Box<dyn BroadcastCache>>) {
        self.garbage.extend(cache.map(BroadcastCache::into_garbage));
    }

    /// Returns whether there is more to do at once.
    pub fn tend<'a>(
        &mut self,
        replicas: &mut BTreeMap<Role, Replica>,
        meta_of: impl Fn(Role) -> Option<&'a [u8]>,
        scheduler: &Scheduler,
        lacks_memory: impl Fn() -> bool,
    ) -> bool {
        let (mut has_more, deadline) =
            (self.free_some(scheduler.deadline(Work::Free)), scheduler.deadline(Work::Decode));
        for (role, replica) in replicas.iter_mut().filter(|(_, it)| it.is_cache_behind() && it.is_readable()) {
            let Some(meta) = meta_of(*role) else { continue };
            has_more |= !self.follow_until(role.task, replica, meta, deadline);
            if replica.cache.as_ref().is_some_and(|cache| cache.rows() > 0) && lacks_memory() {
                self.give_up(role.task, replica, "this worker has used up its memory; give it more");
            }
        }
        has_more
    }

    /// The replica's state must be at the cut that gave `meta`. Returns whether nothing is left to do.
    pub fn follow_until(&mut self, task: TaskId, replica: &mut Replica, meta: &[u8], deadline: Instant) -> bool {
        let (Some(cache), Some(state)) = (&mut replica.cache, &replica.state) else { return true };
        let meta = if meta.is_empty() { Ok(TaskMeta::default()) } else { postcard::from_bytes(meta) };
        let followed = meta.map_err(|error| error.to_string()).and_then(|meta| {
            cache.follow(&meta.stages, state, &|| Instant::now() < deadline).map_err(|failure| failure.to_string())
        });
        match followed {
            Ok(is_current) => replica.is_cache_current = is_current,
            Err(reason) => self.give_up(task, replica, &reason),
        }
        !replica.is_cache_behind()
    }

    fn give_up(&mut self, task: TaskId, replica: &mut Replica, reason: &str) {
        tracing::warn!("a takeover of task {task} will have to wait while its broadcast state is decoded: {reason}");
        self.discard(replica.cache.take());
    }

    /// Returns whether any is left.
    fn free_some(&mut self, deadline: Instant) -> bool {
        while let Some(garbage) = self.garbage.last_mut() {
            if garbage.take(FREED_AT_ONCE).count() < FREED_AT_ONCE {
                self.garbage.pop();
            }
            if Instant::now() >= deadline {
                break;
            }
        }
        !self.garbage.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::pending_changes::PendingChanges;
    use std::time::Duration;
    use tarn_plan::program::Failure;
    use tarn_protocol::Epoch;
    use tarn_state::{Pool, State};

    /// Needs so many calls to catch up, and one more for each chunk. With `None` it fails.
    struct Lagging(Option<usize>);

    impl BroadcastCache for Lagging {
        fn note_changes(&mut self, _: &[u8]) {
            self.0 = self.0.map(|calls| calls + 1);
        }

        fn follow(&mut self, _: &[u8], _: &State, _: &dyn Fn() -> bool) -> Result<bool, Failure> {
            let failure = || Failure::Stage { stage: "rules".into(), reason: "it panicked".into() };
            let calls = self.0.as_mut().ok_or_else(failure)?;
            *calls -= 1;
            Ok(*calls == 0)
        }

        fn rows(&self) -> usize {
            1
        }

        fn into_garbage(self: Box<Self>) -> Box<dyn Iterator<Item = ()>> {
            Box::new(std::iter::empty())
        }
    }

    /// Gives a new standby one chunk. Returns how many rounds of a second it takes to join, and whether it still has its cache.
    fn catch_up(cache: Lagging, lacks_memory: bool) -> (u64, bool) {
        let (dir, pool) = (tempfile::tempdir().unwrap(), Pool::new(1 << 30).unwrap());
        let [mut primary, standby] = ["primary", "standby"].map(|name| State::create(&pool, dir.path().join(name)));
        let mut rows = Vec::new();
        primary.resolve(&[b"key"], &mut rows).unwrap();
        primary.set(rows[0], 0, b"value");
        let chunk = primary.cut(true).remove(0);
        let mut replica = Replica::with(PendingChanges::new(dir.path().join("changes"), 1 << 20));
        replica.cache = Some(Box::new(cache));
        (replica.state, replica.is_joining, replica.is_cache_current) = (Some(standby), true, true);
        replica.pending_changes.push(chunk.clone()).unwrap();
        replica.pending_changes.complete(chunk.len() as u64);
        replica.apply_until(Instant::now() + Duration::from_secs(3600));

        let role = Role { task: TaskId(0), since: Epoch::default() };
        let (mut replicas, mut caches, mut rounds) = (BTreeMap::from([(role, replica)]), BroadcastCaches::default(), 0);
        let began = Instant::now();
        let scheduler = Scheduler::new(Default::default(), began);
        while !replicas.get_mut(&role).unwrap().take_news_of_joining(began + Duration::from_secs(rounds)) {
            caches.tend(&mut replicas, |_| Some(&[]), &scheduler, || lacks_memory);
            rounds += 1;
        }
        (rounds, replicas[&role].cache.is_some())
    }

    #[test]
    fn a_standby_joins_once_its_cache_has_followed_or_has_failed_or_memory_has_run_out() {
        assert_eq!(catch_up(Lagging(Some(2)), false), (3, true));
        assert_eq!(catch_up(Lagging(Some(2)), true), (1, false));
        assert_eq!(catch_up(Lagging(None), false), (1, false));
    }

    #[test]
    fn a_standby_whose_cache_cannot_keep_up_joins_all_the_same() {
        assert_eq!(catch_up(Lagging(Some(1000)), false), (20, true));
    }
}
