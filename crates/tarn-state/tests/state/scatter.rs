//! A task's large files in several stores.

use crate::checkpoints::{META, tick};
use crate::support::*;
use std::path::PathBuf;
use tarn_protocol::{TaskId, Tick};
use tarn_state::{Checkpoints, Folder, Scrub, Snapshot, SpreadCheckpoints};
use tempfile::TempDir;

const TASK: TaskId = TaskId(0);
const STORES: usize = 32;

/// It has a few files that are large enough to be scattered.
fn large_snapshot(dir: &TempDir) -> Snapshot {
    let store = tarn_segments::Store::new(&Folder::new(dir.path().into()));
    for file in 0..5u8 {
        let mut batch = Vec::new();
        (0..9).for_each(|row| tarn_segments::record::write_whole(&mut batch, &[file, row], &vec![row; 1 << 20]));
        store.append(&batch).unwrap();
    }
    Snapshot::new(&store.view())
}

fn open(dirs: &[TempDir]) -> SpreadCheckpoints {
    let urls = Vec::from_iter(dirs.iter().map(|dir| dir.path().to_str().unwrap()));
    SpreadCheckpoints::new(&urls.join(","), "job", 1).unwrap()
}

fn objects_in(dirs: &[TempDir]) -> Vec<PathBuf> {
    dirs.iter().flat_map(|dir| files_under(dir.path())).collect()
}

async fn assert_restores(stores: &SpreadCheckpoints, tick: Tick, snapshot: &Snapshot) {
    assert!(stores.flaws(tick, 1).await.unwrap().is_empty());
    let (restored, _) = stores.of(TASK).download(TASK, tick, &Worker::new(ROOMY).folder).await.unwrap();
    assert!(restored.view().has_all_files() && restored.list() == snapshot.list());
}

#[tokio::test]
async fn scattered_files_are_restored_lent_used_again_mended_and_pruned() {
    let (dirs, own) = ([(); STORES].map(|()| TempDir::new().unwrap()), TempDir::new().unwrap());
    let (stores, snapshot) = (open(&dirs), large_snapshot(&own));
    let store = stores.of(TASK).clone().with_full_scrub();
    store.upload(TASK, tick(1, 1), Tick::ZERO, &snapshot, META).await.unwrap();
    let elsewhere = objects_in(&dirs[1..]);
    assert!(dirs[1..5].iter().all(|dir| files_under(dir.path()).len() == 1), "the stores take turns");
    assert_restores(&stores, tick(1, 1), &snapshot).await;
    let part = store.part(TASK, tick(1, 1)).await.unwrap();
    part.find(snapshot.view().segments()).await.unwrap();
    for file in snapshot.view().segments() {
        let object = part.object_name(file.info().name).unwrap();
        assert_eq!(store.read_object(&object, 5..500).await.unwrap(), file.read(5..500).unwrap());
    }

    std::fs::remove_file(&elsewhere[0]).unwrap();
    assert_eq!(stores.flaws(tick(1, 1), 1).await.unwrap().len(), 1);
    let sent_bytes = std::sync::Arc::<std::sync::atomic::AtomicU64>::default();
    let counting = store.clone().with_count(sent_bytes.clone());
    let part = counting.upload_files(TASK, tick(1, 2), tick(1, 1), &snapshot, META, &Scrub::default()).await.unwrap();
    assert_eq!(sent_bytes.load(std::sync::atomic::Ordering::Relaxed) >> 20, 9, "only the lost file is sent");
    store.upload_part(&part).await.unwrap();
    stores.prune(tick(1, 2), 1).await.unwrap();
    assert_eq!(objects_in(&dirs[1..]), elsewhere);
    assert_restores(&stores, tick(1, 2), &snapshot).await;

    let empty = Snapshot::new(&snapshot.folder().empty_view());
    store.upload(TASK, tick(1, 3), tick(1, 2), &empty, META).await.unwrap();
    stores.prune(tick(1, 3), 1).await.unwrap();
    assert_eq!(objects_in(&dirs).len(), 1);
}

/// Stored format 26 and earlier kept all a task's files as a single store does.
#[tokio::test]
async fn large_files_in_their_tasks_own_store_are_restored_and_stay_there() {
    let (dirs, own) = ([(); 3].map(|()| TempDir::new().unwrap()), TempDir::new().unwrap());
    let (stores, snapshot) = (open(&dirs), large_snapshot(&own));
    let single = Checkpoints::new(dirs[0].path().to_str().unwrap(), "job", 1).unwrap();
    single.upload(TASK, tick(1, 1), Tick::ZERO, &snapshot, META).await.unwrap();
    assert_restores(&stores, tick(1, 1), &snapshot).await;
    stores.of(TASK).upload(TASK, tick(1, 2), tick(1, 1), &snapshot, META).await.unwrap();
    stores.prune(tick(1, 2), 1).await.unwrap();
    assert_restores(&stores, tick(1, 2), &snapshot).await;
    assert_eq!(objects_in(&dirs[1..]), [] as [PathBuf; 0]);
}
