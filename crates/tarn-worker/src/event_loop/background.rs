//! The work of a round that no record waits for.

use super::EventLoop;
use crate::metrics::readings;
use crate::replica::Replica;
use crate::schedule::memory_limit::resident_bytes;
use std::time::Instant;
use tarn_protocol::Role;
use tarn_protocol::worker::Event;

impl EventLoop {
    /// If so, the next round follows without a pause.
    pub(super) fn has_pressing_background_work(&self) -> bool {
        self.driver.replicas.values().any(Replica::is_pressing)
    }

    /// Ends a round that `started` then, and has nothing else to do until `spare_until`. Returns whether there is more.
    pub(super) fn do_background_work(&mut self, started: Instant, spare_until: Instant) -> bool {
        self.driver.scheduler.begin_background(started, spare_until);
        let EventLoop { process, worker, driver, maintenance, headroom, .. } = self;
        let meta_of = |role| worker.applied_meta(role).map(|meta| &meta[..]);
        let lacks_memory = || headroom.is_overdrawn(resident_bytes().unwrap_or(0));
        let has_more = maintenance.run(driver.replicas.values_mut().collect(), &driver.scheduler)
            | driver.caches.tend(&mut driver.replicas, meta_of, &driver.scheduler, lacks_memory)
            | driver.uploads.maintain();
        let caught_up: Vec<Role> = driver
            .replicas
            .iter_mut()
            .filter_map(|(role, it)| it.take_news_of_joining(started).then_some(*role))
            .collect();
        let uncut_bytes = driver.replicas.values().filter_map(|replica| Some(replica.state.as_ref()?.uncut_bytes()));
        driver.needs_cut = uncut_bytes.sum::<usize>() >= process.job.uncut_bytes_max();
        let stranded_bytes = driver.replicas.values().map(|replica| replica.pending_changes.stranded_bytes()).sum();
        driver.lacks_room = process.disk_space.lacks_room(stranded_bytes);
        caught_up.into_iter().for_each(|role| worker.on_event(process.clock.now(), driver, Event::CaughtUp(role)));
        let is_log_behind = driver.archive.is_behind();
        let awaits_disk = driver.replicas.values().any(|it| it.awaits_disk(&process.disk_space, is_log_behind));
        worker.on_disk_wait(process.disk_probe.describe(awaits_disk));
        let backpressure = driver.backpressure();
        driver.gauges.sample(started, worker, &driver.replicas, backpressure);
        if self.meter.elapsed() >= process.job.settings.silence / 2 {
            process.lending.review(&process.counters);
            readings::take(process, worker, driver, &mut self.meter, headroom);
            if process.disk_space.spare_bytes().is_none() {
                driver.replicas.values().filter_map(|it| it.state.as_ref()).for_each(|state| state.clear_trail());
            }
            self.process.local.review(&self.worker, &self.process);
        }
        has_more | self.queries.tend(&self.worker, &mut self.driver.replicas)
    }

    pub(super) fn tell_of_local_copies(&mut self) {
        if let Some(copies) = self.process.local.take_news() {
            self.worker.on_event(self.process.clock.now(), &mut self.driver, Event::LocalCopies(copies));
        }
    }
}
