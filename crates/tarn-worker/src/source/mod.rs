//! A source task's partitions. A step's decision is which offsets it read; its replay fetches them again,
//! unless the step has [logged the messages](logged_input) too.

mod age;
mod backlog;
pub(crate) mod checkpoint_wait;
pub(crate) mod delay;
mod found;
mod growth;
pub(crate) mod idleness;
pub(crate) mod logged_input;
mod publishing;
pub(crate) mod read_ahead;
mod read_mark;
pub(crate) mod readers;

use super::Process;
use super::inbox::{Call, Note};
use age::{EndWatch, Window};
use backlog::Rest;
use checkpoint_wait::{CheckpointWait, LoadGuard};
use found::Found;
use idleness::Quiet;
use logged_input::{CompactionWatch, InputLogging};
use publishing::Published;
use read_ahead::{Account, Charge};
use read_mark::ReadMark;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;
use tarn_connectors::retry::{Backoff, persist};
use tarn_connectors::{Batch, Error, Input, InputPosition, Landmark, Message};
use tarn_plan::program::{Fetched, Limit, Pace, Share};
use tarn_plan::task_meta::Positions;
use tarn_protocol::worker::{Backpressure, Offer, Waits};
use tarn_protocol::{Cause, Halt, Role, Tick, Watermark};
use tarn_runtime::decisions::{LoggedRead, Read};
use tarn_runtime::starting_offsets::Starting;
use tarn_runtime::status::{PartitionPosition, QUIET_AFTER};
use tarn_runtime::threads::BackgroundTask;
use tarn_threads::Mutex;
use tokio::sync::{SetOnce, mpsc};
use tokio::time::{Instant, sleep_until, timeout_at};

/// How far each partition is read ahead, beyond the batch that is being fetched, if its [`Account`] allows that much.
const AHEAD_BYTES: usize = 1 << 20;
/// After a batch smaller than this, the next fetch waits a little, so that it brings more.
const SMALL_BATCH_BYTES: usize = 64 << 10;
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(5);
/// How long a store must say that it has nothing more before a replay gives up. A leader that has just started shows too
/// little until its followers have caught up or been dropped, which by default takes half a minute at most.
const SHORT_INPUT_PATIENCE: Duration = Duration::from_secs(30);

/// Each partition's next offset.
type Offsets = BTreeMap<u32, u64>;

pub(crate) struct Source {
    origin: Origin,
    partitions: BTreeMap<u32, Partition>,
    found: Found,
    /// Those that were found while it waited for its turn. It takes no place in them yet, which retention might pass.
    awaited: Offsets,
    /// Looks up again where they start.
    refind: Box<dyn FnMut(Vec<u32>) -> BackgroundTask + Send>,
    refinding: Option<BackgroundTask>,
    /// Where the last step stopped, so that a backlog in one partition does not starve the rest.
    turn: u32,
    /// The same for the partitions that wait for a loan.
    urging_turn: u32,
    _publishing: BackgroundTask,
    _watching: BackgroundTask,
    pace: Pace,
    /// By partition, during a merge.
    limits: BTreeMap<u32, Limit>,
    logging: InputLogging,
    /// Only Kafka removes messages that the job has not released.
    load_guard: Option<LoadGuard>,
    /// Once it has read a partition up to something unreadable: the wait before it fails the job.
    failing: Option<CheckpointWait>,
    /// Whether each partition is to be told where it ends.
    finds_ends: bool,
    read_mark: Option<ReadMark>,
}

#[derive(Clone)]
struct Origin {
    process: Arc<Process>,
    input: Arc<dyn Input>,
    stream: String,
    role: Role,
    /// Set once the task wants messages for a step.
    is_needed: Arc<SetOnce<()>>,
    compaction: CompactionWatch,
    checks: readers::Checks,
    starting: Arc<Starting>,
    growth: Arc<growth::Growth>,
    published: Arc<Published>,
}

struct Partition {
    position: u64,
    /// Until the first message has been read, the fetching supplies it.
    landmark: Arc<Mutex<Landmark>>,
    /// Fetched and not yet used up. The first `skip` messages of the first are.
    batches: VecDeque<(Batch, Receipt)>,
    skip: usize,
    fetched_end: u64,
    feed: Feed,
    /// Whether an earlier primary found it idle, and nothing has been read since. Then the count need not start again.
    was_idle: bool,
    /// Whether its store has given this primary messages, or said that it has none.
    is_seen: bool,
    /// Where it ended when this primary first looked.
    end: Arc<OnceLock<u64>>,
    finding_end: Option<BackgroundTask>,
}

/// What comes with a fetched batch.
struct Receipt {
    window: Window,
    _charge: Charge,
}

/// The fetching of a partition from some position on.
struct Feed {
    fetched: mpsc::Receiver<(Batch, Receipt)>,
    account: Arc<Account>,
    quiet: Quiet,
    rest: Arc<Rest>,
    /// Nothing is fetched until this is set.
    is_wanted: Arc<SetOnce<()>>,
    /// Why what follows the last batch that was fetched cannot be read.
    damage: Arc<OnceLock<Halt>>,
    _fetching: BackgroundTask,
}

impl Source {
    /// The task reads the partitions that leave the remainder `index` when divided by `parallelism`.
    pub fn open(
        process: &Arc<Process>,
        input: Arc<dyn Input>,
        stream: &str,
        role: Role,
        (index, parallelism): (u32, u32),
        positions: Positions,
        (starting, checks): (Starting, readers::Checks),
    ) -> Source {
        let ((is_needed, compaction, growth), starting) = (Default::default(), Arc::new(starting));
        let origin = Origin {
            process: process.clone(),
            input,
            stream: stream.to_owned(),
            role,
            is_needed,
            compaction,
            checks,
            starting,
            growth,
            // The last primary may have died before it published these, and a full backlog admits no message to move them.
            published: Arc::new(Published::new(positions.iter().map(|(number, at)| (*number, at.offset)).collect())),
        };
        let publishing = origin.published.clone().run(origin.input.clone(), origin.stream.clone());
        let (finder, found) = mpsc::channel(64);
        let watching = origin.clone().watch(index, parallelism, finder.clone(), positions.keys().copied().collect());
        let at = origin.clone();
        let refind =
            move |numbers| BackgroundTask::start(&at.process.stores, at.clone().refind(numbers, finder.clone()));
        Source {
            partitions: positions
                .into_iter()
                .map(|(number, at)| (number, Partition::open(&origin, number, at)))
                .collect(),
            _watching: BackgroundTask::start(&process.stores, watching),
            logging: InputLogging::new(origin.compaction.clone()),
            origin,
            found: Found::new(found),
            awaited: Offsets::new(),
            refind: Box::new(refind),
            refinding: None,
            turn: 0,
            urging_turn: 0,
            _publishing: BackgroundTask::start(&process.stores, publishing),
            pace: Pace::default(),
            limits: BTreeMap::new(),
            load_guard: process.job.settings.kafka.is_some().then(LoadGuard::default),
            failing: None,
            finds_ends: false,
            read_mark: None,
        }
    }

    /// Finds where each partition ends, so that its [`Share`] can say when it has been read that far.
    pub fn find_ends(&mut self) {
        self.finds_ends = true;
        self.partitions.iter_mut().for_each(|(number, partition)| partition.find_end(&self.origin, *number));
    }

    /// Has it keep a read mark from now on. `share` is as for [`open`](Self::open).
    pub fn keep_read_mark(&mut self, share: (u32, u32)) {
        self.read_mark = Some(ReadMark::start(&self.origin, share));
    }

    /// Its [read mark](Watermark::read_us) after the steps so far.
    pub fn read_us(&self) -> u64 {
        let position = |number| self.partitions.get(&number).map(|it| &it.position).or(self.awaited.get(&number));
        self.read_mark.as_ref().map_or(0, |mark| mark.at(|number| position(number).copied().unwrap_or(0)))
    }

    /// Takes the partitions that have had no message since they were idle, as a replay has left them.
    pub fn go_live(&mut self, dormant: &BTreeSet<u32>) {
        self.partitions.iter_mut().for_each(|(number, partition)| partition.was_idle = dormant.contains(number));
    }

    /// Takes what its stages allow it to read. While it waits for its turn, this gives the watermark to tell them.
    pub fn set_pace(&mut self, pace: Pace, offer: &Offer) -> Option<Watermark> {
        self.pace = pace;
        let Pace::Waiting(news) = self.pace else {
            self.load_guard = None;
            return None;
        };
        let news = news?;
        let loaded = self.load_guard.as_mut().map_or(news.loaded, |guard| guard.admit(news.loaded, offer));
        Some(Watermark { loaded, ..news })
    }

    /// Begins and ends its waits for checkpoints.
    pub fn follow_checkpoints(&mut self, offer: &Offer) {
        self.logging.save_unlogged_reads(offer);
        self.fail_at_damage(offer);
    }

    /// Fails the job at an unreadable batch, but only once a checkpoint has all that came before. `tarn recover` can then
    /// skip that batch and nothing else.
    fn fail_at_damage(&mut self, offer: &Offer) {
        let Some(reason) = self.partitions.values().find_map(|it| it.feed.damage.get().filter(|_| !it.has_unread()))
        else {
            return;
        };
        if self.failing.get_or_insert_with(|| CheckpointWait::begin(offer)).is_over(offer) {
            self.origin.halt(reason.clone());
        }
    }

    /// The tick after which it wants a checkpoint, if it is time to say so.
    pub fn take_checkpoint_request(&mut self) -> Option<Tick> {
        let failing = self.failing.as_mut().and_then(CheckpointWait::take_request);
        let loading = self.load_guard.as_mut().and_then(LoadGuard::take_request);
        failing.max(loading).max(self.logging.take_checkpoint_request())
    }

    pub fn positions(&self) -> Positions {
        let position = |it: &Partition| InputPosition { offset: it.position, landmark: *it.landmark.lock() };
        self.partitions.iter().map(|(number, partition)| (*number, position(partition))).collect()
    }

    /// Its partitions for the status, once it knows them.
    pub fn partition_positions(&self) -> Option<BTreeMap<u32, PartitionPosition>> {
        let of = |it: &Partition| PartitionPosition {
            offset: it.position,
            is_quiet: it.has_waited(QUIET_AFTER),
            is_held: it.feed.quiet.is_held_by_transaction(),
        };
        let awaited =
            self.awaited.iter().map(|(number, at)| (*number, PartitionPosition { offset: *at, ..Default::default() }));
        let all = awaited.chain(self.partitions.iter().map(|(number, partition)| (*number, of(partition))));
        (self.found.is_known() || !self.partitions.is_empty()).then(|| all.collect())
    }

    pub fn is_behind(&self) -> bool {
        let allowed = || self.partitions.iter().filter(|(number, _)| self.pace.allows(**number)).map(|(_, it)| it);
        let has_much = allowed().map(|it| it.batch_bytes(0)).sum::<usize>() >= AHEAD_BYTES;
        let is_full = |it: &Partition| it.feed.fetched.capacity() == 0 || it.batch_bytes(0) >= AHEAD_BYTES;
        allowed().any(|it| is_full(it) || has_much && it.feed.account.is_waiting())
    }

    /// The ages of its oldest unread messages.
    pub fn waits(&mut self) -> Waits {
        let mut waits = Waits { is_unsure: !self.found.is_known() && self.partitions.is_empty(), ..Waits::default() };
        for (number, partition) in &mut self.partitions {
            // A source that is pushed back takes in no batches otherwise.
            while partition.unread().next().is_none() && partition.receive() {}
            partition.is_seen |=
                partition.feed.quiet.has_lasted(Duration::ZERO) || partition.feed.quiet.is_held_by_transaction();
            waits.is_unsure |= !partition.is_seen;
            let oldest = if self.pace.allows(*number) { &mut waits.unread } else { &mut waits.paused };
            *oldest = partition.unread_age(&self.origin).max(*oldest);
        }
        waits
    }

    /// The age of the oldest message of `reads`, before it has moved past them.
    pub fn age_of(&self, reads: &[Read]) -> Option<Duration> {
        reads.iter().filter_map(|read| self.partitions[&read.partition].unread_age(&self.origin)).max()
    }

    pub fn backpressure(&self) -> Option<Backpressure> {
        match &self.pace {
            _ if self.failing.is_some() => Some(Backpressure::Checkpoint),
            _ if self.load_guard.as_ref().is_some_and(LoadGuard::is_waiting) => Some(Backpressure::Checkpoint),
            Pace::Waiting(_) => Some(Backpressure::Loading),
            Pace::Reading { paused } => {
                let has_work = |(number, it): (&u32, &Partition)| !paused.contains(number) && it.has_unread();
                (!paused.is_empty() && !self.partitions.iter().any(has_work)).then_some(Backpressure::Alignment)
            }
        }
    }

    /// Decides what a live step reads: about `budget_bytes`, if that much has arrived.
    pub fn choose(&mut self, mut budget_bytes: usize) -> Vec<Read> {
        let _ = self.origin.is_needed.set(());
        let (mut reads, is_waiting) = (Vec::new(), matches!(self.pace, Pace::Waiting(_)));
        // Where a partition starts is a decision too, so it is logged at once.
        let new = self.found.take().filter(|(partition, _)| !self.partitions.contains_key(partition));
        match is_waiting {
            true => self.awaited.extend(new),
            false => reads.extend(new.map(|(partition, start)| Read { partition, start, length: 0 })),
        }
        reads.iter().for_each(|read| _ = self.awaited.remove(&read.partition));
        if !is_waiting && !self.awaited.is_empty() && self.refinding.is_none() {
            self.refinding = Some((self.refind)(self.awaited.keys().copied().collect()));
        }
        let (later, earlier) = (self.partitions.range(self.turn..), self.partitions.range(..self.turn));
        let numbers = later.chain(earlier).map(|(number, _)| *number);
        for number in numbers.filter(|number| self.pace.allows(*number)).collect::<Vec<_>>() {
            let partition = self.partitions.get_mut(&number).expect("it was just listed");
            let limit = self.limits.get(&number).map_or(u64::MAX, |it| it.end);
            let (start, end) = (partition.position, partition.offer(&mut budget_bytes, limit));
            reads.extend((end > start).then(|| Read { partition: number, start, length: end - start }));
            if budget_bytes == 0 {
                self.turn = number + 1;
                break;
            }
        }
        self.keep_large_batches_coming();
        reads
    }

    /// Loans may all be held by tasks that take no step, or by partitions that are paused until another has been read. So
    /// a source may always have one large batch that it can read, in exchange for those that it cannot.
    fn keep_large_batches_coming(&mut self) {
        let (later, earlier) = (self.partitions.range(self.urging_turn..), self.partitions.range(..self.urging_turn));
        let mut allowed = later.chain(earlier).filter(|(number, _)| self.pace.allows(**number));
        if allowed.clone().any(|(_, it)| it.feed.account.holds_large_batch() || it.feed.account.is_urged()) {
            return;
        }
        let Some((number, next)) = allowed.find(|(_, it)| it.feed.account.is_waiting() && !it.has_unread()) else {
            return;
        };
        next.feed.account.urge();
        self.urging_turn = number + 1;
        let paused = BTreeSet::from_iter(self.partitions.keys().copied().filter(|number| !self.pace.allows(*number)));
        self.give_up_large_batches(|number| paused.contains(&number));
    }

    /// Those of the partitions that `can_wait`. They are fetched again when they are wanted.
    fn give_up_large_batches(&mut self, can_wait: impl Fn(u32) -> bool) {
        for (number, partition) in &mut self.partitions {
            if partition.feed.account.holds_large_batch() && can_wait(*number) {
                partition.rewind(&self.origin, *number);
            }
        }
    }

    /// Ends each of `reads` before its first message that is not ready.
    pub fn screen(&self, reads: &mut Vec<Read>, mut is_ready: impl FnMut(Message<'_>) -> bool) {
        reads.retain_mut(|read| {
            let messages = if read.length > 0 { self.fetched_messages(&[*read]) } else { Vec::new() };
            let Some(unready) = messages.iter().find(|it| !it.is_truncated && !is_ready(it.message)) else {
                return true;
            };
            read.length = unready.offset - read.start;
            read.length > 0
        });
    }

    /// Its partitions as of the step that has just chosen `reads`, once it knows them.
    ///
    /// One is idle only if its store says that it has nothing more, so no backlog, outage or recovery makes it seem so.
    pub fn shares(&self, reads: &[Read], idle_after: Option<Duration>) -> Option<Vec<Share>> {
        let known = self.partitions.iter().map(|(number, partition)| Share {
            partition: *number,
            // It may have a partition that was added while it was away.
            is_idle: idle_after.filter(|_| self.found.is_known()).is_some_and(|time| {
                partition.idle_as_of(if partition.was_idle { Duration::ZERO } else { time }).is_some()
            }),
            is_at_end: partition.end.get().is_some_and(|end| partition.end_of(*number, reads) >= *end),
            reaches_us: (self.limits.get(number))
                .filter(|limit| partition.end_of(*number, reads) >= limit.end)
                .map_or(0, |limit| limit.reaches_us),
        });
        let new = reads.iter().filter(|read| !self.partitions.contains_key(&read.partition));
        let new = new.map(|read| read.partition).chain(self.awaited.keys().copied());
        let new = new.map(|partition| Share { partition, is_idle: false, is_at_end: false, reaches_us: 0 });
        // It is not loaded while it may have partitions that it has not found.
        (self.found.is_known() || !self.partitions.is_empty() && !self.finds_ends).then(|| known.chain(new).collect())
    }

    /// Whether a step would now wait for a partition for which the stages, that were last `told` so, do not.
    ///
    /// A partition that they do wait for is no news, even if it has handed event time on and so counts as idle.
    pub fn has_news(&mut self, told: &[Share]) -> bool {
        // A new primary's watermark is not delayed, so it may have come of whatever was written before its takeover.
        let taken_over_at = *self.origin.process.taken_over_at.lock();
        let as_of = |number| self.partitions.get(&number)?.idle_as_of(Duration::ZERO);
        let is_quiet = |number| as_of(number).is_some_and(|at| at >= taken_over_at);
        self.found.may_have_more()
            || self.origin.checks.is_timed && self.origin.growth.may_have_been_missed(std::time::Instant::now())
            || told.iter().any(|share| share.is_idle && !is_quiet(share.partition))
    }

    /// What the step that has just chosen `reads` must log of them, unless their offsets are enough.
    pub fn log(&self, reads: &[Read]) -> Option<Vec<LoggedRead<'_>>> {
        let log = |read: &Read| match self.partitions.get(&read.partition) {
            Some(partition) => {
                LoggedRead::new(self.fetched_messages(&[*read]), partition.landmark_at(read.start + read.length))
            }
            None => LoggedRead::new(Vec::new(), Landmark::default()),
        };
        (reads.iter().any(|read| read.length > 0) && self.logging.is_on()).then(|| reads.iter().map(log).collect())
    }

    /// A checksum of the last message that each of `reads` has fetched, if any has one.
    pub fn witness(&self, reads: &[Read]) -> Option<u32> {
        let last_of = |read: &Read| {
            let mut batches = self.partitions.get(&read.partition)?.batches.iter().rev();
            batches.find_map(|(batch, _)| batch.checksum_of_last_in(read.offsets().1))
        };
        reads.iter().filter_map(last_of).reduce(|sum, next| sum.rotate_left(1) ^ next)
    }

    /// Fails if a replay has fetched other messages than those of which its step took this [witness](Self::witness).
    pub fn check_witness(&self, reads: &[Read], witness: u32) -> Result<(), Halt> {
        if self.witness(reads) == Some(witness) {
            return Ok(());
        }
        let kind = if self.origin.process.job.settings.kafka.is_some() { "topic" } else { "stream" };
        let places =
            reads.iter().map(Read::offsets).map(|(number, offsets)| format!("{offsets:?} of partition {number}"));
        Err(Halt::store_loss(format!(
            "{kind} {:?} has other messages than the job has read, among offsets {}",
            self.origin.stream,
            Vec::from_iter(places).join(", ")
        )))
    }

    /// Whether all that a step reads has been `logged` or fetched.
    pub fn has(&mut self, reads: &[Read], logged: Option<&[LoggedRead]>) -> bool {
        let mut has_all = true;
        for read in reads {
            let open = || Partition::open(&self.origin, read.partition, InputPosition::starting_at(read.start));
            let partition = self.partitions.entry(read.partition).or_insert_with(open);
            if self.finds_ends {
                partition.find_end(&self.origin, read.partition);
            }
            assert_eq!(partition.position, read.start, "a step starts reading where the last one stopped");
            if logged.is_some() {
                continue;
            }
            let (end, damage) = (read.start + read.length, partition.feed.damage.get().cloned());
            while partition.fetched_end < end && partition.receive() {}
            if partition.fetched_end < end {
                let _ = self.origin.is_needed.set(());
                // A replay can take no checkpoint first.
                damage.into_iter().for_each(|reason| self.origin.halt(reason));
                if partition.has_waited(SHORT_INPUT_PATIENCE) {
                    self.origin.halt(Halt::store_loss(format!(
                        "the job has read partition {} of {} {:?} up to offset {end}, but it now ends at {}",
                        read.partition,
                        if self.origin.process.job.settings.kafka.is_some() { "topic" } else { "stream" },
                        self.origin.stream,
                        partition.fetched_end
                    )));
                }
                partition.feed.want();
                partition.feed.account.urge();
                has_all = false;
            }
        }
        if !has_all && self.origin.process.read_ahead.is_overdrawn() {
            self.give_up_large_batches(|number| reads.iter().all(|read| read.partition != number));
        }
        has_all
    }

    /// A step's messages. A live step that has `logged` them takes them from there too, as its replay will.
    pub fn messages<'a>(&'a self, reads: &[Read], logged: Option<&[LoggedRead<'a>]>) -> Vec<Fetched<'a>> {
        let Some(logged) = logged else { return self.fetched_messages(reads) };
        reads.iter().zip(logged).flat_map(|(read, logged)| logged.messages(read.partition)).collect()
    }

    fn fetched_messages(&self, reads: &[Read]) -> Vec<Fetched<'_>> {
        // A compacted topic has far more offsets than messages.
        const RESERVED_MAX: u64 = 8192;
        let mut messages =
            Vec::with_capacity(reads.iter().map(|read| read.length).sum::<u64>().min(RESERVED_MAX) as usize);
        for read in reads {
            let within =
                self.partitions[&read.partition].unread().take_while(|(at, ..)| *at < read.start + read.length);
            let partition = read.partition;
            messages.extend(within.map(|(offset, message, is_truncated)| Fetched {
                partition,
                offset,
                message,
                is_truncated,
                // The reads of a compacted topic are logged, and get it from their landmarks.
                gap_end: None,
            }));
        }
        messages
    }

    /// Moves past what a step has read.
    pub fn advance(&mut self, reads: &[Read], logged: Option<&[LoggedRead]>) {
        for (index, read) in reads.iter().enumerate() {
            let end = read.start + read.length;
            let partition = self.partitions.get_mut(&read.partition).expect("the step read it");
            match logged.map(|logged| logged[index].landmark).filter(|_| partition.fetched_end < end) {
                Some(landmark) => {
                    partition.skip_to(&self.origin, read.partition, InputPosition { offset: end, landmark })
                }
                None => partition.advance(end),
            }
            if logged.is_none() && read.length > 0 {
                self.logging.note_unlogged_read();
            }
            self.origin.published.note(read.partition, end);
        }
    }
}

impl Partition {
    fn open(origin: &Origin, number: u32, position: InputPosition) -> Partition {
        let landmark = Arc::new(Mutex::new(position.landmark));
        let feed = Feed::open(origin, number, (position.offset, landmark.clone()));
        feed.want();
        Partition {
            position: position.offset,
            landmark,
            batches: VecDeque::new(),
            skip: 0,
            fetched_end: position.offset,
            feed,
            was_idle: false,
            is_seen: false,
            end: Arc::default(),
            finding_end: None,
        }
    }

    /// Drops all that has been fetched and not read.
    fn rewind(&mut self, origin: &Origin, number: u32) {
        self.feed = Feed::open(origin, number, (self.position, self.landmark.clone()));
        (self.batches, self.skip, self.fetched_end) = (VecDeque::new(), 0, self.position);
    }

    /// Moves past messages that a replay has taken from its log, and that were never fetched.
    fn skip_to(&mut self, origin: &Origin, number: u32, InputPosition { offset, landmark }: InputPosition) {
        // The former fetching may still write to the former landmark.
        (self.position, self.landmark) = (offset, Arc::new(Mutex::new(landmark)));
        self.rewind(origin, number);
    }

    /// What its landmark will be once it has been read up to `end`, which has been fetched.
    fn landmark_at(&self, end: u64) -> Landmark {
        let mut landmark = *self.landmark.lock();
        for (batch, _) in &self.batches {
            landmark.pass(batch, (0..batch.len()).find(|at| batch.offset(*at) >= end).unwrap_or(batch.len()));
            if batch.end() >= end {
                break;
            }
        }
        landmark
    }

    /// The size of its batches, but for the first `skipped`.
    fn batch_bytes(&self, skipped: usize) -> usize {
        self.batches.iter().skip(skipped).map(|(batch, _)| batch.size_bytes()).sum()
    }

    fn find_end(&mut self, origin: &Origin, number: u32) {
        let find = || BackgroundTask::start(&origin.process.stores, origin.clone().find_end(number, self.end.clone()));
        self.finding_end.get_or_insert_with(find);
    }

    fn has_unread(&self) -> bool {
        !self.batches.is_empty() || !self.feed.fetched.is_empty()
    }

    fn has_waited(&self, time: Duration) -> bool {
        self.feed.quiet.has_lasted(time) && !self.has_unread()
    }

    /// If it may count as idle after `time`, when it is known to have had nothing more.
    fn idle_as_of(&self, time: Duration) -> Option<std::time::Instant> {
        self.feed.quiet.leased_at(time).filter(|_| !self.has_unread())
    }

    fn receive(&mut self) -> bool {
        let Ok((batch, receipt)) = self.feed.fetched.try_recv() else { return false };
        (self.fetched_end, self.is_seen) = (self.fetched_end.max(batch.end()), true);
        self.batches.push_back((batch, receipt));
        true
    }

    /// Each message with its offset, and whether it is truncated.
    fn unread(&self) -> impl Iterator<Item = (u64, Message<'_>, bool)> {
        self.batches.iter().enumerate().flat_map(|(index, (batch, _))| {
            (if index == 0 { self.skip } else { 0 }..batch.len())
                .map(|at| (batch.offset(at), batch.message(at), batch.is_truncated(at)))
        })
    }

    fn unread_age(&self, origin: &Origin) -> Option<Duration> {
        let (offset, message, _) = self.unread().next()?;
        let (_, receipt) = self.batches.iter().find(|(batch, _)| offset < batch.end())?;
        let now_ms = origin.process.clock.unix_us() / 1000;
        let claimed = message.timestamp_ms.map(|written_ms| Duration::from_millis(now_ms.saturating_sub(written_ms)));
        Some(receipt.window.age(Instant::now().into_std(), claimed))
    }

    /// Where a step would stop if it spent what it could of `budget_bytes` here, and read no offset from `limit` on.
    fn offer(&mut self, budget_bytes: &mut usize, limit: u64) -> u64 {
        self.feed.want();
        while self.batch_bytes(1) < AHEAD_BYTES && self.receive() {}
        for (offset, message, _) in self.unread() {
            if *budget_bytes == 0 || offset >= limit {
                return offset;
            }
            *budget_bytes = budget_bytes.saturating_sub(message.value.len() + 16);
        }
        self.fetched_end
    }

    fn advance(&mut self, end: u64) {
        self.was_idle = false;
        while let Some((batch, _)) = self.batches.pop_front_if(|(batch, _)| batch.end() <= end) {
            self.landmark.lock().pass(&batch, batch.len());
            (self.position, self.skip) = (batch.end(), 0);
        }
        if let Some((batch, _)) = self.batches.front().filter(|_| self.position < end) {
            self.skip = (self.skip..batch.len()).find(|at| batch.offset(*at) >= end).unwrap_or(batch.len());
            self.landmark.lock().pass(batch, self.skip);
        }
        self.position = end;
    }
}

impl Feed {
    fn open(origin: &Origin, number: u32, from: (u64, Arc<Mutex<Landmark>>)) -> Feed {
        let ((sender, fetched), quiet) = (mpsc::channel(4), Quiet::default());
        let (account, is_wanted) = (origin.process.read_ahead.open_account(), Arc::new(SetOnce::new()));
        let (start, damage) = (is_wanted.clone(), Arc::new(OnceLock::new()));
        let rest = Arc::<Rest>::default();
        let fetching =
            origin.clone().fetch(number, from, (sender, rest.clone()), quiet.clone(), account.clone(), damage.clone());
        let fetching = BackgroundTask::start(&origin.process.stores, async move {
            start.wait().await;
            fetching.await
        });
        Feed { fetched, account, quiet, rest, is_wanted, damage, _fetching: fetching }
    }

    fn want(&self) {
        if !self.is_wanted.initialized() {
            let _ = self.is_wanted.set(());
        }
    }
}

impl Origin {
    /// For the event loop, which must not wait for its own inbox. If that is full, the next round says it again.
    fn halt(&self, reason: Halt) {
        self.process.inbox.offer(Note::Halt(self.role, reason));
    }

    async fn fetch(
        self,
        partition: u32,
        (offset, landmark): (u64, Arc<Mutex<Landmark>>),
        (batches, rest): (mpsc::Sender<(Batch, Receipt)>, Arc<Rest>),
        quiet: Quiet,
        account: Arc<Account>,
        damage: Arc<OnceLock<Halt>>,
    ) {
        if *landmark.lock() == Landmark::default() {
            match persist("read input", || self.starting.landmark_before(&*self.input, &self.stream, partition, offset))
                .await
            {
                Ok(found) => *landmark.lock() = found,
                Err(reason) => return self.process.inbox.post(Note::Halt(self.role, reason)),
            }
        }
        let mut at = InputPosition { offset, landmark: *landmark.lock() };
        let (mut reader, mut backoff) = (self.reader(partition, at, &landmark), Backoff::new("read input"));
        let (mut next_loan, mut end_watch) = (None, EndWatch::default());
        loop {
            let asked_at = Instant::now();
            let mut note_answer =
                |has_more| end_watch.on_answer(asked_at.into_std(), Instant::now().into_std(), has_more);
            let next_at = asked_at + *self.process.fetch_interval.lock();
            reader.limit_batches(account.fetch_bytes());
            // Only a partition that has just had messages ever waits for room, so none seems idle for want of being asked.
            match (quiet.poll(&mut *reader).await, next_loan.take()) {
                (Ok(None), _) => {
                    note_answer(reader.is_behind());
                    rest.note(reader.is_behind());
                    account.end_urge()
                }
                (Ok(Some(batch)), loan) => {
                    let size_bytes = batch.size_bytes();
                    // Not every store says whether it has more, but one that fills a batch probably has.
                    let has_more = reader.is_behind() || size_bytes >= account.fetch_bytes() / 2;
                    let window = note_answer(has_more);
                    let charge = account.admit(size_bytes, loan);
                    // A loan that was held while a partition is quiet would keep the others waiting.
                    let expected_bytes = if charge.is_none() || reader.is_behind() { size_bytes } else { 0 };
                    if let Some(charge) = charge {
                        if self.checks.is_timed
                            && let Err(reason) = Box::pin(self.await_new_partitions(partition)).await
                        {
                            return self.process.inbox.post(Note::Halt(self.role, reason));
                        }
                        at.offset = batch.end();
                        at.landmark.pass(&batch, batch.len());
                        let Ok(()) = batches.send((batch, Receipt { window, _charge: charge })).await else { return };
                        rest.note(has_more);
                        account.end_urge();
                    } else {
                        drop(batch);
                        reader = self.reader(partition, at, &landmark);
                    }
                    self.process.inbox.call(Call::Input);
                    backoff.reset();
                    if size_bytes < SMALL_BATCH_BYTES.min(account.fetch_bytes()) && Instant::now() < next_at {
                        sleep_until(next_at).await;
                    }
                    next_loan = account.await_room(expected_bytes).await;
                }
                (Err(Error::Fatal(reason)), _) if reason.cause == Cause::UnreadableInput => {
                    account.end_urge();
                    damage.get_or_init(|| reason);
                    return self.process.inbox.wake();
                }
                (Err(Error::Fatal(reason)), _) => {
                    // A job that is reshaping reads nothing, and must finish before `tarn recover` can skip lost input.
                    self.is_needed.wait().await;
                    return self.process.inbox.post(Note::Halt(self.role, reason));
                }
                (Err(error), _) => {
                    account.end_urge();
                    backoff.wait(error).await
                }
            }
        }
    }

    async fn find_end(self, partition: u32, end: Arc<OnceLock<u64>>) {
        let find = || async {
            let unlisted =
                || Error::Unavailable(format!("input {:?} does not list partition {partition}", self.stream));
            self.input.end_offsets(&self.stream).await?.get(partition as usize).copied().ok_or_else(unlisted)
        };
        match persist("find where an input ends", find).await {
            Ok(offset) => {
                end.get_or_init(|| offset);
                self.process.inbox.wake();
            }
            Err(reason) => self.process.inbox.post(Note::Halt(self.role, reason)),
        }
    }

    async fn refind(self, partitions: Vec<u32>, found: mpsc::Sender<Vec<(u32, u64)>>) {
        match persist("find where an input starts", || self.starting.offsets(&*self.input, &self.stream, &partitions))
            .await
        {
            Ok(offsets) => {
                let _ = found.send(offsets).await;
                self.process.inbox.wake();
            }
            Err(reason) => self.process.inbox.post(Note::Halt(self.role, reason)),
        }
    }

    /// Finds this task's partitions, also those added later, and whether they are compacted.
    async fn watch(self, index: u32, parallelism: u32, found: mpsc::Sender<Vec<(u32, u64)>>, known: BTreeSet<u32>) {
        let (input, stream, mut next) = (&self.input, &self.stream, index);
        let work = async {
            loop {
                let count = persist("find an input's partitions", || input.partitions(stream)).await?;
                let mut new = Vec::new();
                while next < count {
                    // A takeover asks nothing about the partitions in which the task has a place.
                    new.extend((!known.contains(&next)).then_some(next));
                    next += parallelism;
                }
                let counted = *self.growth.count.borrow();
                if counted == 0 && new.is_empty() {
                    self.growth.count.send_replace(count);
                }
                self.compaction.refresh(&**input, stream).await;
                let new =
                    persist("find where an input starts", || self.starting.offsets(&**input, stream, &new)).await?;
                // All go together, or the first could move the watermark before the rest were known.
                let _ = found.send(new).await;
                self.process.inbox.wake();
                if self.checks.is_timed && parallelism > 1 && (1..count).contains(&counted) {
                    self.await_owners(counted..count).await;
                }
                self.growth.count.send_if_modified(|known| std::mem::replace(known, count) != count);
                let _ = timeout_at(next_multiple_of(DISCOVERY_INTERVAL), self.await_growth(count, index)).await;
            }
        };
        let Err(reason): Result<std::convert::Infallible, Halt> = work.await;
        self.process.inbox.post(Note::Halt(self.role, reason));
    }
}

/// The same moment for all this process's sources, so that their store can serve them with one request.
fn next_multiple_of(interval: Duration) -> Instant {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    *ORIGIN + interval * (ORIGIN.elapsed().div_duration_f64(interval) as u32 + 1)
}
