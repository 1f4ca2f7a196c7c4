//! Scenarios for input, output and the ledger. Whatever they read, they first commit.

use super::{Clients, Streams};
use bytes::Bytes;
use std::time::{Duration, Instant};
use tarn_connectors::{
    Error, JobIdentity, Message, Opener, Output, Position, Reader, StreamId, Writer, Written, partition_of,
};
use tarn_protocol::{Epoch, LedgerKey, Role, TaskId, Tick};
use tokio::time::sleep;

/// Most scenarios use this key alone, and so one partition.
const KEY: &[u8] = b"key";

pub fn ledger_key(task: u32) -> LedgerKey {
    // A store that went by the task's number in one place and by its group in another would lose entries.
    LedgerKey { task: TaskId(task), group: task + 1 }
}

pub fn role(task: u32, since: u32) -> Role {
    Role { task: TaskId(task), since: Epoch(since) }
}

pub fn position(count: u64) -> Position {
    Position { count, frontier: Tick { epoch: Epoch(1), span: 2, beat: count as u32 } }
}

pub fn frame<V: AsRef<[u8]>>(stream: StreamId, key: &[u8], values: impl IntoIterator<Item = V>) -> Bytes {
    let mut frame = Vec::new();
    for value in values {
        Written { stream, message: Message::new(Some(key), value.as_ref()) }.append(&mut frame);
    }
    frame.into()
}

/// Commits one message with [`KEY`] to the first stream.
pub async fn commit(writer: &mut Box<dyn Writer>, value: &str, count: u64) -> Result<(), Error> {
    writer.commit(&[frame(0, KEY, [value])], position(count)).await
}

pub async fn reader_of(clients: &Clients, stream: &str, key: &[u8], offset: Option<u64>) -> Box<dyn Reader> {
    let partition = partition_of(key, clients.input.partitions(stream).await.unwrap());
    let first = clients.input.first_offset(stream, partition).await.unwrap();
    clients.input.read(stream, partition, offset.unwrap_or(first))
}

/// The offsets and values of the messages with `key`, until there are at least `count`.
async fn read(reader: &mut dyn Reader, key: &[u8], count: usize) -> Vec<(u64, Vec<u8>)> {
    let mut found = Vec::new();
    while found.len() < count {
        let batch = reader.next().await.unwrap();
        let wanted = (0..batch.len()).filter(|index| batch.message(*index).key == Some(key));
        found.extend(wanted.map(|index| (batch.offset(index), batch.message(index).value.to_vec())));
    }
    found
}

/// Checks that the first stream starts with these values.
pub async fn assert_output(clients: &Clients, job: &JobIdentity, expected: &[impl AsRef<str>]) {
    let mut reader = reader_of(clients, &job.outputs[0], KEY, None).await;
    let found = read(&mut *reader, KEY, expected.len()).await;
    let found: Vec<_> = found.iter().map(|(_, value)| String::from_utf8_lossy(value)).collect();
    assert_eq!(found, expected.iter().map(AsRef::as_ref).collect::<Vec<_>>());
}

/// Claims the output for a new job. As a job does, it asks again while the store is still making what the claim needs.
pub async fn claim_new(output: &dyn Output) -> Result<(), Error> {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        match output.claim(true).await {
            Err(Error::Unavailable(_)) if Instant::now() < deadline => sleep(Duration::from_millis(50)).await,
            outcome => return outcome,
        }
    }
}

async fn start(subject: &impl Streams) -> (JobIdentity, Clients) {
    let job = subject.job();
    let clients = subject.connect(job.clone());
    claim_new(&*clients.output).await.unwrap();
    (job, clients)
}

fn another_instance(job: &JobIdentity) -> JobIdentity {
    JobIdentity { instance: job.instance ^ 1, ..job.clone() }
}

pub async fn committed_messages_come_back_unchanged_from_their_keys_partition(subject: &impl Streams) {
    let (job, clients) = start(subject).await;
    let keys: [&[u8]; 4] = [b"", b"a", b"\xff\x00", b"another key"];
    let values = |stream: StreamId| [vec![], vec![stream as u8], vec![0xff; 100_000]];
    let frames: Vec<_> = [0, 1].iter().flat_map(|&stream| keys.map(|key| frame(stream, key, values(stream)))).collect();
    let (mut writer, _) = clients.output.open(role(0, 1)).await.unwrap();
    writer.commit(&frames, position(8)).await.unwrap();

    for (stream, name) in (0..2).zip(&job.outputs) {
        for key in keys {
            let found = read(&mut *reader_of(&clients, name, key, None).await, key, 3).await;
            assert!(found.into_iter().map(|(_, value)| value).eq(values(stream)), "{name}, key {key:?}");
        }
    }
}

pub async fn a_reader_gives_the_same_messages_from_any_offset(subject: &impl Streams) {
    let (job, clients) = start(subject).await;
    let (mut writer, _) = clients.output.open(role(0, 1)).await.unwrap();
    for count in 1..=3 {
        let values = (0..5000).map(|index| format!("{count} {index:0100}"));
        writer.commit(&[frame(0, KEY, values)], position(count)).await.unwrap();
    }
    let all = read(&mut *reader_of(&clients, &job.outputs[0], KEY, None).await, KEY, 15_000).await;
    assert!(all.len() == 15_000 && all.is_sorted_by(|a, b| a.0 < b.0 && a.1 < b.1));
    for index in [0, 1, 4999, 5000, 7777, 14_999] {
        let mut reader = reader_of(&clients, &job.outputs[0], KEY, Some(all[index].0)).await;
        assert!(read(&mut *reader, KEY, all.len() - index).await == all[index..], "from message {index}");
    }
}

pub async fn a_waiting_reader_is_woken_by_a_commit(subject: &impl Streams) {
    let (job, clients) = start(subject).await;
    let mut reader = reader_of(&clients, &job.outputs[0], KEY, None).await;
    let (mut writer, _) = clients.output.open(role(0, 1)).await.unwrap();
    let late_commit = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        commit(&mut writer, "late", 1).await.unwrap();
    };
    let (found, ()) = tokio::join!(read(&mut *reader, KEY, 1), late_commit);
    assert_eq!(found[0].1, b"late");
}

pub async fn a_reader_says_that_there_is_nothing_more_only_at_the_end(subject: &impl Streams) {
    let (job, clients) = start(subject).await;
    let (mut writer, _) = clients.output.open(role(0, 1)).await.unwrap();
    commit(&mut writer, "only", 1).await.unwrap();
    read(&mut *reader_of(&clients, &job.outputs[0], KEY, None).await, KEY, 1).await;
    let (mut reader, mut count) = (reader_of(&clients, &job.outputs[0], KEY, None).await, 0);
    while let Some(batch) = reader.poll().await.unwrap() {
        count += (0..batch.len()).filter(|index| batch.message(*index).value == b"only").count();
    }
    assert_eq!(count, 1);
}

pub async fn a_new_incarnation_fences_the_old_and_learns_its_position(subject: &impl Streams) {
    second_opening_fences_the_first(subject, role(0, 1), role(0, 2)).await;
}

/// A sink reads the control store at that moment. If it is the owner then, its successor must win.
pub async fn an_open_that_begins_once_another_has_its_number_wins(subject: &impl Streams) {
    let (job, clients) = start(subject).await;
    let (successor, numbered) = (subject.connect(job), tokio::sync::Notify::new());
    let earlier = async {
        let opened = clients.output.open_for(role(0, 1), Opener { numbered: &numbered, may_stand_in: false }).await;
        numbered.notify_one();
        opened
    };
    let later = async {
        numbered.notified().await;
        successor.output.open(role(0, 2)).await
    };
    let (earlier, later) = tokio::join!(earlier, later);
    if let Ok((mut writer, _)) = earlier {
        assert!(commit(&mut writer, "late", 1).await.is_err());
    }
    commit(&mut later.unwrap().0, "new", 1).await.unwrap();
}

pub async fn opening_again_voids_the_same_incarnations_earlier_writer(subject: &impl Streams) {
    second_opening_fences_the_first(subject, role(0, 1), role(0, 1)).await;
}

async fn second_opening_fences_the_first(subject: &impl Streams, first: Role, second: Role) {
    let (job, clients) = start(subject).await;
    let (mut old, at) = clients.output.open(first).await.unwrap();
    assert_eq!(at, Position::default());
    commit(&mut old, "before", 1).await.unwrap();

    let successor = subject.connect(job.clone());
    let (mut new, at) = successor.output.open(second).await.unwrap();
    assert_eq!(at, position(1));
    assert_eq!(commit(&mut old, "zombie", 2).await, Err(Error::Fenced));
    commit(&mut new, "after", 2).await.unwrap();
    assert_output(&clients, &job, &["before", "after"]).await;
}

pub async fn a_commit_that_races_an_open_is_in_the_position_or_never_happens(subject: &impl Streams) {
    const COUNT: u64 = 20;
    let (job, clients) = start(subject).await;
    let processes = [subject.connect(job.clone()), subject.connect(job.clone())];
    let (mut writer, mut at) = processes[1].output.open(role(0, 1)).await.unwrap();
    for (since, process) in (2..).zip(processes.iter().cycle()) {
        let value = at.count.to_string();
        let late_open = async {
            tokio::time::sleep(Duration::from_millis(u64::from(since % 4).pow(3))).await;
            process.output.open(role(0, since)).await.unwrap()
        };
        let (_either_way, opened) = tokio::join!(commit(&mut writer, &value, at.count + 1), late_open);
        (writer, at) = opened;
        // Progress, even against a store in which the open always wins.
        commit(&mut writer, &at.count.to_string(), at.count + 1).await.unwrap();
        at.count += 1;
        if at.count >= COUNT {
            break;
        }
    }
    assert_output(&clients, &job, &(0..at.count).map(|count| count.to_string()).collect::<Vec<_>>()).await;
}

pub async fn a_settled_frontier_is_in_the_next_position_and_a_fenced_writer_settles_none(subject: &impl Streams) {
    let (job, clients) = start(subject).await;
    settle_and_reopen(&*clients.output, frame(0, KEY, ["only"])).await;
    assert_output(&clients, &job, &["only"]).await;
}

/// Settles a frontier before any frame, with one, and after it.
pub async fn settle_and_reopen(output: &dyn Output, frame: Bytes) {
    let (mut writer, _) = output.open(role(0, 1)).await.unwrap();
    for (since, frames, count) in [(2, vec![], 0), (3, vec![frame], 1), (4, vec![], 1)] {
        let at = Position { count, frontier: position(since.into()).frontier };
        let mut frames = &frames[..];
        // A writer need not wait for a slow store.
        while writer.commit_and_settle(std::mem::take(&mut frames), at, at.frontier).await.unwrap() < at.frontier {}
        let (successor, found) = output.open(role(0, since)).await.unwrap();
        assert_eq!(found.frontier, at.frontier);
        let (mut zombie, later) = (std::mem::replace(&mut writer, successor), position(9).frontier);
        let outcome = zombie.commit_and_settle(&[], Position { frontier: later, ..at }, later).await;
        assert!(outcome.is_err() || outcome.is_ok_and(|settled| settled < later));
    }
}

pub async fn sinks_and_instances_do_not_share_positions(subject: &impl Streams) {
    let (job, clients) = start(subject).await;
    let stranger = subject.connect(elsewhere(another_instance(&job)));
    claim_new(&*stranger.output).await.unwrap();
    // Only a job of another name may have the same outputs.
    let neighbour = subject.connect(JobIdentity { name: format!("{}-neighbour", job.name), ..another_instance(&job) });
    claim_new(&*neighbour.output).await.unwrap();
    let (mut writer, _) = clients.output.open(role(0, 1)).await.unwrap();
    commit(&mut writer, "first", 1).await.unwrap();

    assert_eq!(clients.output.open(role(1, 5)).await.unwrap().1, Position::default());
    assert_eq!(stranger.output.open(role(0, 5)).await.unwrap().1, Position::default());
    assert_eq!(neighbour.output.open(role(0, 5)).await.unwrap().1, Position::default());
    writer.commit(&[], position(2)).await.unwrap();
    assert_eq!(clients.output.open(role(0, 2)).await.unwrap().1, position(2));
}

fn elsewhere(job: JobIdentity) -> JobIdentity {
    JobIdentity { outputs: job.outputs.iter().map(|stream| format!("{stream}-elsewhere")).collect(), ..job }
}

pub async fn a_new_instance_is_refused_once_another_has_the_output(subject: &impl Streams) {
    let (job, clients) = start(subject).await;
    let assert_refused = async || {
        let second = subject.connect(another_instance(&job)).output;
        assert!(matches!(second.vet_new().await, Err(Error::Fatal(_))));
        assert!(matches!(second.claim(true).await, Err(Error::Fatal(_))));
    };
    assert_refused().await;
    let (mut writer, _) = clients.output.open(role(0, 1)).await.unwrap();
    commit(&mut writer, "first", 1).await.unwrap();
    assert_refused().await;
    assert_eq!(subject.connect(job).output.claim(false).await, Ok(()));
}

pub async fn a_job_whose_claim_is_gone_is_refused(subject: &impl Streams) {
    let clients = subject.connect(subject.job());
    assert!(matches!(clients.output.claim(false).await, Err(Error::Fatal(_))));
    assert_eq!(claim_new(&*clients.output).await, Ok(()));
    for new in [true, false] {
        assert_eq!(clients.output.claim(new).await, Ok(()));
    }
}

pub async fn the_ledger_gives_each_task_its_own_confirmed_entries(subject: &impl Streams) {
    let (job, clients) = start(subject).await;
    let entry = |task: u32, index: u8| Bytes::from([task as u8, index].repeat(50_000));
    let appends: Vec<_> = (0..60).map(|index| [0, 1].map(|task| (ledger_key(task), entry(task, index)))).collect();
    futures::future::try_join_all(appends.iter().map(|entries| clients.ledger.append(entries))).await.unwrap();

    let reader = subject.connect(job.clone());
    for task in [0, 1] {
        let mut found = reader.ledger.read(ledger_key(task)).await.unwrap();
        found.sort();
        found.dedup();
        assert!(found.into_iter().eq((0..60).map(|index| entry(task, index))), "task {task}");
    }
    assert_eq!(reader.ledger.read(ledger_key(2)).await, Ok(Vec::new()));

    let stranger = subject.connect(elsewhere(another_instance(&job)));
    claim_new(&*stranger.output).await.unwrap();
    assert_eq!(stranger.ledger.read(ledger_key(0)).await, Ok(Vec::new()));
}

pub async fn one_scan_gives_several_tasks_their_entries_whether_or_not_they_share_a_group(subject: &impl Streams) {
    let (_, clients) = start(subject).await;
    let keys = [(0, 0), (1, 1), (2, 0), (3, 0)].map(|(task, group)| LedgerKey { task: TaskId(task), group });
    let entry = |key: &LedgerKey| Bytes::from(key.task.to_string());
    clients.ledger.append(&keys.map(|key| (key, entry(&key)))).await.unwrap();
    let found = parking_lot::Mutex::new(std::collections::BTreeSet::new());
    let note = |task, entry| Ok(_ = found.lock().insert((task, entry)));
    clients.ledger.scan_all(&keys[..3], 2, &note).await.unwrap();
    assert!(found.into_inner().into_iter().eq(keys[..3].iter().map(|key| (key.task, entry(key)))));
}

pub async fn the_ledger_takes_an_entry_that_holds_the_largest_message(subject: &impl Streams) {
    let (_, clients) = start(subject).await;
    let entry = Bytes::from_iter((0..tarn_connectors::MESSAGE_BYTES_MAX + 100).map(|index| (index % 251) as u8));
    clients.ledger.append(&[(ledger_key(0), entry.clone())]).await.unwrap();
    assert!(clients.ledger.read(ledger_key(0)).await.unwrap() == [entry]);
}

pub async fn a_trim_keeps_everything_after_its_mark(subject: &impl Streams) {
    let (job, clients) = start(subject).await;
    let coordinator = subject.connect(job);
    let earliest = coordinator.ledger.mark().await.unwrap();
    clients.ledger.append(&[(ledger_key(0), "old".into())]).await.unwrap();
    let mark = coordinator.ledger.mark().await.unwrap();
    clients.ledger.append(&[(ledger_key(0), "new".into()), (ledger_key(2), "new".into())]).await.unwrap();

    // As a deposed coordinator might: again, and out of order.
    for mark in [&mark, &mark, &earliest] {
        coordinator.ledger.trim(mark).await.unwrap();
    }
    for task in [0, 2] {
        assert!(clients.ledger.read(ledger_key(task)).await.unwrap().contains(&"new".into()), "task {task}");
    }
}
