//! Restarts, and damaged files.

use crate::conformance::streams::{assert_output, commit, frame, ledger_key, position, reader_of, role};
use crate::conformance::{Controls, Streams};
use crate::{LIMITS, Served};
use std::fs;
use std::path::{Path, PathBuf};
use tarn_connectors::local::{ControlClient, Limits, Store, packed, serve};
use tarn_connectors::transport::Transport;
use tarn_connectors::{ControlStore, Error, Result};
use tempfile::TempDir;

#[tokio::test]
async fn everything_that_was_confirmed_survives_a_restart() {
    let served = Served::start().await;
    let clients = served.clients();
    clients.output.claim(true).await.unwrap();
    let (mut writer, _) = clients.output.open(role(0, 2)).await.unwrap();
    commit(&mut writer, "before", 1).await.unwrap();
    clients.ledger.append(&[(ledger_key(1), "trimmed".into())]).await.unwrap();
    let mark = clients.ledger.mark().await.unwrap();
    clients.ledger.append(&[(ledger_key(1), "kept".into())]).await.unwrap();
    Controls::connect(&served).swap(0, Some("who".into()), "how far".into()).await.unwrap();

    let served = served.stop().await.serve(Limits { partitions: 7, ..LIMITS }).await;
    let clients = served.clients();
    assert_eq!(clients.input.partitions("out").await, Ok(LIMITS.partitions));
    assert_eq!(clients.output.claim(false).await, Ok(()));
    assert_eq!(clients.output.open(role(0, 1)).await.err(), Some(Error::Fenced));
    let (mut writer, at) = clients.output.open(role(0, 2)).await.unwrap();
    assert_eq!(at, position(1));
    commit(&mut writer, "after", 2).await.unwrap();
    assert_output(&clients, &served.job(), &["before", "after"]).await;
    clients.ledger.append(&[(ledger_key(1), "later".into())]).await.unwrap();
    clients.ledger.trim(&mark).await.unwrap();
    assert_eq!(clients.ledger.read(ledger_key(1)).await.unwrap(), ["kept", "later"]);
    assert_eq!(Controls::connect(&served).read().await.unwrap().assignment, "who");
}

#[tokio::test]
async fn a_fenced_commit_is_counted() {
    let served = Served::start().await;
    let (mut old, _) = served.clients().output.open(role(0, 1)).await.unwrap();
    served.clients().output.open(role(0, 2)).await.unwrap();
    assert_eq!(commit(&mut old, "zombie", 1).await, Err(Error::Fenced));
    assert_eq!(served.store.refused_commits(), 1);
}

#[tokio::test]
async fn a_reader_far_behind_goes_from_the_disk_to_memory_without_a_gap() {
    let served = Served::start().await;
    let clients = served.clients();
    let value = |offset: u64| offset.to_le_bytes().repeat(500);
    let (mut writer, _) = clients.output.open(role(0, 1)).await.unwrap();
    for count in 0..100 {
        let frame = frame(0, b"key", (count * 100..).take(100).map(value));
        writer.commit(&[frame], position(count + 1)).await.unwrap();
    }
    let mut reader = reader_of(&clients, "out", b"key", Some(3)).await;
    let mut offset = 3;
    while offset < 10_000 {
        let batch = reader.next().await.unwrap();
        for index in 0..batch.len() {
            assert!(batch.offset(index) == offset && batch.message(index).value == value(offset), "offset {offset}");
            offset += 1;
        }
    }
}

/// What becomes of a file's bytes; `None` deletes it.
type Damage = fn(Vec<u8>) -> Option<Vec<u8>>;

/// Every file of the store is deleted, emptied, cut short and overwritten in turn, as a crash left it.
#[tokio::test]
async fn a_damaged_store_is_refused_or_still_has_everything() {
    let mut served = Served::with(Limits { partitions: 1, ..LIMITS }).await;
    for version in 0..20 {
        // Opening moves the first half from the log to tables and blobs.
        if version == 10 {
            served = served.stop().await.serve(LIMITS).await;
        }
        served.append(&[&[version as u8; 2000]], None).await.unwrap();
        Controls::connect(&served).swap(version, None, vec![0; 100].into()).await.unwrap();
    }
    let original = served.place.dir.path();
    let damages: [Damage; 5] = [
        |_| None,
        |_| Some(Vec::new()),
        |bytes| Some(bytes[..bytes.len().saturating_sub(1)].to_vec()),
        |bytes| Some(bytes[..bytes.len() / 2].to_vec()),
        |bytes| Some(bytes.iter().enumerate().map(|(at, byte)| byte ^ u8::from(at == bytes.len() / 2)).collect()),
    ];
    let (files, mut refusals) = (moment_of(original), 0);
    for (victim, damage) in files.iter().flat_map(|(file, _)| damages.map(|damage| (file, damage))) {
        let copy = TempDir::new().unwrap();
        for (file, bytes) in &files {
            let (bytes, path) = (bytes.clone(), copy.path().join(file.strip_prefix(original).unwrap()));
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            if let Some(bytes) = if file == victim { damage(bytes) } else { Some(bytes) } {
                fs::write(path, bytes).unwrap();
            }
        }
        match read_everything(copy.path()).await {
            Ok(is_whole) => assert!(is_whole, "damage to {victim:?} lost data silently"),
            Err(Error::Fatal(reason)) if reason.message.contains("damaged") => refusals += 1,
            Err(other) => panic!("damage to {victim:?} gave {other:?}"),
        }
    }
    assert!(refusals >= 20, "only {refusals} kinds of damage were noticed");
}

async fn read_everything(dir: &Path) -> Result<bool> {
    let store = Store::open(dir, LIMITS)?;
    let run = store.stream("in").await?.read(0, 0).await?;
    let values = packed::messages(&run.packed).map(|message| message.value);

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let control = ControlClient::new(listener.local_addr().unwrap(), Transport::PLAIN, "job");
    let stored = tokio::select! {
        stored = control.read() => stored?,
        never = serve(listener, Transport::PLAIN, store) => match never {},
    };
    Ok(values.eq((0..20).map(|value| [value; 2000])) && stored.version == 20)
}

/// Every file as it was at one moment. RocksDB may still be compacting, so they are read until twice they are the same.
fn moment_of(dir: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let read_one = |file: PathBuf| fs::read(&file).ok().map(|bytes| (file, bytes));
    let read_all = || files_in(dir).into_iter().map(read_one).collect::<Option<Vec<_>>>();
    std::iter::repeat_with(read_all).flatten().find(|files| read_all().as_ref() == Some(files)).unwrap()
}

fn files_in(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}
