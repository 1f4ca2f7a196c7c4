//! Downloads that were broken off.

use crate::support::*;
use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use tarn_protocol::{Epoch, Role, TaskId, Tick};
use tarn_state::{Checkpoints, Transfer};

const PRIMARY: Role = Role { task: TaskId(7), since: Epoch(1) };
const TICK: Tick = Tick { epoch: Epoch(1), span: 1, beat: 0 };
/// Enough for a table of several ranges.
const KEYS: std::ops::Range<u32> = 0..400_000;

#[tokio::test]
async fn a_download_goes_on_from_what_is_there_unless_that_is_damaged() {
    let (store, worker) = (tempfile::tempdir().unwrap(), Worker::new(160 << 20));
    let checkpoints = Checkpoints::new(store.path().to_str().unwrap(), "job", 1).unwrap();
    let mut state = worker.create();
    write(&mut state, KEYS, 1).unwrap();
    checkpoints.upload(PRIMARY.task, TICK, Tick::ZERO, &snapshot(&mut state), "meta".into()).await.unwrap();
    drop(state);
    let download = async || {
        let transfer = Transfer::default();
        checkpoints.download_watched(PRIMARY.task, TICK, &worker.dir(), &transfer).await.unwrap();
        assert_eq!(transfer.done_bytes.load(Relaxed), transfer.total_bytes.load(Relaxed));
        transfer.downloaded_bytes.load(Relaxed)
    };
    download().await;
    let inline_bytes = download().await;
    let files = files_under(&worker.dir()).into_iter();
    let (size_bytes, largest) = files.map(|path| (fs::metadata(&path).unwrap().len(), path)).max().unwrap();
    assert!(inline_bytes < size_bytes / 10);
    truncate(&largest);
    assert_eq!(download().await - inline_bytes, size_bytes.div_ceil(2));
    flip_middle(&largest);
    assert_eq!(download().await - inline_bytes, size_bytes);
    verify(&mut worker.open().unwrap(), KEYS, 1).unwrap();
}
