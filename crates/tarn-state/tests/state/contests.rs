//! A part that both a primary and its heir write.

use crate::checkpoints::{TASK, tick};
use crate::support::*;
use bytes::Bytes;
use tarn_state::{Checkpoints, Scrub};
use tempfile::TempDir;

const KEYS: u32 = 4000;

#[tokio::test]
async fn a_part_that_replaces_an_heirs_after_a_pruning_can_still_be_restored() {
    let (folder, workers) = (TempDir::new().unwrap(), [ROOMY; 2].map(Worker::new));
    let store = Checkpoints::new(folder.path().to_str().unwrap(), "job", 1).unwrap();
    // The same rows in other files, and metas that are too large for their parts.
    let [own, heirs] = workers.each_ref().map(|worker| {
        let mut state = worker.create();
        write(&mut state, 0..KEYS, 1).unwrap();
        snapshot(&mut state)
    });
    let [own_meta, heirs_meta] = [200_000, 100_000].map(|length| Bytes::from(vec![7; length]));
    let [base, contested, next] = [1, 3, 5].map(|span| tick(1, span));
    store.upload(TASK, base, Default::default(), &own, own_meta.clone()).await.unwrap();
    let late = store.upload_files(TASK, contested, base, &own, own_meta.clone(), &Scrub::default()).await.unwrap();

    let heir = store.contest(TASK, contested).await.unwrap().expect("the part is missing");
    heir.upload(TASK, contested, base, &heirs, heirs_meta.clone()).await.unwrap();
    assert!(store.contest(TASK, contested).await.unwrap().is_none());
    store.prune(contested, &[TASK]).await.unwrap();
    store.upload_part(&late).await.unwrap();
    let restorer = Worker::new(ROOMY);
    let (restored, meta) = store.download(TASK, contested, &restorer.folder).await.unwrap();
    verify(&mut restorer.seed(&restored), 0..KEYS, 1).unwrap();
    assert_eq!(meta, own_meta);

    store.upload(TASK, next, contested, &heirs, heirs_meta).await.unwrap();
    store.prune(next, &[TASK]).await.unwrap();
    assert!(!store.ticks().await.unwrap().contains(&base) && !store.has_part(TASK, contested).await.unwrap());
    store.download(TASK, next, &Worker::new(ROOMY).folder).await.unwrap();
}
