//! Objects whose bytes change in the store, while their lengths do not.

use crate::checkpoints::{META, TASK, tick};
use crate::support::*;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};
use tarn_state::{Checkpoints, Scrub, Snapshot};
use tempfile::TempDir;

const KEYS: u32 = 4000;

/// A task that has one complete checkpoint.
struct Task {
    store: Checkpoints,
    uploaded: Arc<AtomicU64>,
    scrub: Scrub,
    span: u32,
    snapshot: Snapshot,
    _worker: Worker,
    folder: TempDir,
}

impl Task {
    async fn new() -> Task {
        let (folder, worker, uploaded) = (TempDir::new().unwrap(), Worker::new(ROOMY), Arc::default());
        let store = Checkpoints::new(folder.path().to_str().unwrap(), "job", 1).unwrap();
        let (store, mut state) = (store.with_count(Arc::clone(&uploaded)), worker.create());
        write(&mut state, 0..KEYS, 1).unwrap();
        let (snapshot, scrub) = (snapshot(&mut state), Scrub::default());
        let mut task = Task { store, uploaded, scrub, span: 0, snapshot, _worker: worker, folder };
        task.checkpoint(|store| store).await;
        task
    }

    /// Gives how many bytes it sent.
    async fn checkpoint(&mut self, adjust: impl Fn(Checkpoints) -> Checkpoints) -> u64 {
        let (store, base, now) = (adjust(self.store.clone()), tick(1, self.span), tick(1, self.span + 1));
        let part = store.upload_files(TASK, now, base, &self.snapshot, META, &self.scrub).await.unwrap();
        store.upload_part(&part).await.unwrap();
        store.prune(now, &[TASK]).await.unwrap();
        self.span += 1;
        self.uploaded.swap(0, Relaxed)
    }

    fn object(&self) -> PathBuf {
        files_under(self.folder.path()).remove(0)
    }

    async fn can_be_restored(&self) -> bool {
        self.store.download(TASK, tick(1, self.span), &Worker::new(ROOMY).folder).await.is_ok()
    }
}

/// A file system's clock may not have moved since the file was written.
fn touch(path: &Path) {
    std::fs::File::open(path).unwrap().set_modified(SystemTime::now() + Duration::from_secs(10)).unwrap();
}

fn overwrite(path: &Path) {
    flip_middle(path);
    touch(path);
}

#[tokio::test]
async fn an_object_that_was_overwritten_is_sent_again_for_the_next_checkpoint_by_any_primary() {
    for is_new_primary in [false, true] {
        let mut task = Task::new().await;
        overwrite(&task.object());
        if is_new_primary {
            task.scrub = Scrub::default();
        }
        task.checkpoint(|store| store).await;
        assert!(task.can_be_restored().await);
    }
}

#[tokio::test]
async fn an_object_that_was_only_touched_is_not_sent_again() {
    let mut task = Task::new().await;
    touch(&task.object());
    assert!(task.checkpoint(Checkpoints::with_full_scrub).await < task.snapshot.size_bytes() / 10);
}

#[tokio::test]
async fn damage_that_no_tag_shows_is_found_a_little_at_a_time() {
    const SHARE_BYTES: u64 = 200_000;
    let mut task = Task::new().await;
    rot_middle(&task.object());
    let paced = |store: Checkpoints| store.with_scrub_over(Duration::from_millis(200));
    task.checkpoint(paced).await;
    assert!(!task.can_be_restored().await, "one checkpoint has read it all");
    for _ in 0..task.snapshot.size_bytes() / SHARE_BYTES {
        task.checkpoint(paced).await;
    }
    assert!(task.can_be_restored().await);
}

#[tokio::test]
async fn a_full_scrub_finds_such_damage_at_once_however_lately_the_object_was_read() {
    let mut task = Task::new().await;
    task.checkpoint(Checkpoints::with_full_scrub).await;
    rot_middle(&task.object());
    task.checkpoint(Checkpoints::with_full_scrub).await;
    assert!(task.can_be_restored().await);
}
