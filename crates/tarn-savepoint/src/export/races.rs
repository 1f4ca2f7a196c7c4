//! Commands that write to one place, with their calls to the store in every sort of order.

use super::reservation::Reservation;
use crate::manifest::NAME;
use crate::place::Place;
use anyhow::{Result, bail};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::mpsc::{Sender, channel};

const FILES: [&str; 2] = ["a.parquet", "b.parquet"];

thread_local! {
    /// Where this thread asks for leave to call the store.
    static TURNS: RefCell<Option<Sender<Sender<()>>>> = const { RefCell::new(None) };
}

pub(crate) fn await_turn() {
    if let Some(turns) = TURNS.with_borrow(Clone::clone) {
        let (leave, granted) = channel();
        turns.send(leave).unwrap();
        granted.recv().unwrap();
    }
}

/// Every file holds the number of its command.
fn save(place: &Place, number: u8, fails: bool) -> Result<()> {
    let reservation = Reservation::new(place.clone())?;
    reservation.take()?;
    FILES.iter().for_each(|name| reservation.add(name, vec![number]).expect("it has the place to itself"));
    if fails {
        reservation.abandon(FILES.into_iter()).unwrap();
        bail!("its job has gone");
    }
    reservation.finish(vec![number])
}

fn contents(place: &Place) -> BTreeMap<String, u8> {
    place.list(100).unwrap().into_iter().map(|name| (name.clone(), place.read(&name).unwrap().unwrap()[0])).collect()
}

fn whole(number: u8) -> impl Iterator<Item = (String, u8)> {
    FILES.into_iter().chain([NAME]).map(move |name| (name.to_owned(), number))
}

fn with_place(test: impl FnOnce(&Place)) {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (dir, _entered) = (tempfile::tempdir().unwrap(), runtime.enter());
    test(&Place::new(dir.path().to_str().unwrap()).unwrap());
}

#[test]
fn however_commands_interleave_the_place_holds_just_the_savepoint_that_was_reported_complete() {
    for seed in 0..200u64 {
        let mut draws = (0u64..).map(|it| xxhash_rust::xxh3::xxh3_64([seed, it].map(u64::to_le_bytes).as_flattened()));
        let mut below = |count: usize| draws.next().unwrap() as usize % count;
        with_place(|place| {
            let (mut commands, mut waiting) = (Vec::new(), Vec::new());
            for number in 0..3 {
                let (place, fails, (turns, asks)) = (place.clone(), below(3) == 0, channel());
                let command = std::thread::spawn(move || {
                    TURNS.set(Some(turns));
                    save(&place, number, fails).ok().map(|()| number)
                });
                commands.push((command, fails));
                waiting.push((asks.recv().unwrap(), asks));
            }
            while let Some(last) = waiting.len().checked_sub(1) {
                // A command mostly keeps the turn, so that others are held up for all of its run.
                let (leave, asks) = waiting.swap_remove(if below(4) == 0 { below(last + 1) } else { last });
                leave.send(()).unwrap();
                waiting.extend(asks.recv().ok().map(|leave| (leave, asks)));
            }
            let may_all_fail = commands.iter().any(|(_, fails)| *fails);
            let complete = Vec::from_iter(commands.into_iter().filter_map(|(command, _)| command.join().unwrap()));
            assert!(complete.len() == 1 || complete.is_empty() && may_all_fail, "seed {seed}: {complete:?}");
            assert_eq!(contents(place), complete.into_iter().flat_map(whole).collect(), "seed {seed}");
        });
    }
}

#[test]
fn a_command_whose_place_was_emptied_and_used_again_leaves_the_new_savepoint_alone() {
    with_place(|place| {
        let paused = Reservation::new(place.clone()).unwrap();
        paused.take().and_then(|()| paused.add(FILES[0], vec![0])).unwrap();
        place.list(100).unwrap().iter().for_each(|name| place.remove(name).unwrap());
        save(place, 1, false).unwrap();
        let outcomes = [paused.add(FILES[1], vec![0]), paused.finish(vec![0]), paused.abandon([FILES[0]].into_iter())];
        assert!(outcomes.iter().all(Result::is_err));
        assert_eq!(contents(place), whole(1).collect());
    });
}
