//! All that a worker holds for one role. Dropping it frees the lot and ends its background tasks.

pub(crate) mod broadcast_cache;
pub(crate) mod errands;
pub(crate) mod pending_changes;
pub(crate) mod queries;
mod startup;

pub(crate) use startup::Startup;

use super::Process;
use super::health::disk_space::DiskSpace;
use super::sink::Sink;
use super::task::TaskRunner;
use crate::ledger::pages::LedgerPages;
use crate::restore::keeper::Keeper;
use pending_changes::PendingChanges;
use queries::Loan;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_plan::program::BroadcastCache;
use tarn_protocol::worker::Backpressure;
use tarn_protocol::{Halt, Repairs, Role};
use tarn_runtime::threads::{BackgroundTask, die};
use tarn_state::{Mark, PendingSnapshot, Promise, Scrub, Snapshot, State};

/// Changes that wait to be applied go to disk beyond this, as they do while a large state is being copied.
const UNAPPLIED_MEMORY_BYTES_MAX: u64 = 16 << 20;
/// Or beyond this fraction of the worker's memory. Few standbys use theirs, but one with large rows gets megabytes a cut.
const UNAPPLIED_MEMORY_DIVISOR: u64 = 24;
/// A standby that is further behind holds its primary back, since a takeover would wait for all of it.
const OVERDUE_BYTES_MAX: u64 = 16 << 20;
/// One that is joining does so only to spare its disk.
const JOINING_OVERDUE_BYTES_MAX: u64 = 4 << 30;
/// With no room it still takes this much, so that the cuts of a job that is held up complete, and checkpoints free files.
const OVERDRAFT_BYTES_MAX: u64 = 2 << 20;
/// A cache may never catch up with rows that keep changing. Until its standby has joined, a failure means a rollback.
const DECODING_WAIT_MAX: Duration = Duration::from_secs(20);

pub(crate) struct Replica {
    /// `None` while it is being restored or copied, or is on loan to a query.
    pub state: Option<State>,
    pub loan: Option<Loan>,
    /// A standby's decoded rows, and whether they have followed every change that has been applied.
    pub cache: Option<Box<dyn BroadcastCache>>,
    pub is_cache_current: bool,
    pub pending_changes: PendingChanges,
    /// The changes that a standby has been sent since its disk was full.
    pub overdraft_bytes: u64,
    /// The checkpoint whose cut lies among those changes.
    pub coming_checkpoint: Option<ComingCheckpoint>,
    /// How much is left to apply before the cut of which it is to keep a reserve, and who waits for that.
    pub coming_reserve: Option<(u64, Promise)>,
    /// What fetches the files of the last checkpoint that a standby has reached.
    pub following: Option<BackgroundTask>,
    /// That of the files which it lacks. An upload that outlives the replica holds it too.
    pub keeper: Option<Arc<Keeper>>,
    /// Whether changes have piled up while it was [cut off](State::is_cut_off), and it has yet to catch up.
    pub is_excused: bool,
    /// Dropped when the primary that a standby began with is replaced.
    pub first_primary: Option<tokio::sync::oneshot::Sender<()>>,
    /// What it replays after a rollback.
    pub ledger_pages: Option<Arc<LedgerPages>>,
    /// Where its source must start other than the meta says.
    pub repairs: Repairs,
    /// Whether this standby's rows have yet to catch up for the first time.
    pub is_joining: bool,
    /// When they did, if the protocol has yet to hear of it.
    pub joined_at: Option<Instant>,
    pub startup: Startup,
    pub sink: Option<Sink>,
    /// What a primary knows of its objects in the checkpoint store.
    pub scrub: Arc<Scrub>,
    /// Whether this primary has yet to clear what queued up while it recovered.
    pub is_catching_up: bool,
    /// A restore or a copy, which ends when this is dropped.
    pub _loading_state: Option<BackgroundTask>,
}

pub(crate) struct ComingCheckpoint {
    /// How much is left to apply before it.
    after_bytes: u64,
    follow: Follow,
}

/// Starts to fetch a checkpoint's files, unless that must wait, given where its cut lies among the state's changes.
pub(crate) type Follow = Box<dyn FnOnce(Mark) -> Option<BackgroundTask>>;

pub(crate) fn state_dir(process: &Process, role: Role) -> PathBuf {
    process.dir.join(format!("task-{}-epoch-{}", role.task, role.since))
}

impl Replica {
    pub fn new(process: &Process, role: Role, keeper: Keeper, background: BackgroundTask, is_joining: bool) -> Replica {
        process.list_disk();
        let memory_bytes =
            (process.job.usable_memory_bytes() / UNAPPLIED_MEMORY_DIVISOR).min(UNAPPLIED_MEMORY_BYTES_MAX);
        let pending_changes = PendingChanges::new(state_dir(process, role), memory_bytes as usize);
        Replica {
            keeper: Some(keeper.into()),
            _loading_state: Some(background),
            is_joining,
            ..Replica::with(pending_changes)
        }
    }

    /// One that has nothing else.
    pub fn with(pending_changes: PendingChanges) -> Replica {
        Replica {
            state: None,
            loan: None,
            cache: None,
            is_cache_current: false,
            pending_changes,
            overdraft_bytes: 0,
            coming_checkpoint: None,
            coming_reserve: None,
            following: None,
            keeper: None,
            is_excused: false,
            first_primary: None,
            ledger_pages: None,
            repairs: Repairs::default(),
            is_joining: false,
            joined_at: None,
            startup: Startup::Passive,
            sink: None,
            scrub: Arc::default(),
            is_catching_up: false,
            _loading_state: None,
        }
    }

    pub fn keeper(&self) -> &Arc<Keeper> {
        self.keeper.as_ref().expect("a replica that has a role has a keeper")
    }

    /// Its state has been restored or copied.
    pub fn load(&mut self, state: State) {
        self.state = Some(state);
        self.assert_files_are_kept();
    }

    pub fn change_role(&mut self, role: Role) {
        self.keeper().change_role(role);
        self.assert_files_are_kept();
    }

    fn assert_files_are_kept(&self) {
        self.state.iter().for_each(|state| self.keeper().assert_has(state.tails().missing()));
    }

    /// Whether it is yet to get files or rows without which its task is not protected.
    pub fn is_incomplete(&self) -> bool {
        let is_warming = !self.startup.is_running() && self.state.as_ref().is_some_and(State::is_warming);
        self.keeper().is_filling() || self.lacks_files() && !self.keeper().is_thin() || is_warming || self.is_excused
    }

    /// The code and the state of a primary that has started.
    pub fn at_work(&mut self) -> Option<(&mut TaskRunner, &mut State)> {
        self.startup.running_mut().zip(self.state.as_mut())
    }

    /// Lets stages that are loading go on, and lets them run once they are done. An error ends them.
    pub fn load_until(&mut self, deadline: Instant) -> Result<(), Halt> {
        self.startup = match std::mem::take(&mut self.startup) {
            Startup::Loading(mut stages) => {
                let state = self.state.as_mut().expect("a primary starts once its state is here");
                if state.can_reach_files() && stages.load_until(deadline, state)? {
                    Startup::Running(stages)
                } else {
                    Startup::Loading(stages)
                }
            }
            other => other,
        };
        Ok(())
    }

    /// Takes its state back from the queries that are reading it, if any are.
    pub fn end_loan(&mut self) {
        if let Some(loan) = self.loan.take() {
            self.state = loan.end();
        }
    }

    /// The sizes of its state, if it is a primary that has started.
    pub fn primary_stats(&self) -> Option<tarn_state::Stats> {
        self.startup.running().and(self.state.as_ref()).map(State::stats)
    }

    pub fn is_behind(&self, disk: &DiskSpace) -> bool {
        // One that has joined stops its primary's steps on a full disk, and then has only the rest of a cut to take.
        let has_no_room = if self.is_joining { disk.is_full() } else { disk.is_overdrawn() };
        (has_no_room && self.overdraft_bytes > OVERDRAFT_BYTES_MAX)
            || !self.is_excused
                && self.pending_changes.overdue_bytes()
                    > if self.is_joining { JOINING_OVERDUE_BYTES_MAX } else { OVERDUE_BYTES_MAX }
    }

    /// Whether its task can take no step until the disk has done more. A standby's wait counts only if it holds its primary back.
    pub fn awaits_disk(&self, disk: &DiskSpace, is_log_behind: bool) -> bool {
        self.awaits_disk_as(self.startup.is_running(), disk, is_log_behind)
    }

    fn awaits_disk_as(&self, is_running: bool, disk: &DiskSpace, is_log_behind: bool) -> bool {
        let is_congested = self.state.as_ref().is_some_and(State::is_congested);
        if is_running { is_congested || is_log_behind } else { is_congested && self.is_behind(disk) }
    }

    /// Whether its state lets a primary step.
    pub fn may_step(&self) -> bool {
        self.state.as_ref().is_some_and(|state| !state.is_congested() && state.can_reach_files())
    }

    /// Whether there are changes that could be applied now.
    pub fn can_apply(&self) -> bool {
        let can_take = |state: &State| !state.is_congested() && !state.is_cut_off();
        self.pending_changes.complete_bytes() > 0 && self.state.as_ref().is_some_and(can_take)
    }

    /// Whether steps, or a takeover that may come, are waiting for its upkeep.
    pub fn is_pressing(&self) -> bool {
        self.can_apply() && !self.is_joining || self.state.as_ref().is_some_and(State::is_congested)
    }

    pub fn is_up_to_date(&self) -> bool {
        self.state.is_some() && self.pending_changes.complete_bytes() == 0
    }

    /// Whether the event loop may read all its rows: they are up to date, and no read would wait for the object store.
    pub fn is_readable(&self) -> bool {
        self.is_up_to_date() && !self.lacks_files()
    }

    /// Whether a primary's stages may be started. Broadcast state is decoded whole, so that waits for its files.
    pub fn can_start(&self) -> bool {
        let can_read = if self.cache.is_some() { State::has_all_files } else { State::can_reach_files };
        self.state.as_ref().is_some_and(can_read) && self.is_up_to_date()
    }

    /// Whether it is a primary whose files have yet to come.
    pub fn leads_without_files(&self) -> bool {
        self.startup.is_running() && self.lacks_files()
    }

    fn lacks_files(&self) -> bool {
        self.state.as_ref().is_some_and(|state| !state.has_all_files())
    }

    pub fn is_cache_behind(&self) -> bool {
        self.cache.is_some() && !self.is_cache_current
    }

    /// True once, when this standby could first take over without delay, or has waited too long for its cache.
    pub fn take_news_of_joining(&mut self, now: Instant) -> bool {
        if self.is_up_to_date() && std::mem::take(&mut self.is_joining) {
            self.joined_at = Some(now);
        }
        let is_decoding = self.is_cache_behind() && !self.lacks_files();
        self.joined_at.take_if(|at| !is_decoding || now >= *at + DECODING_WAIT_MAX).is_some()
    }

    pub fn apply_until(&mut self, deadline: Instant) {
        // It could not take over without the store anyway. So its changes wait on its disk, and do not hold its primary back.
        self.is_excused = self.pending_changes.overdue_bytes() > OVERDUE_BYTES_MAX / 2
            && (self.is_excused || self.state.as_ref().is_some_and(State::is_cut_off));
        self.follow_if_at_checkpoint();
        while self.can_apply() && Instant::now() < deadline {
            self.apply_one();
            self.follow_if_at_checkpoint();
        }
    }

    /// The complete changes that it has now end at a checkpoint's cut. An earlier checkpoint that it has yet to reach is skipped.
    pub fn follow_when_applied(&mut self, follow: Follow) {
        self.coming_checkpoint = Some(ComingCheckpoint { after_bytes: self.pending_changes.complete_bytes(), follow });
    }

    /// The complete changes that it has now end at a checkpoint's cut, of which it is to keep a [reserve](State::reserve).
    pub fn reserve_when_applied(&mut self) -> PendingSnapshot {
        let (promise, reserve) = PendingSnapshot::new();
        self.coming_reserve = Some((self.pending_changes.complete_bytes(), promise));
        reserve
    }

    /// A fetch that is still under way is left to end. If each made way for the next, none might ever end.
    fn follow_if_at_checkpoint(&mut self) {
        let Some(state) = &mut self.state else { return };
        let coming = self.coming_checkpoint.take_if(|coming| coming.after_bytes == 0);
        let reserve = self.coming_reserve.take_if(|(after_bytes, _)| *after_bytes == 0);
        if coming.is_none() && reserve.is_none() {
            return;
        }
        let mark = state.mark();
        reserve.into_iter().for_each(|(_, promise)| state.reserve(mark, promise));
        if let Some(coming) = coming.filter(|_| self.following.as_ref().is_none_or(BackgroundTask::is_finished)) {
            self.following = (coming.follow)(mark);
        }
    }

    /// Its primary has been replaced.
    pub fn stop_following(&mut self) {
        (self.coming_checkpoint, self.following, self.first_primary) = (None, None, None);
    }

    /// Puts its primary's files in the place of its own changes up to `mark`.
    pub fn follow(&mut self, mark: Mark, snapshot: Snapshot) {
        self.end_loan();
        self.keeper().assert_has(snapshot.view().missing());
        self.state.as_mut().expect("it has been marked").follow(mark, snapshot);
    }

    /// What keeps a primary from taking records, of the things that the protocol does not know.
    pub fn backpressure(&self) -> Option<Backpressure> {
        if self.state.as_ref()?.is_congested() {
            return Some(Backpressure::Disk);
        }
        let running = self.startup.running()?;
        (!running.has_room()).then_some(Backpressure::Lookups).or_else(|| running.backpressure())
    }

    /// A slice of the state's upkeep. Returns whether there is more to do at once.
    pub fn maintain(&mut self) -> bool {
        self.state.as_mut().is_some_and(|state| state.maintain().unwrap_or_else(|error| die(error)))
    }

    fn apply_one(&mut self) {
        let state = self.state.as_mut().expect("changes are applied only once the state is here");
        let Some(chunk) = self.pending_changes.pop().unwrap_or_else(|error| die(error)) else { return };
        state.apply(&chunk).unwrap_or_else(|error| die(error));
        self.coming_checkpoint.iter_mut().for_each(|coming| coming.after_bytes -= chunk.len() as u64);
        self.coming_reserve.iter_mut().for_each(|(after_bytes, _)| *after_bytes -= chunk.len() as u64);
        self.cache.iter_mut().for_each(|cache| cache.note_changes(&chunk));
        self.is_cache_current = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::path::Path;
    use tarn_state::Pool;

    /// One whose state is congested, or not, as the function says. Its rows fit unless the pool leaves room for others.
    fn with_congestion(dir: &Path) -> (Replica, impl Fn(bool) + use<>) {
        let pool = Pool::new(16 << 20).unwrap();
        let (mut state, mut rows) = (State::create(&pool, dir.join("task")), Vec::new());
        for key in 0..9000_usize {
            state.resolve(&[&key.to_le_bytes()], &mut rows).unwrap();
            state.set(rows[key], 0, &[1; 1000]);
        }
        state.end_step();
        state.maintain().unwrap();
        let replica = Replica { state: Some(state), ..Replica::with(PendingChanges::new(dir.into(), 1 << 30)) };
        (replica, move |is_congested| pool.leave_room_for(if is_congested { usize::MAX } else { 0 }))
    }

    #[test]
    fn a_primary_waits_for_the_disk_while_its_state_or_the_sent_log_stops_it() {
        let dir = tempfile::tempdir().unwrap();
        let (disk, (replica, set_congested)) = (DiskSpace::new(dir.path()).unwrap(), with_congestion(dir.path()));
        let waits = || [false, true].map(|is_log_behind| replica.awaits_disk_as(true, &disk, is_log_behind));
        assert_eq!((replica.may_step(), waits()), (true, [false, true]));
        set_congested(true);
        assert_eq!((replica.may_step(), waits()), (false, [true, true]));
        set_congested(false);
        assert_eq!((replica.may_step(), waits()), (true, [false, true]));
    }

    #[test]
    fn a_standby_waits_for_the_disk_only_while_it_holds_its_primary_back() {
        let dir = tempfile::tempdir().unwrap();
        let (disk, (mut replica, set_congested)) = (DiskSpace::new(dir.path()).unwrap(), with_congestion(dir.path()));
        // The sent log is behind throughout, which is nothing to a standby.
        let waits = |replica: &Replica| replica.awaits_disk(&disk, true);
        let chunk = with_congestion(&dir.path().join("primary")).0.state.unwrap().cut(true).remove(0);
        let add_cut = |replica: &mut Replica| {
            replica.pending_changes.push(chunk.clone()).unwrap();
            replica.pending_changes.complete(chunk.len() as u64);
        };
        set_congested(true);
        while replica.pending_changes.overdue_bytes() <= OVERDUE_BYTES_MAX {
            assert!(!waits(&replica));
            add_cut(&mut replica);
        }
        add_cut(&mut replica);
        assert!(waits(&replica));

        // It is as far behind, but not for want of the disk.
        set_congested(false);
        assert!(!waits(&replica));
    }
}
