//! Scenarios that call a store as the runtime does: again and again, until an error is fatal. One passing fault must be none.

use super::Clients;
use super::streams::{frame, ledger_key, position, role};
use bytes::Bytes;
use tarn_connectors::{ControlStore, Error, Output, Result, partition_of};

async fn persist<T>(mut call: impl AsyncFnMut() -> Result<T>) -> T {
    loop {
        match call().await {
            Ok(value) => return value,
            Err(Error::Fatal(why)) => panic!("a fault that passes has failed the job: {why}"),
            Err(_) => tokio::time::sleep(std::time::Duration::from_millis(50)).await,
        }
    }
}

/// What [`write`] has a task write.
pub fn records(task: u32) -> [String; 2] {
    [0, 1].map(|place| format!(r#"{{"n":{}}}"#, 2 * task + place))
}

pub async fn write(output: &dyn Output, task: u32) {
    persist(async || {
        let (mut writer, at) = output.open(role(task, 1)).await?;
        for (count, record) in (1..).zip(records(task)).skip(at.count as usize) {
            writer.commit(&[frame(0, &task.to_be_bytes(), [record])], position(count)).await?;
        }
        writer.flush(2, true).await
    })
    .await
}

/// The task's records and its entry in the ledger come back, and the records only once.
pub async fn write_and_read(Clients { input, output, ledger }: Clients, stream: &str, task: u32) {
    let (key, entry) = (task.to_be_bytes(), Bytes::from(task.to_string()));
    persist(async || ledger.append(&[(ledger_key(task), entry.clone())]).await).await;
    write(&*output, task).await;
    let mut entries = persist(async || ledger.read(ledger_key(task)).await).await;
    entries.dedup();
    assert_eq!(entries, [entry]);

    let partition = partition_of(&key, persist(async || input.partitions(stream).await).await);
    let end = persist(async || input.end_offsets(stream).await).await[partition as usize];
    let mut offset = persist(async || input.first_offset(stream, partition).await).await;
    let (mut reader, mut found) = (input.read(stream, partition, offset), Vec::new());
    while offset < end {
        let batch = persist(async || reader.next().await).await;
        let own = (0..batch.len()).map(|index| batch.message(index)).filter(|it| it.key == Some(&key));
        found.extend(own.map(|it| String::from_utf8_lossy(it.value).into_owned()));
        offset = batch.end();
    }
    assert_eq!(found, records(task));
}

/// Each swap happens once, and none that is denied has happened.
pub async fn swap_and_announce(store: &dyn ControlStore) {
    for version in 0..2 {
        persist(async || {
            if store.read().await?.version == version {
                assert!(store.swap(version, Some("who".into()), version.to_string().into()).await?);
            }
            Ok(())
        })
        .await;
    }
    let stored = persist(async || store.read().await).await;
    assert_eq!((stored.version, stored.assignment, stored.progress), (2, "who".into(), "1".into()));
    for name in ["a", "b"] {
        persist(async || store.announce(name, name.into()).await).await;
    }
    persist(async || store.withdraw("a").await).await;
    assert_eq!(persist(async || store.notices().await).await, ["b"]);
}
