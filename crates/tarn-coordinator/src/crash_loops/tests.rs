use super::*;
use std::sync::Arc;
use tarn_connectors::local::{ControlClient, Limits, Store, serve};
use tarn_connectors::transport::Transport;
use tarn_protocol::{CoordinatorId, wire};

const NOW_US: u64 = 1 << 50;

/// One coordinator, and the last record that it has read.
#[derive(Default)]
struct CoordinatorLoop {
    crash_loops: CrashLoops,
    record: Record,
}

fn run() -> Run {
    Run { identity: String::new(), generation: Epoch(0), time_chosen_at_us: 1 }
}

fn member(id: u64) -> Member {
    Member { id: WorkerId(id), ..Member::default() }
}

/// The version after `record`, with a restarted worker if it `rolls_back`.
fn next(record: &Record, leader: u64, rolls_back: bool) -> Record {
    let (version, mut assignment) = (record.version + 1, Assignment::clone(&record.assignment));
    if assignment.leader != CoordinatorId(leader) {
        assignment.former_leaders.push(record.claim());
    }
    (assignment.epoch, assignment.leader) = (Epoch(version as u32), CoordinatorId(leader));
    if rolls_back {
        (assignment.rollback, assignment.members) = (assignment.epoch, vec![member(version)]);
        assignment.rollbacks += 1;
    }
    Record { version, assignment: Arc::new(assignment), progress: record.progress.clone() }
}

impl CoordinatorLoop {
    fn first() -> CoordinatorLoop {
        CoordinatorLoop::succeeding(&next(&Record::default(), 0, true), 1)
    }

    /// A new process that takes the lead.
    fn succeeding(record: &Record, me: u64) -> CoordinatorLoop {
        let mut leader_loop = CoordinatorLoop::default();
        leader_loop.take_lead(record, me);
        leader_loop
    }

    fn read(&mut self, record: &Record) {
        self.crash_loops.follow(&std::mem::replace(&mut self.record, record.clone()), record);
    }

    fn take_lead(&mut self, record: &Record, me: u64) {
        self.read(record);
        self.read(&next(record, me, false));
        self.watch();
    }

    fn watch(&mut self) {
        self.crash_loops.watch(Instant::now(), &self.record.assignment, Tick::ZERO);
    }

    fn roll_back(&mut self, times: u32) {
        for _ in 0..times {
            self.read(&next(&self.record, self.record.assignment.leader.0, true));
            self.watch();
        }
    }

    fn run_for(&mut self, millis: u32) {
        let start = Instant::now();
        for millis in 0..=millis {
            let (now, frontier) = (start + Duration::from_millis(millis.into()), Epoch(millis + 1));
            self.crash_loops.watch(now, &self.record.assignment, Tick::start_of(frontier));
        }
    }

    fn lose(&mut self, worker: u64, thread: Option<&str>) {
        if let Some(thread) = thread {
            self.crash_loops.note_thread(&member(worker), thread.into(), Offence::Crashed);
        }
        self.crash_loops.note(&member(worker), "score".into(), Offence::Crashed);
    }

    fn deaths(&self) -> Deaths {
        self.crash_loops.deaths(run(), NOW_US, &self.record.assignment)
    }

    fn recall(&mut self, deaths: Deaths) {
        self.crash_loops.recall(deaths, &run(), NOW_US, &self.record.assignment);
    }

    fn hand_over(&self) -> CoordinatorLoop {
        let mut heir = CoordinatorLoop::succeeding(&self.record, self.record.assignment.leader.0 + 1);
        heir.recall(self.deaths());
        heir
    }

    fn fails(&self) -> bool {
        self.crash_loops.ban().is_some()
    }

    /// Whether one more death of the stage, or one more rollback, fails the job.
    fn fails_after_one_more(mut self) -> bool {
        self.lose(99, None);
        self.roll_back(1);
        self.fails()
    }
}

/// A leader that has counted one death of a stage, and 14 rollbacks.
fn on_the_brink() -> CoordinatorLoop {
    let mut leader_loop = CoordinatorLoop::first();
    leader_loop.lose(1, None);
    leader_loop.roll_back(14);
    leader_loop
}

#[test]
fn a_crash_beside_a_sleeping_stage_counts_but_is_never_said_to_be_its_own() {
    let threads = [None, Some("pool"), Some("bystander")];
    for (first, second) in threads.into_iter().flat_map(|first| threads.map(|second| (first, second))) {
        let mut leader_loop = CoordinatorLoop::first();
        leader_loop.lose(1, first);
        let mut heir = leader_loop.hand_over();
        heir.lose(2, second);
        let reason = &heir.crash_loops.ban().expect("the second death fails the job").reason;
        assert_eq!(reason.contains("has cost the job two workers"), first.or(second).is_none(), "{reason}");
        assert!(first.into_iter().chain(second).chain(["score"]).all(|name| reason.contains(name)), "{reason}");
    }
}

#[test]
fn the_second_death_fails_the_job_whichever_leader_hears_of_it_and_whenever() {
    let mut first = CoordinatorLoop::first();
    first.lose(1, None);
    let mut third = first.hand_over().hand_over();
    assert!(!third.fails());
    third.lose(2, None);
    assert!(third.fails() && third.hand_over().fails());

    for (worker, fails) in [(1, false), (2, true)] {
        let mut spare = CoordinatorLoop::succeeding(&first.record, 2);
        spare.lose(worker, None);
        spare.recall(first.deaths());
        assert_eq!(spare.fails(), fails);
    }
}

#[test]
fn a_count_is_void_for_other_code_or_another_time_and_after_ten_minutes() {
    let counts_after = |change: fn(&mut Deaths)| {
        let first = on_the_brink();
        let (mut heir, mut deaths) = (CoordinatorLoop::succeeding(&first.record, 2), first.deaths());
        change(&mut deaths);
        heir.recall(deaths);
        heir.fails_after_one_more()
    };
    assert!(counts_after(|it| it.at_us -= 60_000_000));
    assert!(!counts_after(|it| it.at_us -= 600_000_000) && !counts_after(|it| it.at_us += 600_000_000));
    assert!(!counts_after(|it| it.run.identity = "broken".into()));
    assert!(!counts_after(|it| it.run.generation = Epoch(1)));
    assert!(!counts_after(|it| it.run.time_chosen_at_us = 2));
    assert!(!counts_after(|it| {
        (it.at_us, it.strikes[0].1, it.streak) = (NOW_US - 300_000_000, MEMORY / 2, Streak::default())
    }));
}

#[test]
fn and_once_the_job_has_been_started_again_though_nobody_saw_it_end() {
    let mut failed = next(&on_the_brink().record, 1, false);
    failed.progress.halt = Some("it failed".into());
    let restarted = next(&failed, 1, true);
    let mut witness = on_the_brink();
    witness.read(&failed);
    for mut heir in [witness, on_the_brink(), CoordinatorLoop::default()] {
        heir.take_lead(&restarted, 2);
        heir.recall(on_the_brink().deaths());
        assert!(!heir.fails_after_one_more());
    }
}

#[test]
fn rollbacks_add_up_across_leaders_only_if_the_job_cannot_have_run() {
    let fails = |millis_before, millis_after, is_read_late: bool, has_other_between| {
        let mut first = CoordinatorLoop::first();
        first.roll_back(14);
        first.run_for(millis_before);
        let between = next(&first.record, 7, false);
        let mut heir = CoordinatorLoop::succeeding(if has_other_between { &between } else { &first.record }, 2);
        if !is_read_late {
            heir.recall(first.deaths());
        }
        heir.run_for(millis_after);
        heir.roll_back(1);
        if is_read_late {
            heir.recall(first.deaths());
            heir.watch();
        }
        heir.fails()
    };
    for is_read_late in [false, true] {
        assert!(fails(0, 0, is_read_late, false) && fails(100, 100, is_read_late, false));
        assert!(!fails(0, 0, is_read_late, true));
        for (before, after) in [(500, 0), (0, 500), (200, 300), (300, 200)] {
            assert!(!fails(before, after, is_read_late, false), "{before} ms, and then {after} ms");
        }
    }
}

/// known-130.
#[test]
fn a_count_that_the_record_has_overtaken_is_not_carried_on() {
    for millis in [0, 100] {
        let mut first = CoordinatorLoop::first();
        first.roll_back(14);
        first.run_for(millis);
        let mut record = next(&first.record, 1, false);
        record.progress.cut = Tick::start_of(record.assignment.epoch);
        let mut heir = CoordinatorLoop::succeeding(&record, 2);
        heir.recall(first.deaths());
        assert!(!heir.fails_after_one_more(), "stored after {millis} ms");
    }
}

#[test]
fn a_leader_that_returns_has_forgotten_the_rollbacks_of_its_last_term() {
    let mut leader_loop = CoordinatorLoop::first();
    leader_loop.roll_back(14);
    leader_loop.take_lead(&next(&leader_loop.record, 2, false), 1);
    assert!(!leader_loop.fails_after_one_more());
}

#[tokio::test]
async fn the_fifteenth_rollback_fails_the_job_though_each_is_under_a_new_coordinator() {
    let (dir, listener) = (tempfile::tempdir().unwrap(), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
    let limits = Limits { partitions: 1, backlog_messages: 1, disk_reserve_bytes: 0, queue_bytes: 1 << 20 };
    let control = ControlClient::new(listener.local_addr().unwrap(), Transport::PLAIN, "job");
    tokio::spawn(serve(listener, Transport::PLAIN, Store::open(dir.path(), limits).unwrap()));
    let (clock, store) = (Clock::start(), control.subrecord("deaths/0000000000000000"));
    clock.choose("host", std::iter::empty()).unwrap();
    store.swap(0, None, "another build's".into()).await.unwrap();

    let mut record = CoordinatorLoop::first().record;
    for count in 1..=15 {
        let mut leader_loop = CoordinatorLoop::succeeding(&record, 1 + count);
        leader_loop.roll_back(1);
        record = leader_loop.record.clone();
        let is_stored =
            |stored: &[u8]| wire::decode::<Deaths>(stored).is_ok_and(|it| it.epoch == record.assignment.epoch);
        let started = Instant::now();
        while !is_stored(&store.read().await.unwrap().progress) {
            assert!(started.elapsed() < Duration::from_secs(120), "rollback {count} is never stored");
            leader_loop.crash_loops.keep(&control, &clock, &record.assignment);
        }
        leader_loop.watch();
        assert_eq!(leader_loop.fails(), count == 15, "at rollback {count}");
    }
}

#[test]
fn a_death_that_only_a_note_tells_of_counts_once_and_only_in_its_own_run() {
    type Change = fn(&mut Circumstances, &mut Duration);
    let changes: [Change; 5] = [
        |_, _| (),
        |_, age| *age = MEMORY,
        |it, _| it.instance += 1,
        |it, _| it.identity.push('x'),
        |it, _| it.rollback.0 -= 1,
    ];
    let fails = changes.map(|change| {
        let mut leader_loop = CoordinatorLoop::first();
        let assignment = leader_loop.record.assignment.clone();
        let (mut circumstances, mut age) = (Circumstances::of(&assignment), Duration::from_secs(1));
        change(&mut circumstances, &mut age);
        let note =
            DeathNote { stage: "score".into(), strike: Strike::new(&member(1), Offence::Crashed, None), circumstances };
        (0..3).for_each(|_| leader_loop.crash_loops.note_earlier(note.clone(), age, &assignment));
        assert!(!leader_loop.fails());
        leader_loop.fails_after_one_more()
    });
    assert_eq!(fails, [true, false, false, false, false]);
}
