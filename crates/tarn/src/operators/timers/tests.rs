//! Timers over many more cuts than a test of a whole job could make.

use super::*;
use std::time::Instant;
use tarn_state::Pool;

const CUT_US: u64 = 200_000;

/// Timers, and a sorted list that should fire as they do.
struct Subject {
    timers: Timers,
    model: BTreeSet<(u64, u64)>,
    set_count: u64,
    state: State,
    _dir: tempfile::TempDir,
}

impl Subject {
    fn new() -> Subject {
        let dir = tempfile::tempdir().unwrap();
        let state = State::create(&Pool::new(4 << 30).unwrap(), dir.path().join("state"));
        Subject { timers: Timers::default(), model: BTreeSet::new(), set_count: 0, state, _dir: dir }
    }

    fn set(&mut self, due_us: u64) {
        self.set_count += 1;
        self.timers.set(due_us, &self.set_count.to_le_bytes());
        self.model.insert((due_us, self.set_count));
    }

    fn fire(&mut self, now_us: u64) {
        let fired =
            self.timers.fire_with_times(&mut self.state, now_us, usize::MAX, |Fired { due_us, key, .. }| {
                assert_eq!(self.model.pop_first(), Some((due_us, u64::from_le_bytes(key.try_into().unwrap()))));
            });
        assert!(fired.is_ok());
        assert_eq!(self.timers.next_us(), self.model.first().map(|(due_us, _)| *due_us));
        assert!(self.timers.next_us().is_none_or(|due_us| due_us > now_us));
    }

    /// Gives the meta, and the size of the rows that have changed.
    fn cut(&mut self) -> (Vec<u8>, usize) {
        let meta = self.timers.cut(&mut self.state).ok().unwrap();
        self.state.end_step();
        (meta, self.state.cut(true).iter().map(|chunk| chunk.len()).sum())
    }

    fn restore(&mut self, meta: &[u8]) {
        self.timers = Timers::restore(0, Purpose::Stage, meta).ok().unwrap();
    }

    /// Fires all, and checks that nothing is left behind.
    fn finish(mut self) {
        self.fire(u64::MAX);
        assert!((0..100).any(|_| self.cut().0.is_empty()));
        assert_eq!((self.timers.closed_bytes, self.timers.pages.len()), (0, 0));
        self.state.scan(|key, _, _| -> Result<(), tarn_state::Error> { panic!("{key:?} is left") }).unwrap();
    }
}

#[test]
fn runs_and_the_meta_follow_the_number_of_timers_and_not_of_cuts() {
    const CUTS: u64 = 30_000;
    let (mut subject, mut sent_bytes) = (Subject::new(), 0);
    for cut in 0..CUTS {
        subject.set((CUTS + cut) * CUT_US);
        let (meta, changed_bytes) = subject.cut();
        assert!(meta.len() < 200 && subject.timers.counts.runs < 2200, "after {cut} cuts");
        sent_bytes += changed_bytes as u64;
    }
    assert!(sent_bytes < 200 * CUTS, "{sent_bytes}");
    subject.finish();
}

#[test]
fn merged_timers_fire_as_a_sorted_list_would_have_them_through_restores() {
    for seed in 0..4 {
        let (mut subject, mut random) = (Subject::new(), fastrand::Rng::with_seed(seed));
        for now_us in 0..12_000 {
            let count = if random.u16(..500) == 0 { 3000 } else { random.usize(..3) };
            (0..count).for_each(|_| subject.set(now_us + random.u64(seed * 2000..10_000)));
            subject.fire(now_us);
            let (meta, _) = subject.cut();
            if random.u16(..2500) == 0 {
                subject.restore(&meta);
            }
        }
        subject.finish();
    }
}

#[test]
fn timers_that_fire_out_of_turn_fire_once_and_leave_the_others_their_turns() {
    for seed in 0..6 {
        let (mut subject, mut random) = (Subject::new(), fastrand::Rng::with_seed(seed));
        // A timer's date is its number, and that gives its key.
        let keys = [3, 300, 30_000][seed as usize % 3];
        let key_of = |number: u64| (number % keys).to_le_bytes();
        for now_us in (0..600).map(|step| 100_000 + step * 1000 - step % 7 * 300) {
            for _ in 0..if random.u8(..100) == 0 { 3000 } else { random.usize(..20) } {
                let due_us = now_us - 2000 + if random.bool() { 5000 } else { random.u64(..50_000) };
                subject.set_count += 1;
                subject.timers.set_dated(due_us, subject.set_count, &key_of(subject.set_count));
                subject.model.insert((due_us, subject.set_count));
            }
            let Subject { timers, model, state, set_count, .. } = &mut subject;
            let (limit, count) = (random.choice([0, 8, 8, 8, 100, 400]).unwrap(), model.len());
            let due_count = model.range(..(now_us + 1, 0)).count();
            let in_turn = |it: Fired<'_>| assert_eq!(model.pop_first(), Some((it.due_us, it.time_us)));
            assert!(timers.fire_with_times(state, now_us, limit, in_turn).is_ok());
            assert_eq!(count - model.len(), limit.min(due_count));
            for key in (0..random.usize(..4)).map(|_| key_of(set_count.saturating_sub(random.u64(..3000)))) {
                let mut fired = Vec::new();
                while let Some(due_us) = timers.next_of_key(state, (&key, false), 0, now_us).ok().unwrap() {
                    assert!(timers.fire_of_key(state, &key, due_us, |it| fired.push((it.due_us, it.time_us))).is_ok());
                }
                assert_eq!(fired, Vec::from_iter(model.extract_if(..(now_us + 1, 0), |it| key_of(it.1) == key)));
            }
            assert_eq!(timers.next_us(), model.first().map(|(due_us, _)| *due_us));
            if random.u8(..8) == 0 {
                let (meta, _) = subject.cut();
                if random.u8(..4) == 0 {
                    subject.restore(&meta);
                }
            }
        }
        let Subject { timers, model, state, .. } = &mut subject;
        let in_turn = |it: Fired<'_>| assert_eq!(model.pop_first(), Some((it.due_us, it.time_us)));
        assert!(timers.fire_with_times(state, u64::MAX, usize::MAX, in_turn).is_ok() && model.is_empty());
        subject.finish();
    }
}

#[test]
fn timers_of_stored_format_19_open_and_are_merged() {
    const RUNS: u32 = 20_000;
    let mut subject = Subject::new();
    for number in 0..RUNS {
        let (due_us, serial) = (1000 + u64::from(number), u64::from(number));
        let run = [&due_us.to_le_bytes()[..], &serial.to_le_bytes(), &[8], &serial.to_le_bytes()].concat();
        let mut rows = Vec::new();
        subject.state.resolve(&[&[&b"\xfftimers\0\0\0"[..], &number.to_be_bytes()].concat()], &mut rows).unwrap();
        subject.state.set(rows[0], ENGINE_SLOT, &run);
        subject.model.insert((due_us, serial));
    }
    let firsts = Vec::from_iter((0..u64::from(RUNS)).step_by(256).map(|serial| Some((1000 + serial, serial))));
    subject.restore(&postcard::to_stdvec(&((u64::from(RUNS), RUNS), firsts)).unwrap());
    subject.fire(1100);
    for cut in 0..60 {
        let (meta, _) = subject.cut();
        if cut == 5 {
            subject.restore(&meta);
        }
    }
    let Timers { counts, free, .. } = &subject.timers;
    assert!(counts.runs as usize - free.len() < 3 * SMALL_RUNS_MAX);
    subject.finish();
}

/// Run it with `--ignored --nocapture`.
#[test]
#[ignore = "it only measures"]
fn the_cost_of_a_cut_over_two_weeks_with_a_timer_of_one_week_in_each() {
    const HOUR_CUTS: u64 = 18_000;
    let mut subject = Subject::new();
    for hour in 1..=14 * 24 {
        let (began, mut sent_bytes, mut meta_bytes) = (Instant::now(), 0, 0);
        for cut in (hour - 1) * HOUR_CUTS..hour * HOUR_CUTS {
            subject.set((cut + 7 * 24 * HOUR_CUTS) * CUT_US);
            subject.fire(cut * CUT_US);
            let (meta, changed_bytes) = subject.cut();
            (sent_bytes, meta_bytes) = (sent_bytes + changed_bytes as u64, meta.len());
        }
        if [1, 24, 7 * 24, 14 * 24].contains(&hour) {
            let (each, runs) = (began.elapsed() / HOUR_CUTS as u32, subject.timers.counts.runs);
            println!(
                "hour {hour}: {each:?} and {} bytes a cut, {runs} runs, meta {meta_bytes}",
                sent_bytes / HOUR_CUTS
            );
        }
    }
}
