//! Random histories of a database, of Debezium and of Kafka. The job's table must end equal to the database's, unless the job
//! stops for a reason that the manual gives. `TARN_HISTORIES=N` tries more of them.

use fastrand::Rng;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::{BTreeMap, VecDeque};
use tarn::Job;
use tarn::format::{Debezium, Json, RawMessage};
use tarn::testing::TestRun;

const KEYS: u8 = 5;
const UNCHANGED: &str = "__debezium_unavailable_value";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Row {
    level: u64,
    notes: String,
}

type Table = BTreeMap<u8, Row>;

/// What may happen in one history.
#[derive(Clone, Copy, Debug)]
struct Mix {
    connector: &'static str,
    /// Kafka Connect goes back to an earlier change.
    repeats: bool,
    /// A producer sends a batch again, with any snapshot's rows that are in it.
    retries: bool,
    /// Such a batch may begin with a tombstone, which has no place to show that it is a repeat.
    parts_tombstones: bool,
    /// An insert is logged while it waits for another transaction's deletion of its key.
    races: bool,
    /// Messages have only `ts_ms`, so commits share their times.
    coarse_times: bool,
    /// An update of a primary key gives a deletion and an insert that the job reads as one key's.
    respelt_keys: bool,
    snapshots: bool,
    /// A snapshot shows commits that the connector has yet to write.
    early_snapshots: bool,
    truncations: bool,
    compaction: bool,
    clock_goes_back: bool,
    log_starts_anew: bool,
    /// The topic has two tables' changes.
    routed: bool,
    /// The topic's one table is renamed now and then.
    renames: bool,
    /// The job says whether the topic has one table or several.
    says_tables: bool,
    large_columns: bool,
    partitions: u32,
    adds_partition: bool,
    /// The source is sent back to the start of its topic, to fill a new table.
    reads_again: bool,
    /// The source is sent back to some time, and its table is kept.
    sent_back: bool,
}

impl Mix {
    fn draw(random: &mut Rng) -> Mix {
        let connector = ["mysql", "sqlserver", "oracle"].get(random.usize(..8)).unwrap_or(&"postgresql");
        let (partitions, odds) = (random.choice([1, 1, 2]).unwrap(), random.u8(2..6));
        let mut maybe = || random.u8(..odds) == 0;
        let (compaction, clock_goes_back, races) = (maybe(), maybe(), maybe() && *connector == "postgresql");
        let (routed, reads_again) = (maybe(), maybe());
        Mix {
            connector,
            repeats: maybe() || maybe(),
            retries: maybe(),
            parts_tombstones: maybe(),
            races,
            coarse_times: maybe(),
            respelt_keys: maybe(),
            snapshots: maybe(),
            early_snapshots: maybe(),
            // Kafka takes no message without a key into a compacted topic.
            truncations: maybe() && !compaction,
            compaction,
            // A new change that is earlier both by the clock and by the log cannot be told from a repeat.
            clock_goes_back: clock_goes_back && !races,
            log_starts_anew: maybe() && !clock_goes_back,
            routed,
            renames: maybe() && !routed,
            says_tables: maybe() || maybe() || maybe(),
            large_columns: maybe(),
            partitions,
            adds_partition: maybe(),
            reads_again,
            sent_back: maybe() && !reads_again,
        }
    }

    fn has_places_in_doubt(self) -> bool {
        self.races || self.coarse_times || self.clock_goes_back || self.log_starts_anew
    }

    /// Whether there may be a repeat that does not show that it is one.
    fn has_hidden_repeats(self) -> bool {
        let lacks_places = self.connector != "postgresql" || self.compaction || self.sent_back;
        (self.repeats || self.retries) && (self.has_places_in_doubt() || lacks_places)
            || self.retries && (self.snapshots || self.early_snapshots || self.parts_tombstones)
    }

    /// Whether each key's changes come once and in their order, but for repeats that show what they are.
    fn is_plain(self) -> bool {
        let is_out_of_order = self.early_snapshots || self.adds_partition || self.truncations && self.partitions > 1;
        !(self.has_hidden_repeats() || is_out_of_order || self.reads_again || self.sent_back)
    }

    fn table_of(self, key: u8, renames: u8) -> &'static str {
        if self.routed && key < 2 || renames % 2 == 1 { "old" } else { "new" }
    }
}

/// One change, with the table as it leaves it.
struct Logged {
    key: Option<u8>,
    value: Value,
    table: Table,
    renames: u8,
}

struct Database {
    mix: Mix,
    lsn: u64,
    time_us: u64,
    table: Table,
    log: Vec<Logged>,
    /// No repeat reaches back beyond this change, since the database was restored there.
    restored_at: usize,
    renames: u8,
}

impl Database {
    fn source(&self, table: &str, lsn: u64) -> Value {
        // Oracle gives several changes one number.
        let mut source = match self.mix.connector {
            "postgresql" => json!({"lsn": lsn}),
            "mysql" => json!({"server_id": 1, "file": format!("binlog.{:06}", lsn / 20), "pos": lsn % 20, "row": 0}),
            "oracle" => json!({"commit_scn": (lsn / 4).to_string(), "scn": (lsn / 2).to_string()}),
            _ => {
                json!({"commit_lsn": format!("00000031:{:08x}:0003", lsn / 4), "change_lsn": format!("00000031:{lsn:08x}:0002")})
            }
        };
        (source["connector"], source["table"]) = (self.mix.connector.into(), table.into());
        match self.mix.coarse_times {
            true => source["ts_ms"] = (self.time_us / 1000).into(),
            false => source["ts_us"] = self.time_us.into(),
        }
        source
    }

    fn log(&mut self, op: &str, key: u8, lsn: u64, notes: Option<&str>) {
        let (mix, renames) = (self.mix, self.renames);
        let table = mix.table_of(key, renames);
        let level = self.log.len() as u64;
        let after = match op {
            "t" => (self.table.retain(|other, _| mix.table_of(*other, renames) != table), Value::Null).1,
            "d" => (self.table.remove(&key), Value::Null).1,
            _ => {
                let whole = notes.map_or_else(|| self.table[&key].notes.clone(), str::to_owned);
                let may_leave_out = self.mix.large_columns && notes.is_none() && self.mix.connector == "postgresql";
                let after = json!({"level": level, "notes": if may_leave_out { UNCHANGED } else { &whole }});
                self.table.insert(key, Row { level, notes: whole });
                after
            }
        };
        let value = json!({"op": op, "after": after, "source": self.source(table, lsn)});
        self.log.push(Logged { key: (op != "t").then_some(key), value, table: self.table.clone(), renames });
    }

    fn next_lsn(&mut self) -> u64 {
        self.lsn += 1;
        self.lsn
    }

    fn run(mix: Mix, random: &mut Rng) -> Database {
        let (table, log) = Default::default();
        let mut it =
            Database { mix, lsn: 1000, time_us: 1_700_000_000_000_000, table, log, restored_at: 0, renames: 0 };
        for _ in 0..random.u8(5..30) {
            it.time_us += random.u64(1..900);
            if mix.clock_goes_back && random.u8(..6) == 0 {
                it.time_us -= random.u64(..5000);
            }
            it.renames += u8::from(mix.renames && random.u8(..8) == 0);
            if mix.log_starts_anew && it.restored_at == 0 && random.u8(..10) == 0 {
                (it.lsn, it.time_us, it.restored_at) = (random.u64(990..=1000), it.time_us + 5000, it.log.len());
            }
            for _ in 0..random.u8(1..4) {
                it.change(random);
            }
        }
        it
    }

    fn change(&mut self, random: &mut Rng) {
        let (key, lsn, notes) = (random.u8(..KEYS), self.next_lsn(), format!("n{}", self.log.len()));
        match (self.table.contains_key(&key), random.u8(..20)) {
            (_, 0) if self.mix.truncations => self.log("t", key, lsn, None),
            (false, _) => self.log("c", key, lsn, Some(&notes)),
            (true, 1..4) if self.mix.races => {
                let [waiting, deletion] = [self.next_lsn(), self.next_lsn()];
                self.log("u", key, lsn, None);
                self.log("d", key, deletion, None);
                self.time_us += 1;
                self.log("c", key, waiting, Some(&notes));
            }
            (true, 4..7) if self.mix.respelt_keys => {
                self.log("d", key, lsn, None);
                self.log("c", key, lsn, Some(&notes));
            }
            (true, 7..12) => self.log("d", key, lsn, None),
            (true, 12..15) => self.log("u", key, lsn, Some(&notes)),
            (true, _) => self.log("u", key, lsn, None),
        }
    }
}

/// Each partition's messages, with their offsets.
type Topic = Vec<VecDeque<(u64, RawMessage)>>;

fn connect(database: &Database, random: &mut Rng) -> Topic {
    let (mix, log) = (database.mix, &database.log);
    let (mut topic, mut partitions) = (vec![VecDeque::new(); 3], mix.partitions);
    let mut now_ms = 1_700_000_001_000;
    let mut write = |key: Option<u8>, mut value: Value, random: &mut Rng| {
        partitions = if mix.adds_partition && random.u8(..40) == 0 { 3 } else { partitions };
        now_ms += 1;
        let is_tombstone = value.is_null();
        value.as_object_mut().into_iter().for_each(|it| _ = it.insert("ts_ms".into(), now_ms.into()));
        let queue = &mut topic[(key.map_or(random.u32(..), u32::from) % partitions) as usize];
        let key = key.map(|id| json!({"id": id}).to_string().into());
        let value = if is_tombstone { Vec::new() } else { value.to_string().into() };
        let message = RawMessage { key, value, is_tombstone, timestamp_ms: Some(now_ms), headers: Vec::new() };
        queue.push_back((queue.len() as u64, message));
        if mix.retries && random.u8(..15) == 0 {
            let batch = queue.len().saturating_sub(random.usize(1..10))..queue.len();
            let is_parted = |index: &usize| queue[*index].1.is_tombstone && !mix.parts_tombstones;
            for index in Vec::from_iter(batch.skip_while(is_parted)) {
                queue.push_back((queue.len() as u64, queue[index].1.clone()));
            }
        }
    };
    let (mut next, mut furthest, mut saved) = (0, 0, 0);
    while let Some(Logged { key, value, .. }) = log.get(next) {
        write(*key, value.clone(), random);
        if value["op"] == "d" {
            write(*key, Value::Null, random);
        }
        next += 1;
        furthest = furthest.max(next);
        saved = if next == database.restored_at || random.u8(..12) == 0 { next } else { saved };
        if (mix.snapshots || mix.early_snapshots) && next == furthest && random.u8(..12) == 0 {
            let shown = if mix.early_snapshots { random.usize(next..=log.len()) } else { next };
            let time_us = database.time_us + 1_000_000;
            for (key, row) in &log[shown - 1].table {
                let (connector, table) = (mix.connector, mix.table_of(*key, log[shown - 1].renames));
                let source =
                    json!({"connector": connector, "table": table, "ts_us": time_us, "snapshot": "incremental"});
                write(Some(*key), json!({"op": "r", "after": row, "source": source}), random);
            }
        }
        if mix.repeats && random.u8(..15) == 0 {
            next = saved;
        }
    }
    topic
}

/// Compacts what has yet to be read of a partition, up to some message. Gives the end of the gap, if that leaves one.
fn compact(unread: &mut VecDeque<(u64, RawMessage)>, random: &mut Rng) -> Option<u64> {
    let cleaned = Vec::from_iter(unread.drain(..random.usize(..=unread.len())));
    let mut gap_end = None;
    for (place, (offset, message)) in cleaned.iter().enumerate().rev() {
        match cleaned[place + 1..].iter().any(|(_, later)| later.key == message.key) {
            true => gap_end = gap_end.max(Some(offset + 1)),
            false => unread.push_front((*offset, message.clone())),
        }
    }
    gap_end
}

fn job(mix: Mix) -> Job {
    let (job, format) = (Job::new("test"), Debezium::json_without_schemas("").unwrap());
    let format = match (mix.says_tables, mix.routed) {
        (false, _) => format,
        (true, false) => format.one_table(),
        (true, true) => format.several_tables(),
    };
    job.debezium_source::<u8, Row>("table", "in", format).sink("out", Json);
    job
}

/// How far the job has read.
#[derive(Default)]
struct Progress {
    /// For each partition, the offset after the last message of a step that has ended.
    ends: [u64; 3],
    /// What those were when each message was read, by its partition and offset.
    ends_before: BTreeMap<(usize, u64), [u64; 3]>,
    gap_ends: [Option<u64>; 3],
}

/// Gives what the job has made of the topic.
fn read(
    run: &mut TestRun,
    mut topic: Topic,
    (mix, progress): (Mix, &mut Progress),
    random: &mut Rng,
) -> Result<Vec<(u8, Option<Row>)>, tarn::Error> {
    *progress = Progress::default();
    while let Some(partition) = random.choice(Vec::from_iter((0..3).filter(|it| !topic[*it].is_empty()))) {
        let (unread, gap_end, mut end) = (&mut topic[partition], &mut progress.gap_ends[partition], 0);
        if mix.compaction && random.u8(..4) == 0 {
            *gap_end = (*gap_end).max(compact(unread, random));
        }
        for (offset, message) in unread.drain(..random.usize(1..=unread.len().min(20))) {
            run.send_at("in", &message, (partition as u32, offset), *gap_end);
            progress.ends_before.insert((partition, offset), progress.ends);
            end = offset + 1;
        }
        run.step()?;
        progress.ends[partition] = end;
    }
    run.take("out").iter().map(|message| Ok(serde_json::from_slice(&message.value)?)).collect()
}

/// Whether the message that `error` names has what the manual gives as the reason for such a stop.
fn is_justified(error: &str, topic: &Topic, mix: Mix, progress: &Progress) -> Option<bool> {
    let number_after = |words| error.split_once(words)?.1.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok();
    let (partition, offset): (usize, usize) = (number_after("of partition ")?, number_after("at offset ")?);
    let value_of = |message: &RawMessage| serde_json::from_slice::<Value>(&message.value).unwrap_or_default();
    let message = &topic[partition][offset].1;
    let value = value_of(message);
    let all = || (0..3).flat_map(|at| topic[at].iter().map(move |(offset, it)| (at, *offset, it, value_of(it))));
    let is_of_own_table = |other: &Value| !mix.routed || other["source"]["table"] == value["source"]["table"];
    let has_moved = all().any(|(at, _, other, _)| at != partition && other.key == message.key);
    let truncations = || all().filter(|(.., other)| other["op"] == "t");
    let mut truncations_elsewhere = truncations().filter(|(at, .., other)| *at != partition && is_of_own_table(other));
    Some(if error.contains("REPLICA IDENTITY FULL") {
        let leaves_out = |value: &Value| value["after"]["notes"] == UNCHANGED;
        match error.contains("has moved to another partition") {
            true => has_moved && all().any(|(_, _, other, value)| other.key == message.key && leaves_out(&value)),
            false => {
                let mut earlier = topic[partition].iter().take(offset).map(|(_, it)| value_of(it));
                let is_repeat = earlier.any(|it| it["source"] == value["source"] && it["after"] == value["after"]);
                let is_after_gap = progress.gap_ends[partition].is_some();
                let may_be_old = mix.sent_back || truncations_elsewhere.next().is_some();
                let is_hidden = is_repeat && mix.has_hidden_repeats() || may_be_old && mix.has_places_in_doubt();
                leaves_out(&value) && (has_moved || is_after_gap || is_hidden)
            }
        }
    } else if error.contains("has yet to arrive") {
        // The key may have moved since its transaction's insert.
        let time_of = |value: &Value| ["ts_ms", "ts_us"].map(|name| value["source"][name].clone());
        let is_own_insert = |other: &Value| other["op"] == "c" && time_of(other) == time_of(&value);
        let mut inserts = all().filter(|(_, _, it, other)| it.key == message.key && is_own_insert(other));
        value["op"] == "d"
            && inserts.any(|(home, inserted_at, ..)| {
                let ends = progress.ends_before.get(&(home, inserted_at));
                let is_unread = |at: usize, offset| at != home && ends.is_some_and(|ends| offset >= ends[at]);
                truncations().any(|(at, offset, _, other)| is_unread(at, offset) && is_of_own_table(&other))
            })
    } else {
        let has_other_name =
            all().any(|(.., other)| !other.is_null() && other["source"]["table"] != value["source"]["table"]);
        error.contains("one_table()") && !mix.says_tables && has_other_name && truncations().next().is_some()
    })
}

/// Gives whether the job has stopped, or else what is wrong. A job that is asked about its topic's tables answers.
fn check(seed: u64, has_been_asked: bool) -> Result<bool, String> {
    let random = &mut Rng::with_seed(seed);
    let mut mix = Mix::draw(random);
    mix.says_tables |= has_been_asked;
    let database = Database::run(mix, random);
    let (topic, mut progress) = (connect(&database, random), Progress::default());
    let mut follow = || {
        let mut run =
            if seed.is_multiple_of(50) { TestRun::with_faults(job(mix), 3, seed) } else { TestRun::new(job(mix), 3) }?;
        let mut changes = read(&mut run, topic.clone(), (mix, &mut progress), random)?;
        if mix.reads_again || mix.sent_back {
            let mut rest = topic.clone();
            if mix.sent_back {
                let start_ms = random.choice(Vec::from_iter(topic.iter().flatten())).unwrap().1.timestamp_ms;
                for queue in &mut rest {
                    queue.drain(..queue.iter().take_while(|(_, it)| it.timestamp_ms < start_ms).count());
                }
            } else {
                changes.clear();
            }
            changes.extend(read(&mut run.restart_as(job(mix), 3)?, rest, (mix, &mut progress), random)?);
        }
        Ok::<_, tarn::Error>(changes)
    };
    let changes = match follow().map_err(|error| error.to_string()) {
        Ok(changes) => changes,
        Err(error) if is_justified(&error, &topic, mix, &progress) == Some(true) => {
            return if error.contains("one_table()") { check(seed, true) } else { Ok(true) };
        }
        Err(error) => return Err(format!("{mix:?}: {error}")),
    };
    for key in 0..KEYS {
        let mut own = Vec::from_iter(changes.iter().filter(|it| it.0 == key).map(|it| it.1.as_ref()));
        own.dedup();
        let mut versions = database.log.iter().map(|it| it.table.get(&key));
        if own.last().copied().flatten() != database.table.get(&key) {
            return Err(format!(
                "{mix:?}: key {key} should end as {:?}, but has had {own:?}",
                database.table.get(&key)
            ));
        }
        if mix.is_plain() && !own.iter().all(|row| versions.any(|it| it == *row)) {
            return Err(format!("{mix:?}: key {key} has gone back in {own:?}"));
        }
    }
    Ok(false)
}

#[test]
fn a_table_ends_equal_to_its_database_or_the_job_stops_and_says_why() {
    let count = std::env::var("TARN_HISTORIES").map_or(200, |count| count.parse().unwrap());
    let threads = std::thread::available_parallelism().unwrap().get();
    let outcomes = std::thread::scope(|scope| {
        let share = |first| {
            move || Vec::from_iter((first as u64..count).step_by(threads).map(|seed| (seed, check(seed, false))))
        };
        let running = Vec::from_iter((0..threads).map(|first| scope.spawn(share(first))));
        Vec::from_iter(running.into_iter().flat_map(|it| it.join().unwrap()))
    });
    let wrong =
        Vec::from_iter(outcomes.iter().filter_map(|(seed, it)| Some(format!("seed {seed}: {}", it.as_ref().err()?))));
    let stops = outcomes.iter().filter(|(_, it)| *it == Ok(true)).count();
    println!("of {count} histories, {} went wrong and {stops} stopped the job", wrong.len());
    assert!(wrong.is_empty(), "{}", wrong[..wrong.len().min(5)].join("\n\n"));
    assert!(stops * 10 < count as usize, "too few histories have come to their end");
}
