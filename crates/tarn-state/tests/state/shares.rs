//! A task that is split: each heir keeps a share of the same files.

use crate::checkpoints::{META, snapshot_of, tick};
use crate::support::*;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tarn_protocol::{TaskId, Tick};
use tarn_state::{Share, Sieve, Snapshot, SpreadCheckpoints, State, retain_slots};
use tempfile::TempDir;

const KEYS: u32 = 12_000;

/// Its shares are the even keys or the odd ones, and never have slot 1.
fn worker() -> Worker {
    let worker = Worker::new(2 << 20);
    worker.folder.set_sieves(|description| {
        let parity = description[0];
        Some(Arc::new(move |key: &[u8], body: &mut _| retain_slots(body, |slot| slot != 1 && key[0] % 2 == parity))
            as Sieve)
    });
    worker
}

fn heir(worker: &Worker, parent: &Snapshot, parity: u8) -> State {
    let mut state = worker.open_cold(parent);
    state.keep(Share { description: vec![parity], kept_percent: 50 }).unwrap();
    state
}

fn verify_share(state: &mut State, parity: u32, expected: impl Fn(u32) -> Vec<u8>) {
    let check = |state: &mut State, key, row| {
        assert!(state.get(row, 0).map(Vec::from) == (key % 2 == parity).then(|| expected(key)), "row {key}");
        assert_eq!(state.get(row, 1), None);
    };
    in_steps(state, 0..KEYS, check).unwrap();
}

#[test]
fn an_heir_hides_the_others_rows_at_once_and_drops_them_only_after_its_first_snapshot() {
    let (worker, other) = (worker(), worker());
    let mut parent = worker.create();
    // The slot that goes is first, so the one that stays moves within its row.
    in_steps(&mut parent, 0..KEYS, |state, _, row| state.set(row, 1, b"gone")).unwrap();
    let whole = snapshot_of(&mut parent, KEYS, 1);
    drop(parent);
    let mut state = worker.open_cold(&whole);
    verify(&mut state, 0..100, 1).unwrap();
    write(&mut state, 0..10, 2).unwrap();
    state.keep(Share { description: vec![1], kept_percent: 50 }).unwrap();
    let version = |key| if key < 10 { 2 } else { 1 };
    verify_share(&mut state, 1, |key| value(key, version(key)));
    state.settle().unwrap();
    let first = snapshot(&mut state);
    assert!(first.view().stats().has_foreign_rows && first.view().stats().row_bytes < whole.size_bytes() / 10 * 6);

    let mut standby = other.seed(&first);
    (0..KEYS).filter(|key| key % 2 == 1).take(200).for_each(|key| poke(&mut state, key..key + 1));
    state.cut(true).iter().for_each(|chunk| standby.apply(chunk).unwrap());
    state.settle().unwrap();
    let folded = snapshot(&mut state);
    assert!(!folded.view().stats().has_foreign_rows && folded.size_bytes() < whole.size_bytes() / 10 * 6);
    let poked = |key| {
        let mut value = value(key, version(key));
        value[200] += u8::from(key < 400);
        value
    };
    [state, standby].iter_mut().for_each(|state| verify_share(state, 1, poked));
}

#[tokio::test]
async fn heirs_in_other_stores_upload_none_of_their_parents_files_and_pruning_spares_those() {
    let dirs = [(); 3].map(|()| TempDir::new().unwrap());
    let urls = Vec::from_iter(dirs.iter().map(|dir| dir.path().to_str().unwrap())).join(",");
    let (stores, worker, sent_bytes) =
        (SpreadCheckpoints::new(&urls, "job", 1).unwrap(), worker(), Arc::<AtomicU64>::default());
    let (parent, whole) = (TaskId(2), snapshot_of(&mut worker.create(), KEYS, 1));
    stores.of(parent).upload(parent, tick(1, 1), Tick::ZERO, &whole, META).await.unwrap();
    stores.of(parent).part(parent, tick(1, 1)).await.unwrap();
    let heirs = [0, 1].map(|parity| (TaskId(parity.into()), snapshot(&mut heir(&worker, &whole, parity))));

    // The second checkpoint is made by workers that have never read the parent's part.
    let later = SpreadCheckpoints::new(&urls, "job", 1).unwrap();
    for (stores, base, cut) in [(&stores, tick(1, 1), tick(2, 1)), (&later, tick(2, 1), tick(2, 2))] {
        for (task, snapshot) in &heirs {
            stores
                .of(*task)
                .clone()
                .with_count(sent_bytes.clone())
                .upload(*task, cut, base, snapshot, META)
                .await
                .unwrap();
        }
        stores.prune(cut, 2).await.unwrap();
        assert!(stores.flaws(cut, 2).await.unwrap().is_empty());
    }
    assert!(sent_bytes.load(Relaxed) < whole.size_bytes() / 10, "{sent_bytes:?}");
    for (task, _) in heirs {
        let worker = self::worker();
        let (restored, _) = later.of(task).download(task, tick(2, 2), &worker.folder).await.unwrap();
        verify_share(&mut worker.open_cold(&restored), task.0, |key| value(key, 1));
    }
}
