//! Records that come from the same places, and must still have different call ids.

use crate::{Outcome, send};
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{CallId, Job, Lookup, Service};

#[derive(Clone, Default)]
struct Ids(Arc<Mutex<BTreeSet<CallId>>>);

impl Service for Ids {
    type Request = u8;
    type Answer = ();

    async fn call(&self, _: &u8, id: CallId) -> Result<(), tarn::Error> {
        self.0.lock().unwrap().insert(id);
        Ok(())
    }

    /// Only such a call has a derived id after every kind of stage.
    fn only_reads(&self, _: &Self::Request) -> bool {
        true
    }
}

#[test]
fn another_message_at_the_same_offset_has_another_id() -> Outcome {
    let ids = Ids::default();
    for (number, expected) in [(1, 1), (1, 1), (2, 2)] {
        let job = Job::new("test");
        let keyed = job.source::<u8>("read", "in", Json).key_by(|_| ());
        keyed.lookup("ask", Lookup::new(ids.clone()), |_| Some(0), |_, _| ()).sink("out", Json);
        let mut run = TestRun::new(job, 1)?;
        send(&mut run, "in", [number]);
        run.step_until(|run| run.written("out") == 1)?;
        assert_eq!(ids.0.lock().unwrap().len(), expected);
    }
    Ok(())
}

#[test]
fn each_pair_of_a_stream_that_is_joined_with_itself_has_its_own_id_however_many_stages_either_side_has() -> Outcome {
    #[derive(Clone, serde::Serialize, serde::Deserialize)]
    struct At(u64);

    impl tarn::Timed for At {
        fn event_time_us(&self) -> u64 {
            self.0
        }
    }

    for (lefts, rights) in (0..9).map(|it| (it / 3, it % 3)) {
        let (job, ids, minute) = (Job::new("test"), Ids::default(), Duration::from_secs(60));
        let events = job.timed_source("read", "in", Json, tarn::Watermarks::lagging(minute)).key_by(|_: &At| ());
        let side = |name, count| (0..count).fold(events.clone(), |it, n| it.map(&format!("{name}-{n}"), |it, _| it));
        let (pairs, _) = side("left", lefts).interval_join("join", side("right", rights), minute, minute);
        pairs.lookup("ask", Lookup::new(ids.clone()), |_| Some(0), |_, _| ()).sink("out", Json);
        drop(events);
        let mut run = TestRun::new(job, 1)?;
        send(&mut run, "in", [1, 2, 3, 4, 5]);
        run.step_until(|run| run.written("out") == 25)?;
        assert_eq!(ids.0.lock().unwrap().len(), 25, "{lefts} and {rights} stages");
    }
    Ok(())
}

/// Runs a job in which these records go this `way` to a lookup, each in a step of its own.
fn call(ids: &Ids, records: &[(&str, u8)], way: impl FnOnce(&Job) -> tarn::Stream<u8, ()>) -> Outcome {
    let job = Job::new("test");
    way(&job).lookup("ask", Lookup::new(ids.clone()), |_| Some(0), |_, _| ()).sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    for (stream, number) in records {
        let value = number.to_string().into_bytes();
        run.send_message(stream, &tarn::format::RawMessage { value, timestamp_ms: Some(1), ..Default::default() });
        run.step()?;
    }
    run.step_until(|run| run.written("out") == 1)
}

fn read(job: &Job, stream: &str) -> tarn::Stream<u8, ()> {
    job.source::<u8>(stream, stream, Json).key_by(|_| ())
}

#[test]
fn a_map_or_a_filter_more_changes_no_id() -> Outcome {
    let ids = Ids::default();
    call(&ids, &[("in", 1)], |job| read(job, "in"))?;
    call(&ids, &[("in", 1)], |job| read(job, "in").map("map", |it, _| it).filter("filter", |_, _| true))?;
    assert_eq!(ids.0.lock().unwrap().len(), 1);
    Ok(())
}

#[test]
fn nor_does_a_flat_map_a_stage_with_state_or_a_merge() -> Outcome {
    let ids = Ids::default();
    let second = |job: &Job, way: fn(&Job, tarn::Stream<u8, ()>) -> tarn::Stream<u8, ()>| {
        way(job, read(job, "in")).flat_map("both", |it, _| [0, it]).filter("second", |it, _| *it > 0)
    };
    for way in [
        |_: &Job, it| it,
        |_: &Job, it: tarn::Stream<u8, ()>| it.flat_map("each", |it, _| vec![it]),
        |_: &Job, it: tarn::Stream<u8, ()>| it.process("keep", |it, (): &mut (), _| Some(it)),
        |job: &Job, it| read(job, "other").union(it),
        |_: &Job, it: tarn::Stream<u8, ()>| {
            let (none, all) = it.split("halve", |it, _| tarn::Either::<u8, u8>::Right(it));
            none.union(all)
        },
    ] {
        call(&ids, &[("in", 1)], |job| second(job, way))?;
        assert_eq!(ids.0.lock().unwrap().len(), 1);
    }
    Ok(())
}

/// Each stage multiplies the records, and two sources read the same messages.
#[test]
fn no_two_records_of_a_random_job_share_an_id() -> Outcome {
    for seed in 0..100 {
        let (job, ids, mut random) = (Job::new("test"), Ids::default(), fastrand::Rng::with_seed(seed));
        let again = job.source::<u8>("again", "in", Json).key_by(|_| ());
        let mut streams = vec![read(&job, "in"), read(&job, "other"), again];
        for stage in 0..6 {
            let (name, [one, other]) =
                (format!("s{stage}"), [(); 2].map(|()| random.choice(&streams).unwrap().clone()));
            let set = |it, (): &mut (), cx: &mut tarn::TimerContext<()>| {
                (0..2).for_each(|_| cx.set_timer_at_us(0));
                [it, it]
            };
            match random.u8(..4) {
                0 => streams.push(one.flat_map(&name, |it, _| [it, it + 1])),
                1 => streams.push(one.process_with_timers(&name, set, |(), _| Some(0))),
                2 => streams.push(one.key_by(|_| ()).union(other.key_by(|_| ())).map(&name, |it, _| it)),
                _ => {
                    streams.extend(<[_; 2]>::from(one.split(&name, |it, _| {
                        if it % 2 == 0 { tarn::Either::Left(it) } else { tarn::Either::Right(it) }
                    })))
                }
            }
        }
        let all = streams.into_iter().map(|it| it.key_by(|_| ())).reduce(tarn::Stream::union).unwrap();
        all.clone().sink("asked", Json);
        all.lookup("ask", Lookup::new(ids.clone()), |_| Some(0), |_, _| ()).sink("out", Json);
        let mut run = TestRun::new(job, 1)?;
        ["in", "other"].into_iter().for_each(|stream| send(&mut run, stream, [1, 2]));
        (0..8).try_for_each(|_| run.step())?;
        run.step_until(|run| run.written("out") == run.written("asked"))?;
        assert_eq!(ids.0.lock().unwrap().len(), run.written("out"), "seed {seed}");
    }
    Ok(())
}
