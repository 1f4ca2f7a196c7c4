//! Windows that go by the clocks of a time zone.

use crate::{Outcome, send, take};
use jiff::Timestamp;
use jiff::tz::TimeZoneDatabase;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{Job, Timed, Watermarks, Window, Windows};

const QUARTER: Duration = Duration::from_secs(900);
const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(24 * 3600);
const QUARTER_US: u64 = QUARTER.as_micros() as u64;

type Count = Window<(), u64>;

#[derive(Clone, Serialize, Deserialize)]
struct At(u64);

impl Timed for At {
    fn event_time_us(&self) -> u64 {
        self.0
    }
}

fn job(windows: Windows) -> Job {
    let job = Job::new("test");
    job.made_up_times();
    let times = job.timed_source::<At>("read", "in", Json, Watermarks::lagging(Duration::ZERO)).parallelism(1);
    let (counts, late) = times.key_by(|_| ()).window("count", windows, |count: &mut u64, _| *count += 1);
    counts.sink("out", Json);
    late.sink("late", Json);
    job
}

fn time_us(text: &str) -> u64 {
    text.parse::<Timestamp>().unwrap().as_microsecond() as u64
}

/// Sends a record in each quarter of an hour, for some days from `start`. Gives their times, and the windows.
fn count(windows: Windows, start: &str, days: u64) -> Result<(Vec<u64>, Vec<Count>), tarn::Error> {
    let times_us = Vec::from_iter((0..days * 96).map(|index| time_us(start) + index * QUARTER_US));
    let mut run = TestRun::with_faults(job(windows), 1, 0)?;
    for (index, times_us) in times_us.chunks(61).enumerate() {
        send(&mut run, "in", times_us);
        run.step()?;
        if index == 2 {
            run = run.restart_as(job(windows), 2)?;
        }
    }
    run.end_input();
    run.step()?;
    assert_eq!(run.written("late"), 0);
    let counts: Vec<Count> = take(&mut run, "out");
    for Window { start_us, end_us, value, .. } in &counts {
        assert_eq!(times_us.iter().filter(|it| (start_us..end_us).contains(it)).count() as u64, *value);
    }
    Ok((times_us, counts))
}

/// The lengths in quarters of an hour of the windows that are not `usual`.
fn unusual(windows: Windows, start: &str, usual: u64) -> Result<Vec<u64>, tarn::Error> {
    let lengths = count(windows, start, 6)?.1.into_iter().map(|it| (it.end_us - it.start_us) / QUARTER_US);
    Ok(lengths.filter(|length| *length != usual).collect())
}

#[test]
fn a_day_has_the_records_of_one_date_however_the_clocks_change() -> Outcome {
    for (zone, start) in [
        ("Europe/Copenhagen", "2024-03-29T00:00Z"),
        ("Europe/Copenhagen", "2024-10-25T00:00Z"),
        // Midnight is skipped, is reached an hour late, and comes twice.
        ("America/Sao_Paulo", "2018-11-02T00:00Z"),
        ("America/Sao_Paulo", "2018-02-16T00:00Z"),
        ("America/Havana", "2024-11-01T00:00Z"),
        // The clocks change by half an hour, and by a whole day.
        ("Australia/Lord_Howe", "2024-04-04T00:00Z"),
        ("Pacific/Apia", "2011-12-28T00:00Z"),
        ("Asia/Kathmandu", "2024-01-01T00:00Z"),
        ("America/New_York", "1970-01-01T00:00Z"),
    ] {
        let (times_us, days) = count(Windows::tumbling(DAY).time_zone(zone), start, 5)?;
        let rules = TimeZoneDatabase::bundled().get(zone)?;
        let date = |time_us: u64| rules.to_datetime(Timestamp::from_microsecond(time_us as i64).unwrap()).date();
        let mut expected = BTreeMap::new();
        times_us.into_iter().for_each(|time_us| *expected.entry(date(time_us)).or_insert(0) += 1);
        assert_eq!(Vec::from_iter(days.iter().map(|it| (date(it.start_us), it.value))), Vec::from_iter(expected));
        assert!(days.iter().all(|it| date(it.end_us - 1) == date(it.start_us) && date(it.end_us) > date(it.start_us)));
    }
    Ok(())
}

#[test]
fn long_windows_follow_the_clocks_and_short_ones_keep_their_length() -> Outcome {
    let (spring, autumn) = ("2024-03-28T00:00Z", "2024-10-24T00:00Z");
    let here = |length, step| Windows::sliding(length, step).time_zone("Europe/Copenhagen");
    assert_eq!(unusual(here(2 * DAY, DAY), spring, 192)?, [188, 188]);
    assert_eq!(unusual(here(2 * DAY, DAY), autumn, 192)?, [196, 196]);
    assert_eq!(unusual(here(6 * HOUR, 6 * HOUR), autumn, 24)?, [28]);
    // The windows that end at two and at three end together.
    assert_eq!(unusual(here(3 * HOUR, HOUR), spring, 12)?, [8, 8, 8]);
    for start in [spring, autumn] {
        assert_eq!(unusual(here(HOUR, HOUR), start, 4)?, [0; 0]);
        assert_eq!(unusual(here(HOUR, QUARTER), start, 4)?, [0; 0]);
    }
    for zone in ["Asia/Kolkata", "-03:30"] {
        let (_, hours) = count(Windows::tumbling(HOUR).time_zone(zone), spring, 1)?;
        assert_eq!(hours[0].end_us, time_us("2024-03-28T00:30Z"));
    }
    Ok(())
}

#[test]
fn a_day_closes_at_its_own_midnight() -> Outcome {
    let mut run = TestRun::new(job(Windows::tumbling(DAY).time_zone("America/New_York")), 1)?;
    let midnight_us = time_us("2024-11-04T00:00-05:00");
    for (time_us, written) in [(midnight_us - 1, [0, 0]), (midnight_us, [1, 0]), (midnight_us - 1, [1, 1])] {
        send(&mut run, "in", [time_us]);
        run.step()?;
        assert_eq!([run.written("out"), run.written("late")], written);
    }
    send(&mut run, "in", [u64::MAX]);
    run.end_input();
    run.step()?;
    assert_eq!(run.written("out"), 3);
    Ok(())
}

#[test]
fn an_offset_keeps_its_sign_after_utc_or_gmt_and_other_rules_are_refused() -> Outcome {
    let days = |zone| job(Windows::tumbling(DAY).time_zone(zone));
    for zone in ["UTC+05:30", "GMT+05:30"] {
        TestRun::new(days("+05:30"), 1)?.restart_as(days(zone), 1)?;
    }
    for zone in ["UTC", "GMT", "GMT+0", "Etc/GMT+5", "EST5EDT", "UTC-08"] {
        days(zone).build()?;
    }
    for zone in ["IST+05:30", "UTC+5", "utc+05:30", "CET-1CEST,M3.5.0,M10.5.0/3"] {
        assert!(days(zone).build().err().is_some_and(|it| it.to_string().contains("is unknown")), "{zone}");
    }
    Ok(())
}

#[test]
fn an_unknown_zone_is_refused_and_so_is_another_zone_for_open_windows() -> Outcome {
    let days = |zone| job(Windows::tumbling(DAY).time_zone(zone));
    let refusal = days("Europe/Kopenhagen").build().err().unwrap().to_string();
    assert!(refusal.contains(r#"the time zone "Europe/Kopenhagen" is unknown"#), "{refusal}");
    let refusal = TestRun::new(days("Asia/Tokyo"), 1)?.restart_as(days("Asia/Dubai"), 1).err().unwrap().to_string();
    assert!(refusal.contains("in the time zone Asia/Tokyo, but now keeps"), "{refusal}");
    Ok(())
}
