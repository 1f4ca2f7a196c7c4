//! Records that come while more timers by the clock are due than one step fires.

use crate::tables::Gate;
use crate::{Outcome, send, take};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{Job, Lookup, Timer, TimerContext};
use tokio::sync::watch;

/// Their timers take several steps.
const KEYS: u32 = 4000;
const PERIOD_US: u64 = 1_000_000;

/// Has its key set timers after these delays, each of which repeats so often. It may ask to become a dead letter.
#[derive(Clone, Serialize, Deserialize)]
struct Order {
    key: u32,
    delays_us: Vec<u64>,
    repeats: u8,
    fails: bool,
}

/// When each of a key's timers is due, and how often it has yet to repeat.
type Pending = Vec<(u64, u8)>;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Seen {
    /// With how many of its key's timers it has passed.
    Record(usize),
    /// With how many of its key's earlier timers it has passed.
    Timer(usize),
}

fn on_order(order: Order, pending: &mut Pending, cx: &mut TimerContext<u32>) -> Option<Seen> {
    let (now_us, passed) = (cx.now_us(), pending.iter().filter(|it| it.0 <= cx.now_us()).count());
    pending.extend(order.delays_us.iter().map(|delay_us| (now_us + delay_us, order.repeats)));
    assert!(!order.fails, "it was asked to");
    order.delays_us.iter().for_each(|delay_us| cx.set_timer_at_us(now_us + delay_us));
    Some(Seen::Record(passed))
}

fn on_timer(pending: &mut Pending, cx: &mut TimerContext<u32>) -> Option<Seen> {
    let Some(Timer::ProcessingTime(due_us)) = cx.timer() else { unreachable!("it has no other timers") };
    let (_, repeats) = pending.remove(pending.iter().position(|it| it.0 == due_us).expect("a timer fires once"));
    if repeats > 0 {
        pending.push((due_us + PERIOD_US, repeats - 1));
        cx.set_timer_at_us(due_us + PERIOD_US);
    }
    Some(Seen::Timer(pending.iter().filter(|it| it.0 < due_us).count()))
}

/// With `has_lookups`, a lookup releases each record, and the timers have lineages for a later one.
fn job(has_lookups: bool) -> Job {
    let job = Job::new("test");
    job.dead_letters("failed");
    let open = || Lookup::new(Gate(watch::channel(true).1)).timeout(Duration::from_secs(86_400));
    let orders = job.source("read", "in", Json).key_by(|order: &Order| order.key);
    let is_asked = |order: &Order| order.delays_us.is_empty().then_some(());
    let orders = if has_lookups { orders.lookup("before", open(), is_asked, |it, _| it) } else { orders };
    let seen = orders.process_with_timers("keep", on_order, on_timer);
    if has_lookups { seen.lookup("after", open(), |_| None, |it, _| it) } else { seen }.sink("out", Json);
    job
}

#[test]
fn a_keys_overdue_timers_fire_before_its_record_once_and_in_order() -> Outcome {
    for (seed, has_lookups) in [(1, false), (2, true)] {
        let (mut random, mut run) = (SmallRng::seed_from_u64(seed), TestRun::new(job(has_lookups), 1)?);
        let mut orders = Vec::from_iter((0..KEYS).map(|key| {
            let delays_us =
                Vec::from_iter((0..random.random_range(1..9)).map(|_| random.random_range(1..40) * 250_001));
            Order { key, delays_us, repeats: random.random_range(0..7), fails: false }
        }));
        send(&mut run, "in", &orders);
        run.step()?;
        run.advance(Duration::from_secs(12));
        for round in 0..6 {
            let first = orders.len();
            for _ in 0..200 {
                let delays_us = Vec::from_iter(random.random_bool(0.3).then(|| random.random_range(1..PERIOD_US)));
                orders.push(Order {
                    key: random.random_range(0..KEYS),
                    delays_us,
                    repeats: 1,
                    fails: random.random_bool(0.1),
                });
            }
            send(&mut run, "in", &orders[first..]);
            run.step()?;
            match round {
                1 | 2 => run.cut().map(drop)?,
                4 => run = run.restart_as(job(has_lookups), 2)?,
                _ => run.crash()?,
            }
            run.advance(Duration::from_millis(700));
        }
        let (failed, sound): (Vec<_>, Vec<_>) = orders.iter().partition(|order| order.fails);
        let timer_count: usize = sound.iter().map(|it| it.delays_us.len() * (1 + usize::from(it.repeats))).sum();
        assert!(timer_count > 4 * 16_384, "too few to be left over");
        run.step_until(|run| run.written("failed") == failed.len())?;
        for _ in 0..10 {
            run.advance(Duration::from_secs(60));
            run.step()?;
        }
        let seen = take::<Seen>(&mut run, "out");
        let count = |wanted| seen.iter().filter(|it| **it == wanted).count();
        assert_eq!(count(Seen::Record(0)), sound.len(), "records have passed their keys' timers");
        assert_eq!((count(Seen::Timer(0)), seen.len()), (timer_count, timer_count + sound.len()));
        assert_eq!((run.written("failed"), run.rows()?), (failed.len(), 0));
    }
    Ok(())
}

#[test]
fn a_record_is_not_kept_waiting_by_a_timer_that_always_sets_another_in_the_past_or_for_now() -> Outcome {
    for is_past in [true, false] {
        let job = Job::new("test");
        let on_record = |(_, count): (u32, u32), fired: &mut u32, cx: &mut TimerContext<u32>| {
            (1..=count).for_each(|number| cx.set_timer(Duration::from_micros(u64::from(number + cx.key() * 20_000))));
            (count == 0).then_some(*fired)
        };
        let on_timer = move |fired: &mut u32, cx: &mut TimerContext<u32>| {
            *fired += 1;
            if cx.key() == 1 {
                cx.set_timer_at_us(if is_past { 1 } else { cx.now_us() });
            }
            None
        };
        let orders = job.source("read", "in", Json).key_by(|order: &(u32, u32)| order.0);
        orders.process_with_timers("circle", on_record, on_timer).sink("out", Json);
        let mut run = TestRun::new(job, 1)?;
        send(&mut run, "in", [(0, 20_000), (1, 1)]);
        run.step()?;
        run.advance(Duration::from_secs(1));
        send(&mut run, "in", [(1, 0), (1, 0), (0, 0)]);
        run.step()?;
        let fired = take::<u32>(&mut run, "out");
        assert!(matches!(fired[..], [first @ 1..100, second, 20_000] if first == second), "{fired:?}");
    }
    Ok(())
}

#[test]
fn a_record_passes_no_timer_that_its_own_step_has_set_for_the_present_or_the_past() -> Outcome {
    /// A record's key, how long ago its timer is due, and how many more follow that one with no delay.
    type Chain = (u32, u64, u32);
    let job = || {
        let job = Job::new("test");
        let on_record = |(_, ago_us, more): Chain, left: &mut u32, cx: &mut TimerContext<u32>| {
            cx.set_timer_at_us(cx.now_us() - ago_us);
            Some(std::mem::replace(left, 1 + more))
        };
        let on_timer = |left: &mut u32, cx: &mut TimerContext<u32>| {
            *left -= 1;
            (*left > 0).then(|| cx.set_timer(Duration::ZERO));
            None
        };
        let chains = job.source("read", "in", Json).key_by(|chain: &Chain| chain.0);
        chains.process_with_timers("count", on_record, on_timer).sink("out", Json);
        job
    };
    let (mut random, mut run) = (SmallRng::seed_from_u64(3), TestRun::new(job(), 2)?);
    for round in 0..6 {
        let chain = |_| (random.random_range(0..20), random.random_range(0..3) * 7, random.random_range(0..30));
        send(&mut run, "in", Vec::<Chain>::from_iter((0..200).map(chain)));
        run.step()?;
        if round % 2 == 0 { run.crash() } else { run.cut().map(drop) }?;
        run.advance(Duration::from_millis(round));
    }
    assert_eq!(take::<u32>(&mut run, "out"), [0; 1200], "records have passed their keys' timers");
    Ok(())
}
