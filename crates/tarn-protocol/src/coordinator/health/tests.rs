//! Tables of evidence, each with the first verdict that it leads to.
//!
//! Six hosts have a worker each, and worker N runs task N, whose standby is on the next. Unless a row says otherwise,
//! every worker sends heartbeats on time, hears both brokers and loses no time, and the control store answers.

use super::*;
use crate::message::{Broker, DiskWait, LoopState, Peer, Reach};
use crate::{Epoch, Placement, Progress, StandbySlot, TaskId, Tick};
use Trouble::*;
use std::ops::Range;

const WORKERS: u64 = 6;
const STEP_MILLIS: u64 = 25;
/// Rows count from here, by when the job is warm.
const ORIGIN_MILLIS: u64 = 20_000;
const EVER: u64 = 1_000_000;

#[derive(Clone, Copy, PartialEq)]
enum Trouble {
    Dies(u64),
    Silent(u64),
    Deaf(u64),
    Complains(u64, u64),
    /// A worker, and a broker.
    Lacks(u64, i32),
    /// A worker, and the thousandths of a core that it gets. The others use 190.
    Starved(u64, u16),
    /// It loses half of its time.
    Crowded(u64),
    /// It loses half of its time, and uses as much as the others.
    Robbed(u64),
    /// Its input has queued for a second at the origin, and that changes by so many milliseconds in each second.
    Queues(u64, i64),
    /// The others lose 15% of their time, and use only 20.
    AllCrowded,
    Loop(u64, LoopState),
    /// Its own input queues.
    Late(u64),
    AwaitsDisk(u64),
    SlowDisk(u64),
    Behind,
    StoreSilent,
}

type Row<'a> = (&'a str, &'a [(Range<u64>, Trouble)], &'a str);

fn record(epoch: u32, members: impl Iterator<Item = u64>, has_standbys: bool) -> Record {
    let member = |n: u64| Member { id: WorkerId(n), name: n.to_string(), host: n.to_string(), ..Member::default() };
    let seat = |n| StandbySlot {
        is_thin: false,
        worker: WorkerId((n + 1) % WORKERS),
        since: Epoch(0),
        listed: has_standbys.then_some(Epoch(0)),
    };
    let task = |n| Placement { primary: WorkerId(n), standbys: vec![seat(n)], ..Placement::default() };
    let (members, tasks) = (members.map(member).collect(), (0..WORKERS).map(task).collect());
    let assignment = Assignment { epoch: Epoch(epoch), members, tasks, ..Assignment::default() }.into();
    Record { version: 1, assignment, progress: Progress { cut: Tick::ZERO, ..Progress::default() } }
}

fn observe(health: &mut Health, now: Time, from: &Member, troubles: &[Trouble]) {
    let (me, has) = (from.id.0, |trouble| troubles.contains(&trouble));
    if has(Dies(me)) {
        return health.observe(now, from.id, Evidence::Reset);
    } else if has(Silent(me)) {
        return;
    }
    let accused = Vec::from_iter((0..WORKERS).filter(|other| has(Complains(me, *other))).map(WorkerId));
    let reach = |broker| (Broker::Numbered(broker), if has(Lacks(me, broker)) { Reach::Lost } else { Reach::Good });
    let starved =
        troubles.iter().find_map(|it| if let Starved(who, got) = *it { (who == me).then_some(got) } else { None });
    let usual = if has(AllCrowded) { (15, 20) } else { (0, 190) };
    let usual = if has(Robbed(me)) { (50, usual.1) } else { usual };
    let (lost_percent, permille) = starved.map_or(if has(Crowded(me)) { (50, 100) } else { usual }, |it| (75, it));
    let effort = LoadReport {
        lost_percent,
        is_behind: has(Behind),
        tasks: vec![(TaskId(0), permille)],
        ..LoadReport::default()
    };
    let write_millis = if has(SlowDisk(me)) { 300 } else { 5 };
    let disk = DiskWait { holds_task_up: has(AwaitsDisk(me)), write_time: Some(Duration::from_millis(write_millis)) };
    let event_loop = [LoopState::Busy, LoopState::Stuck].into_iter().find(|it| has(Loop(me, *it))).unwrap_or_default();
    let severed = (0..WORKERS).filter(|other| has(Dies(*other))).map(WorkerId).collect();
    let mut report = Report { misses_leader: has(Deaf(me)), event_loop, disk, severed, ..Report::default() };
    let growth =
        troubles.iter().find_map(|it| if let Queues(who, by) = *it { (who == me).then_some(by) } else { None });
    let queued_ms = growth.map(|by| (1000 + by * (now.as_millis() as i64 - ORIGIN_MILLIS as i64) / 1000).max(0) as u32);
    report.standing.lag.queued_ms = queued_ms.unwrap_or(if has(Late(me)) { 500 } else { 0 });
    health.observe(now, from.id, Evidence::Heartbeat { from, report: &report, is_leader: true, has_work: true });
    health.observe(now, from.id, Evidence::Unreachable(&accused));
    health.observe(now, from.id, Evidence::StoreReach(StoreReach(vec![reach(0), reach(1)])));
    if event_loop == LoopState::Turning && now.as_millis().is_multiple_of(250) {
        health.observe(now, from.id, Evidence::LoadReport(&effort));
    }
}

fn first_verdict(config: &Config, record: &Record, timetable: &[(Range<u64>, Trouble)]) -> String {
    let mut health = Health::new(config);
    health.follow(Time::ZERO, &record.assignment, false);
    for millis in (0..ORIGIN_MILLIS + 40_000).step_by(STEP_MILLIS as usize) {
        let (now, at) = (Time::from_millis(millis), millis.checked_sub(ORIGIN_MILLIS));
        let lasting = timetable.iter().filter(|(time, _)| at.is_some_and(|at| time.contains(&at)));
        let troubles = Vec::from_iter(lasting.map(|(_, trouble)| *trouble));
        record.assignment.members.iter().for_each(|member| observe(&mut health, now, member, &troubles));
        if !troubles.contains(&StoreSilent) {
            health.on_store_answer(now);
        }
        health.on_poll(now, Duration::from_millis(STEP_MILLIS));
        health.weigh_stalls(now, record);
        let (what, findings) = match health.judge(now, record) {
            Verdict::Sound | Verdict::Wait => continue,
            Verdict::Replace(findings) => ("replace", findings),
            Verdict::RollBack(findings) => ("roll back for", findings),
        };
        let found =
            findings.iter().flat_map(|it| it.workers.iter().map(|worker| format!("{:?} {}", it.fault, worker.0)));
        return format!("{what} {} at {}", Vec::from_iter(found).join(", "), at.expect("nothing is wrong before"));
    }
    "none".to_owned()
}

#[track_caller]
fn check(config: Config, has_standbys: bool, rows: &[Row]) {
    let record = record(1, 0..WORKERS, has_standbys);
    let verdicts = rows.iter().map(|(name, timetable, _)| (*name, first_verdict(&config, &record, timetable)));
    let expected = rows.iter().map(|(name, _, verdict)| (*name, verdict.to_string()));
    assert_eq!(Vec::from_iter(verdicts.zip(expected).filter(|(got, expected)| got != expected)), []);
}

/// The last heartbeat comes one step before a silence begins.
#[test]
#[rustfmt::skip]
fn resets_and_silences() {
    let all_but_one = [1, 2, 3, 4, 5].map(|worker| (worker * 25..450, Silent(worker)));
    let after_gaps = |millis| Vec::from_iter((0..WORKERS).map(|it| (0..millis, Silent(it))).chain([(1000..EVER, Silent(2))]));
    check(Config::default(), true, &[
        ("a reset", &[(0..EVER, Dies(2))], "replace Reset 2 at 0"),
        ("a silence", &[(0..EVER, Silent(2))], "replace Silent 2 at 175"),
        ("a short one", &[(0..150, Silent(2))], "none"),
        ("after another's gap of 125 ms", &[(0..100, Silent(4)), (1000..EVER, Silent(2))], "replace Silent 2 at 1175"),
        ("after everyone's of 50 ms", &after_gaps(25), "replace Silent 2 at 1225"),
        ("after everyone's of 175 ms", &after_gaps(150), "replace Silent 2 at 1475"),
        ("as its standby falls silent", &[(0..EVER, Silent(2)), (75..EVER, Silent(3))], "replace Silent 2 at 475"),
        ("of more hosts than are tolerated", &[(0..450, Silent(2)), (0..450, Silent(4))], "none"),
        ("with no word from the store", &[(0..EVER, Silent(2)), (0..EVER, StoreSilent)], "replace Silent 2 at 475"),
        ("in overload", &[(0..EVER, Behind), (5000..EVER, Silent(2))], "replace Silent 2 at 5175"),
        ("both copies of a task", &[(0..EVER, Silent(2)), (0..EVER, Silent(3))], "roll back for Silent 2, Silent 3 at 475"),
        ("the leader is cut off", &all_but_one, "none"),
        ("deafness", &[(0..EVER, Deaf(2))], "replace Deaf 2 at 250"),
    ]);
    check(Config { adapts_silence: false, ..Config::default() }, true, &[
        ("a constant silence", &[(0..EVER, Silent(2))], "replace Silent 2 at 475"),
    ]);
}

#[test]
#[rustfmt::skip]
fn complaints() {
    let both = |time: Range<u64>, one, other| [(time.clone(), Complains(one, other)), (time, Complains(other, one))];
    let brief = Vec::from_iter((0..40).map(|turn| (turn * 100..turn * 100 + 125, Complains(turn % 6, (turn + 3) % 6))));
    check(Config::default(), true, &[
        ("of each other", &both(0..EVER, 1, 4), "replace Unreachable 4 at 250"),
        ("of one, by two", &[(0..EVER, Complains(0, 2)), (0..EVER, Complains(4, 2))], "replace Unreachable 2 at 250"),
        ("of one, by one", &[(0..EVER, Complains(4, 2))], "replace Unreachable 2 at 250"),
        ("a stuck event loop", &[(0..EVER, Loop(2, LoopState::Stuck))], "replace Unreachable 2 at 250"),
        ("of one that is in a long step", &[(0..EVER, Loop(2, LoopState::Busy)), (0..EVER, Complains(4, 2))], "none"),
        ("of one that is stuck", &[(0..EVER, Loop(2, LoopState::Stuck)), (0..EVER, Complains(4, 2))], "replace Unreachable 2 at 250"),
        ("of two, by one", &[(0..EVER, Complains(4, 1)), (0..EVER, Complains(4, 2))], "replace Unreachable 4 at 250"),
        ("always some, and none for long", &brief, "none"),
        ("after one that was withdrawn", &[(0..200, Complains(0, 3)), (1000..EVER, Complains(4, 2))], "replace Unreachable 2 at 1250"),
        ("beyond the ration", &[both(0..EVER, 0, 2), both(0..EVER, 3, 5)].concat(), "replace Unreachable 5 at 4000"),
        ("the last of many to be withdrawn", &[both(0..2000, 0, 2), both(0..2100, 3, 5)].concat(), "none"),
        ("with a backlog of their own making", &[(0..EVER, Behind), (0..EVER, Complains(4, 2))], "replace Unreachable 2 at 250"),
    ]);
    check(Config::default(), false, &[
        ("of a last copy", &both(0..EVER, 1, 4), "roll back for Unreachable 4 at 30000"),
        ("a last copy that is stuck", &[(0..EVER, Loop(2, LoopState::Stuck))], "none"),
        ("of a last copy, for a while", &both(0..20_000, 1, 4), "none"),
    ]);
}

#[test]
#[rustfmt::skip]
fn overload_doubles_the_price_of_a_takeover_and_excuses_nothing() {
    let after_backlog = |trouble| [(0..EVER, Behind), (5000..EVER, trouble)];
    check(Config::default(), true, &[
        ("a complaint", &after_backlog(Complains(4, 2)), "replace Unreachable 2 at 5525"),
        ("a stuck event loop", &after_backlog(Loop(2, LoopState::Stuck)), "replace Unreachable 2 at 5525"),
        ("a lost broker", &after_backlog(Lacks(2, 0)), "replace CutFromBroker 2 at 5525"),
        ("deafness", &after_backlog(Deaf(2)), "replace Deaf 2 at 5525"),
        ("starvation", &after_backlog(Starved(2, 100)), "replace Starved 2 at 5750"),
    ]);
}

#[test]
#[rustfmt::skip]
fn disks() {
    let (waits, slow) = ((0..EVER, AwaitsDisk(2)), (0..EVER, SlowDisk(2)));
    let shared = Vec::from_iter((0..WORKERS).map(|it| (0..EVER, SlowDisk(it))).chain([waits.clone()]));
    let both = [waits, slow];
    let stale = Vec::from_iter([0, 1, 3].map(|it| (0..EVER, Loop(it, LoopState::Busy))).into_iter().chain(both.clone()));
    check(Config::default(), true, &[
        ("a wait for a slow one", &both, "replace Starved 2 at 250"),
        ("for a sound one", &both[..1], "none"),
        ("for one that is slow for all", &shared, "none"),
        ("beside workers that repeat old reports", &stale, "none"),
        ("a slow one that nothing waits for", &both[1..], "none"),
    ]);
    check(Config::default(), false, &[("a last copy", &both, "none")]);
}

#[test]
#[rustfmt::skip]
fn brokers() {
    let all = |time: Range<u64>| Vec::from_iter((0..WORKERS).map(|worker| (time.clone(), Lacks(worker, 0))));
    check(Config::default(), true, &[
        ("one lacks one", &[(0..EVER, Lacks(2, 0))], "replace CutFromBroker 2 at 250"),
        ("all do", &all(0..EVER), "none"),
        ("more than are tolerated", &[(0..EVER, Lacks(2, 0)), (0..EVER, Lacks(4, 0))], "none"),
        ("as many, each another", &[(0..EVER, Lacks(2, 0)), (0..EVER, Lacks(4, 1))], "none"),
        ("the last to find it again", &[all(0..1000), vec![(0..9000, Lacks(2, 0))]].concat(), "none"),
        ("one that had found it", &[all(0..1000), vec![(3000..EVER, Lacks(2, 0))]].concat(), "replace CutFromBroker 2 at 3250"),
    ]);
}

#[test]
#[rustfmt::skip]
fn starvation() {
    let half = [0, 2, 4].map(|worker| (0..EVER, Starved(worker, 50)));
    check(Config::default(), true, &[
        ("one gets next to nothing", &[(0..EVER, Starved(2, 100))], "replace Starved 2 at 250"),
        ("for a moment", &[(0..250, Starved(2, 100))], "none"),
        ("the busiest on a shared core", &[(0..EVER, Starved(2, 250))], "none"),
        ("one that is alone in being busy", &[(0..EVER, Starved(2, 700))], "replace Starved 2 at 250"),
        ("the busiest on crowded cores", &[(0..EVER, AllCrowded), (0..EVER, Starved(2, 80))], "none"),
        ("one that gets least of them", &[(0..EVER, AllCrowded), (0..EVER, Starved(2, 5))], "replace Starved 2 at 500"),
        ("one that loses half", &[(0..EVER, Crowded(2))], "none"),
        ("and so falls behind", &[(0..EVER, Crowded(2)), (0..EVER, Late(2))], "replace Starved 2 at 750"),
        ("though it uses its share", &[(0..EVER, Robbed(2)), (0..EVER, Queues(2, 200))], "replace Starved 2 at 500"),
        ("but is catching up", &[(0..EVER, Robbed(2)), (0..EVER, Queues(2, -200))], "none"),
        ("as its heirs would", &[(0..EVER, AllCrowded), (0..EVER, Robbed(2)), (0..EVER, Queues(2, 200))], "none"),
        ("half of them", &half, "none"),
    ]);
    check(Config::default(), false, &[("a last copy", &[(0..EVER, Starved(2, 100))], "none")]);
}

/// After a cut, a connection goes on waiting until its next retry.
#[test]
fn what_a_worker_lost_before_it_was_let_in_again_does_not_count_against_it() {
    let is_evicted = |lossy_until_millis: u64| {
        let (mut health, mut losses) = (Health::new(&Config::default()), Losses::default());
        let [without, with] = [record(1, 1..WORKERS, true), record(2, 0..WORKERS, true)];
        health.follow(Time::ZERO, &without.assignment, false);
        (0..ORIGIN_MILLIS + 3000).step_by(50).any(|millis| {
            let (now, record) = (Time::from_millis(millis), if millis < ORIGIN_MILLIS { &without } else { &with });
            if millis == ORIGIN_MILLIS {
                health.follow(now, &with.assignment, false);
            }
            with.assignment.members.iter().for_each(|member| observe(&mut health, now, member, &[]));
            losses.advance((millis < ORIGIN_MILLIS + lossy_until_millis).then_some(Peer::Broker(1)));
            health.observe(now, WorkerId(0), Evidence::Losses(losses.clone()));
            health.on_store_answer(now);
            health.on_poll(now, Duration::from_millis(50));
            health.weigh_stalls(now, record);
            matches!(health.judge(now, record), Verdict::Replace(_))
        })
    };
    assert_eq!([400, 1500].map(is_evicted), [false, true]);
}

#[test]
fn nor_is_it_let_in_while_a_connection_still_waits_for_the_cut() {
    let (mut health, mut losses, worker) = (Health::new(&Config::default()), Losses::default(), WorkerId(0));
    let is_kept_out = [[true; 4].as_slice(), &[true; 16], &[false; 2], &[false]].map(|intervals| {
        intervals.iter().for_each(|waits| losses.advance(waits.then_some(Peer::Broker(1))));
        health.observe(Time::ZERO, worker, Evidence::Losses(losses.clone()));
        health.is_still_lossy(Time::ZERO, worker)
    });
    assert_eq!(is_kept_out, [false, true, true, false]);
}

#[test]
fn a_host_waits_longer_for_primaries_each_time_that_it_returns_until_it_has_been_calm() {
    let (mut health, mut now) = (Health::new(&Config::default()), Time::ZERO);
    health.follow(now, &record(1, 0..WORKERS, true).assignment, false);
    let waits = [1, 1, 1, 1, 1, 1, 400, 1].map(|calm_seconds| {
        now += Time::from_secs(calm_seconds);
        health.follow(now, &record(2, 1..WORKERS, true).assignment, false);
        health.follow(now, &record(3, 0..WORKERS, true).assignment, false);
        (0..).find(|wait| health.on_probation(now + Time::from_secs(*wait)).is_empty())
    });
    assert_eq!(waits, [0, 4, 8, 16, 30, 30, 0, 4].map(Some));
}

#[test]
fn the_workers_of_one_host_are_one_suspect_and_one_that_only_complains_of_its_housemate_stays() {
    let mut record = record(1, 0..WORKERS, true);
    Arc::make_mut(&mut record.assignment).members[4].host = "2".to_owned();
    let verdict = |pairs: &[(u64, u64)]| {
        let timetable = Vec::from_iter(pairs.iter().map(|(accuser, accused)| (0..EVER, Complains(*accuser, *accused))));
        first_verdict(&Config::default(), &record, &timetable)
    };
    assert_eq!(verdict(&[(0, 2), (1, 4)]), "replace Unreachable 2, Unreachable 4 at 250");
    assert_eq!(verdict(&[(0, 2), (4, 2)]), "replace Unreachable 2 at 250");
    assert_eq!(verdict(&[(2, 4), (4, 2)]), "replace Unreachable 4 at 250");
    assert_eq!(verdict(&[(0, 2), (2, 4)]), "replace Unreachable 2 at 250");
}

/// known-133. Each trouble ends just before it would have cost an eviction at 72ae7e51.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "a sound worker was evicted")]
    #[rustfmt::skip]
    fn troubles_that_soon_end_by_themselves_cost_no_eviction() {
        let after_backlog = |until, trouble| [(0..EVER, Behind), (5000..until, trouble)];
        let timetables: [&[(Range<u64>, Trouble)]; 10] = [
            &[(0..100, Silent(4)), (1000..1450, Silent(2))],
            &after_backlog(5450, Silent(2)),
            &[(0..475, Deaf(2))],
            &[(0..475, Complains(0, 2)), (0..475, Complains(4, 2))],
            &[(0..725, Complains(4, 2))],
            &[(0..725, Complains(4, 1)), (0..725, Complains(4, 2))],
            &[(0..725, Loop(2, LoopState::Stuck))],
            &after_backlog(5975, Complains(4, 2)),
            &[(0..EVER, Behind), (0..5000, Crowded(2)), (5000..9725, Loop(2, LoopState::Stuck))],
            &[(0..400, Starved(2, 100))],
        ];
        let record = record(1, 0..WORKERS, true);
        let verdicts = timetables.map(|timetable| first_verdict(&Config::default(), &record, timetable));
        assert_eq!(verdicts, ["none"; 10], "a sound worker was evicted");
    }
}
