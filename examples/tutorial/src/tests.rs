use super::*;
use tarn::testing::TestRun;

#[test]
fn a_repeated_ride_counts_once_whatever_fails() -> Result<(), tarn::Error> {
    for seed in 0..20 {
        let mut run = TestRun::with_faults(rides(None), 2, seed)?;
        for id in [1, 1, 2] {
            let ride =
                format!(r#"{{"id": {id}, "bike": 7, "dock": "quay", "minutes": 300, "ended_at_s": 1735732810}}"#);
            run.send("rides", None, ride.as_bytes());
            run.step()?;
        }
        run.end_input();
        run.step()?;
        assert_eq!(run.take_text("worn-bikes"), ["7"]);
        let minute = r#"{"key":"quay","start_us":1735732800000000,"end_us":1735732860000000,"value":2}"#;
        assert_eq!(run.take_text("arrivals"), [minute]);
    }
    Ok(())
}

#[test]
fn a_bike_goes_unbooked_if_the_workshop_is_away() -> Result<(), tarn::Error> {
    let mut run = TestRun::new(rides(Some(Http::new("http://127.0.0.1:1")?)), 2)?;
    run.send("rides", None, br#"{"id": 1, "bike": 7, "dock": "quay", "minutes": 600, "ended_at_s": 1735732810}"#);
    run.step_until(|run| run.written("bookings") > 0)?;
    assert_eq!(run.take_text("bookings"), ["[7,null]"]);
    Ok(())
}

#[test]
fn the_tutorial_shows_this_code() {
    let code = [include_str!("main.rs"), include_str!("tests.rs")].concat();
    for block in include_str!("../../../docs/tutorial.md").split("```rust\n").skip(1) {
        let block = block.split("```").next().unwrap_or_default();
        assert!(code.contains(block), "the tutorial has code that is not in this job:\n{block}");
    }
}
