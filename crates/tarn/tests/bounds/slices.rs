//! Peers and lines that leave in slices, and bursts that leave a range over many steps, against a plain model.

use crate::{Event, HOUR, HOUR_US, SECOND_US, events, new_job, send};
use std::time::Duration;
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{Change, Job, Rolling, Totals, Watermarks};

const SHORT: Duration = Duration::from_secs(1);

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("TARN_SEEDS").map_or(2, |count| count.parse().unwrap())
}

/// In the order of their times. Two keys have large sets of peers at the same instant, and a third has a small one.
fn made_up(random: &mut fastrand::Rng) -> Vec<Event> {
    let mut all = Vec::new();
    let sizes = [[4090..4100, 8190..8200, 1..3], [0..2, 1..2, 0..3], [1..3, 4097..6000, 0..2], [1..2, 1..2, 1..2]];
    for (sizes, after_us) in sizes.into_iter().zip([0, 1, 2 * SECOND_US, HOUR_US + 2]) {
        let first = all.len();
        for (key, size) in (0..).zip(sizes) {
            all.extend((0..random.u64(size)).map(|_| Event {
                key,
                time_us: HOUR_US + after_us,
                number: random.u64(..100),
            }));
        }
        random.shuffle(&mut all[first..]);
    }
    all
}

/// Each key's output, with any budgets, cuts, crashes and a change of parallelism between its steps.
fn output_of(build: fn(&Job), all: &[Event], random: &mut fastrand::Rng) -> Vec<(u8, Vec<u64>)> {
    let job = || Some(new_job()).inspect(build).unwrap();
    let (mut run, mut rest) = (TestRun::new(job(), 1).unwrap(), all);
    let mut restarts_left = random.u8(..2);
    loop {
        let count = random.usize(..6000).min(rest.len());
        rest.split_off(..count).unwrap().iter().for_each(|event| send(&mut run, "in", event.clone()));
        if rest.is_empty() {
            run.end_input();
        }
        run.limit_timers(random.choice([Some(1), Some(64), None]).unwrap());
        run.step_once().unwrap();
        if run.written("out") >= all.len() {
            break;
        }
        match random.u8(..8) {
            0 => run.crash().unwrap(),
            1 if run.written("out") > 0 && restarts_left > 0 => {
                restarts_left -= 1;
                run = run.restart_as(job(), 2).unwrap();
            }
            _ => drop(run.cut().unwrap()),
        }
    }
    run.step().unwrap();
    let mut output = Vec::from_iter(run.take_text("out").iter().map(|it| serde_json::from_str::<(u8, _)>(it).unwrap()));
    output.sort_by_key(|(key, _)| *key);
    output
}

fn check(build: fn(&Job), order: fn(&Event) -> u64, expected: fn(&Event, &dyn Fn(Duration) -> u64) -> Vec<u64>) {
    for seed in seeds() {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut all = made_up(&mut random);
        let output = output_of(build, &all, &mut random);
        all.sort_by_key(|event| (event.key, event.time_us, order(event)));
        let mut model = Vec::new();
        for peers in all.chunk_by(|one, next| (one.key, one.time_us) == (next.key, next.time_us)) {
            let sum_over = |range: Duration| {
                let times = peers[0].time_us.saturating_sub(range.as_micros() as u64)..=peers[0].time_us;
                all.iter().filter(|it| it.key == peers[0].key && times.contains(&it.time_us)).map(|it| it.number).sum()
            };
            let (short, long): (u64, u64) = (sum_over(SHORT), sum_over(HOUR));
            model.extend(
                peers.iter().map(|it| (it.key, expected(it, &|range| if range == SHORT { short } else { long }))),
            );
        }
        let difference = output.iter().zip(&model).enumerate().find(|(_, (got, wanted))| got != wanted);
        assert_eq!((difference, output.len()), (None, model.len()), "seed {seed}");
    }
}

fn sum<T>(rolling: &Rolling<T>, range: usize) -> u64 {
    rolling.aggregates[range].sum as u64
}

#[test]
fn a_sort_orders_peers_by_its_tie_break_and_then_by_their_contents() {
    check(
        |job| {
            let sorted = events(job, "in").sort_by_time("sort", |event| event.number % 7).0;
            sorted.map("show", |it, _| (it.key, [it.time_us, it.number])).sink("out", Json);
        },
        |event| event.number % 7 * 100 + event.number,
        |event, _| vec![event.time_us, event.number],
    );
}

#[test]
fn all_peers_get_one_sum() {
    check(
        |job| {
            let summed = events(job, "in").rolling("sum", [SHORT, HOUR], |event| event.number as i64).0;
            summed.map("show", |it, _| (it.record.key, [it.record.number, sum(&it, 0), sum(&it, 1)])).sink("out", Json);
        },
        |event| event.number,
        |event, sum_over| vec![event.number, sum_over(SHORT), sum_over(HOUR)],
    );
}

/// As SQL plans several `OVER`s. A stage with timers makes the sort run in rounds.
#[test]
fn so_they_do_from_each_stage_after_one_sort() {
    check(
        |job| {
            let sorted = events(job, "in").sort_by_time("sort", |_| ()).0;
            let remind = |event: Event, (): &mut (), cx: &mut tarn::TimerContext<u8>| {
                cx.set_event_timer_at_us(event.time_us + SECOND_US);
                Some(event)
            };
            let sorted = sorted.process_with_timers("remind", remind, |(), _| None);
            let short = sorted.rolling_of_sorted::<Totals, i64>("short", SHORT, |it| it.number as i64).0;
            let both = short.rolling_of_sorted::<Totals, i64>("long", HOUR, |it| it.record.number as i64).0;
            let show = |it: &Rolling<Rolling<Event>>| [it.record.record.number, sum(&it.record, 0), sum(it, 0)];
            both.map("show", move |it, _| (it.record.record.key, show(&it))).sink("out", Json);
        },
        |event| event.number,
        |event, sum_over| vec![event.number, sum_over(SHORT), sum_over(HOUR)],
    );
}

#[test]
fn a_join_as_of_a_time_keeps_the_order_of_peers_that_come_while_others_leave() {
    let job = new_job();
    let table = job.timed_source::<Change<u8, u8>>("read-table", "table", Json, Watermarks::lagging(Duration::ZERO));
    events(&job, "in").join_as_of("join", table, HOUR, |event, _| event.number).0.sink("out", Json);
    let mut run = TestRun::new(job, 1).unwrap();
    let send_all = |run: &mut TestRun, numbers: std::ops::Range<u64>| {
        numbers.for_each(|number| send(run, "in", Event { key: 0, time_us: HOUR_US, number }));
    };
    send_all(&mut run, 0..10_000);
    send(&mut run, "in", Event { key: 1, time_us: HOUR_US + 1, number: 0 });
    run.send("table", None, format!(r#"{{"key":0,"value":1,"time_us":{}}}"#, HOUR_US + 1).as_bytes());
    run.step_once().unwrap();
    assert!((1..10_000).contains(&run.written("out")));
    run.cut().and_then(|_| run.crash()).unwrap();
    send_all(&mut run, 10_000..10_010);
    run.step().unwrap();
    assert!(run.take_text("out").into_iter().eq((0..10_010).map(|number| number.to_string())));
}

#[test]
fn long_lines_leave_in_order_and_none_of_their_records_is_late() {
    const LINE: u64 = 20_000;
    let job = || {
        let job = new_job();
        let ordered = events(&job, "in").reorder("line", 0, |event| event.number);
        ordered.clone().map("show", |it, _| (it.key, it.number)).sink("out", Json);
        let (counts, _) = ordered.window("count", tarn::Windows::tumbling(HOUR), |count: &mut u64, _| *count += 1);
        counts.map("value", |it, _| it.value).sink("counts", Json);
        job
    };
    for seed in seeds() {
        let (mut run, mut random) = (TestRun::new(job(), 1).unwrap(), fastrand::Rng::with_seed(seed));
        let send_all = |run: &mut TestRun, numbers: &mut dyn Iterator<Item = u64>| {
            for (number, key) in numbers.flat_map(|number| [(number, 0), (number, 1)]) {
                send(run, "in", Event { key, time_us: HOUR_US, number });
            }
        };
        send_all(&mut run, &mut (1..LINE));
        run.step().and_then(|()| run.cut()).unwrap();
        // The line stops at the number 8193 or soon after, and each of those comes a second time.
        let repeated = 8190..8250 + 2 * seed % 7;
        send_all(&mut run, &mut [0].into_iter().chain(repeated.clone()).chain([LINE]));
        run.end_input();
        run.step_once().unwrap();
        assert!(run.written("out") < LINE as usize);
        while run.written("counts") == 0 {
            if random.bool() { run.crash() } else { run.cut().and_then(|_| run.crash()) }.unwrap();
            run.step_once().unwrap();
        }
        let total = LINE + 1 + repeated.count() as u64;
        assert_eq!(run.take_text("counts"), [total.to_string(), total.to_string()], "seed {seed}");
        let mut next = [0; 2];
        for (key, number) in run.take_text("out").iter().map(|it| serde_json::from_str::<(usize, u64)>(it).unwrap()) {
            assert!(number <= next[key], "seed {seed}: {number} came before {}", next[key]);
            next[key] = next[key].max(number + 1);
        }
        assert_eq!(next, [LINE + 1; 2]);
    }
}
