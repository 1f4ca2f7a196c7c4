//! A writer that loses something, where no sample can show it. In `SelfDescribing` each such value is stopped, and no
//! other is. Elsewhere the value is what its type writes, whatever the load.

use crate::encoding::{PLACES, complaint, job_with};
use crate::*;
use serde::{Deserialize, Deserializer, Serializer};
use std::time::Duration;
use tarn::format::Json;
use tarn::{Job, SelfDescribing, Timed, Watermarks, Windows};

mod whole {
    use super::*;

    pub fn serialize<S: Serializer>(euros: &f64, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_i64(euros.round() as i64)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<f64, D::Error> {
        i64::deserialize(from).map(|euros| euros as f64)
    }
}

fn first_300<S: Serializer>(all: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(all.iter().take(300))
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Account {
    Iban(String),
    Card(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Login {
    #[serde(default, skip_serializing)]
    device: Option<u8>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Entry {
    Fee {
        #[serde(with = "whole")]
        euros: f64,
    },
    Basket {
        #[serde(serialize_with = "first_300")]
        items: Vec<u8>,
    },
    Transfer {
        to: Vec<Account>,
    },
    Visit {
        #[serde(flatten)]
        login: Login,
    },
    Group {
        entries: Vec<Entry>,
    },
    Wrapped {
        entry: Box<SelfDescribing<Entry>>,
    },
}

/// Sets `is_lossy` if it would not come back as it is.
fn any_entry(random: &mut fastrand::Rng, depth: u8, is_lossy: &mut bool) -> Entry {
    let (kind, loses) = (random.u8(..if depth == 0 { 4 } else { 8 }), random.u8(..4) == 0);
    *is_lossy |= loses && kind < 4;
    match kind {
        0 => Entry::Fee { euros: f64::from(random.i16(..)) + if loses { 0.25 } else { 0.0 } },
        1 => Entry::Basket { items: vec![7; if loses { 301 } else { random.usize(..=300) }] },
        2 => Entry::Transfer { to: vec![if loses { Account::Card } else { Account::Iban }("4002".into())] },
        3 => Entry::Visit { login: Login { device: loses.then_some(1) } },
        4 => Entry::Wrapped { entry: Box::new(SelfDescribing(any_entry(random, depth - 1, is_lossy))) },
        _ => Entry::Group { entries: (0..random.u8(..3)).map(|_| any_entry(random, depth - 1, is_lossy)).collect() },
    }
}

#[test]
fn in_self_describing_just_the_values_that_would_change_are_stopped() {
    for seed in 0..100 {
        let mut is_lossy = false;
        let entry = SelfDescribing(any_entry(&mut fastrand::Rng::with_seed(seed), 3, &mut is_lossy));
        for place in PLACES {
            // A NaN beside the wrapper does not excuse it.
            let value = (f64::NAN, vec![entry.clone()]);
            let complaint = complaint(job_with(place, move || value.clone()));
            let is_stopped = complaint.as_ref().map(|it| it.contains("does not read back"));
            assert_eq!(is_stopped, is_lossy.then_some(true), "seed {seed}, {place}: {entry:?}: {complaint:?}");
        }
    }
}

#[test]
fn a_nan_stops_nothing_and_hides_no_wrapper_within() {
    for place in PLACES {
        let with = |account: Account| {
            complaint(job_with(place, move || SelfDescribing((f64::NAN, SelfDescribing(vec![account.clone()])))))
        };
        assert_eq!(with(Account::Iban("DK".into())), None);
        assert!(with(Account::Card("4002".into())).is_some_and(|it| it.contains("not equal to its copy")));
    }
}

#[test]
fn a_field_that_serde_skips_must_be_left_out_of_equality() {
    #[derive(Clone, Default)]
    struct Cache(#[expect(dead_code)] u8);
    impl PartialEq for Cache {
        fn eq(&self, _: &Cache) -> bool {
            true
        }
    }
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    struct Profile<C: Default> {
        #[serde(skip)]
        cache: C,
    }
    for place in PLACES {
        assert_eq!(complaint(job_with(place, || SelfDescribing(Profile { cache: Cache(1) }))), None);
        let stopped = complaint(job_with(place, || SelfDescribing(Profile { cache: 1u8 })));
        assert!(stopped.is_some_and(|it| it.contains("write a PartialEq that leaves it out")));
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Sum(#[serde(with = "whole")] f64);

#[derive(Clone, Serialize, Deserialize)]
struct Fee(u64, f64);

impl Timed for Fee {
    fn event_time_us(&self) -> u64 {
        1_700_000_040_000_000 + self.0 * 1_000_000
    }
}

/// What each kind of stage makes of the `fees`, if the job takes a step after as many as `batch` says.
fn sums(fees: &[Fee], mut batch: impl FnMut() -> usize) -> Result<Vec<Vec<i64>>, tarn::Error> {
    let (job, minute) = (Job::new("test"), Duration::from_secs(60));
    let keyed = job.timed_source::<Fee>("read", "in", Json, Watermarks::lagging(minute)).key_by(|_| 0);
    let (add, merge) = (|sum: &mut Sum, fee: &Fee| sum.0 += fee.1, |sum: &mut Sum, later: Sum| sum.0 += later.0);
    let keep = move |fee, sum: &mut Sum, _: &mut tarn::Context<_>| {
        add(sum, &fee);
        sum.clone()
    };
    keyed.clone().map_with_state("state", keep).sink("state", Json);
    let sliding = || Windows::sliding(4 * minute, minute / 2);
    let windows = [
        ("tumbling", keyed.clone().window("tumbling", Windows::tumbling(minute), add)),
        ("sliding", keyed.clone().window("sliding", sliding(), add)),
        ("panes", keyed.clone().window_with_merge("panes", sliding(), add, merge)),
        ("sessions", keyed.session_window("sessions", minute, add, merge)),
    ];
    let names = windows.map(|(name, (windows, _))| {
        windows.map(&format!("{name}-value"), |window, _| window.value).sink(name, Json);
        name
    });
    let (mut run, mut rest) = (TestRun::new(job, 1)?, fees);
    while !rest.is_empty() {
        send(&mut run, "in", rest.split_off(..batch().min(rest.len())).expect("it has so many"));
        run.step()?;
    }
    send(&mut run, "in", [Fee(3600, 0.0)]);
    run.step()?;
    Ok(["state"].into_iter().chain(names).map(|name| take(&mut run, name)).collect())
}

#[test]
fn what_a_writer_rounds_beside_its_own_reader_does_not_depend_on_the_load() -> Outcome {
    for seed in 0..8 {
        let mut random = fastrand::Rng::with_seed(seed);
        let fees = Vec::from_iter((0..100).map(|second| Fee(second, 0.9 * random.f64())));
        let singly = sums(&fees, || 1)?;
        assert!(singly.iter().all(|sums| sums.iter().any(|sum| *sum > 0)));
        assert_eq!(sums(&fees, || random.usize(1..40))?, singly, "seed {seed}");
    }
    Ok(())
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "it has changed in silence")]
    fn a_value_that_is_rounded_outside_self_describing_is_stopped() {
        assert!(complaint(job_with("key_by", || Sum(0.4))).is_some(), "it has changed in silence");
    }

    #[test]
    #[should_panic(expected = "it has changed in silence")]
    fn a_deep_untagged_variant_in_an_element_without_the_wrapper_is_stopped() {
        let job = job_with("list", || vec![Account::Card("4002".into())]);
        assert!(complaint(job).is_some(), "it has changed in silence");
    }
}
