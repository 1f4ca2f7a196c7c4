//! Stages' own counters.

use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{Error, Job};

/// Counts each word under its own name, before a shuffle and after it.
fn counting_words() -> Job {
    let job = Job::new("words");
    job.source::<String>("read", "in", Json)
        .filter("before", |word, cx| {
            cx.count(word);
            true
        })
        .key_by(String::clone)
        .map_with_state("after", |word, seen: &mut u64, cx| {
            cx.count_by(&word, 2);
            *seen += 1;
            *seen
        })
        .sink("out", Json);
    job
}

#[test]
fn neither_faults_nor_spot_checks_count_anything_twice() -> Result<(), Error> {
    for seed in 0..8 {
        let mut run = TestRun::with_faults(counting_words(), 3, seed)?;
        for number in 0..30 {
            run.send("in", None, if number % 3 == 0 { br#""rare""# } else { br#""many""# });
            run.step()?;
        }
        run.step_until(|run| run.written("out") == 30)?;
        let counts = [("before", "rare"), ("before", "many"), ("after", "rare"), ("after", "none")];
        assert_eq!(counts.map(|(stage, name)| run.counter(stage, name)), [10, 20, 20, 0], "seed {seed}");
    }
    Ok(())
}

#[test]
fn names_beyond_the_limits_are_counted_together_through_takeovers() -> Result<(), Error> {
    let mut run = TestRun::new(counting_words(), 1)?;
    for _ in 0..2 {
        for name in (0..100).map(|number| number.to_string()).chain(["x".repeat(101)]) {
            run.send("in", None, format!("{name:?}").as_bytes());
        }
        run.step()?;
        run.cut()?;
        run.crash()?;
    }
    assert_eq!(["63", "64", "(other)"].map(|name| run.counter("before", name)), [2, 0, 2 * 37]);
    Ok(())
}
