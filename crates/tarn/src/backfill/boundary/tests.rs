use super::*;
use crate::format::Json;
use crate::operators::ENGINE_SLOT;
use serde_json::{Value, json};
use tarn_connectors::Message;
use tarn_state::Pool;

const BEFORE_MS: u64 = 1;
const AFTER_MS: u64 = 3;

#[derive(Debug, PartialEq)]
enum Fate {
    Counted,
    Skipped,
    SetAside,
}
use Fate::*;

fn payment(at: u64, cents: u64) -> Value {
    json!({"id": at, "at": at, "cents": cents})
}

fn sale(at: u64, card: &str, cents: u64) -> Value {
    json!({"at": at, "card": card, "cents": cents})
}

fn until(until_us: u64) -> Edge {
    Edge { until_us, ..edge() }
}

fn time_of(record: &Value) -> u64 {
    record["at"].as_u64().unwrap()
}

fn edge() -> Edge {
    Edge { known_from_us: 0, until_us: 0, end_us: 100, last_us: 100, made_us: 2000, time_field: None, zone: None }
}

fn boundary_of(rows: &[Value], edge: Edge, matching: Matching) -> Boundary {
    let shown = || rows.iter().map(|row| (Shown::of(&Json, row, None), time_of(row)));
    let id_field = rows[0].get("id").map(|_| "id".to_owned());
    let mut matching = Matching { id_field, unit_us: matching.unit_us.max(1), ..matching };
    let hashed = Vec::from_iter(shown().map(|(shown, time_us)| {
        let hashed = shown.hashed(matching.id_field.as_deref());
        matching.fields.add_paths(&hashed.paths);
        (time_us, hashed.identity, hashed.likeness)
    }));
    let known = matching.known_rows(edge.until_us, hashed.into_iter());
    Boundary::new(edge, matching, &known)
}

fn boundary() -> Boundary {
    boundary_of(&[payment(10, 1), payment(100, 1)], edge(), Matching::default())
}

fn fate_of(task: &mut Boundary, record: &Value, message: Message<'_>) -> Fate {
    let fetched = Fetched { partition: 0, offset: 0, message, is_truncated: false, gap_end: None };
    match task.skips(&Json, record, record["at"].as_u64(), &fetched) {
        Ok(is_skipped) => {
            if is_skipped {
                Skipped
            } else {
                Counted
            }
        }
        Err(fault) => fault.record_reason().map(|_| SetAside).unwrap(),
    }
}

fn fate(task: &mut Boundary, record: Value, sent_ms: u64) -> Fate {
    fate_of(task, &record, Message { timestamp_ms: Some(sent_ms), ..Message::new(None, b"") })
}

fn states<const N: usize>() -> ([State; N], tempfile::TempDir) {
    let (pool, dir) = (Pool::new(16 << 20).unwrap(), tempfile::tempdir().unwrap());
    (std::array::from_fn(|number| State::create(&pool, dir.path().join(number.to_string()))), dir)
}

fn restored(meta: &[u8]) -> Boundary {
    Boundary::restore(meta).ok().flatten().unwrap()
}

#[test]
fn a_record_whose_row_was_rounded_is_set_aside() {
    assert_eq!(fate(&mut boundary(), payment(100, 2), BEFORE_MS), SetAside);
    let mut task = boundary_of(&[payment(100, 1)], until(101), Matching::default());
    assert_eq!([BEFORE_MS, AFTER_MS].map(|sent_ms| fate(&mut task, payment(100, 2), sent_ms)), [Skipped, SetAside]);
}

#[test]
fn a_record_whose_time_was_rounded_is_set_aside_and_one_with_another_id_is_counted() {
    let mut task = boundary_of(&[json!({"id": 1, "at": 100})], edge(), Matching { unit_us: 10, ..Matching::default() });
    let fates = [(1, 96), (1, 104), (1, 110), (2, 100)].map(|(id, at)| fate(&mut task, json!({"id": id, "at": at}), 0));
    assert_eq!(fates, [SetAside, SetAside, Counted, Counted]);
}

#[test]
fn a_record_with_a_rows_own_id_is_set_aside_whatever_its_time() {
    let mut task =
        boundary_of(&[json!({"id": 1, "at": 100})], edge(), Matching { ignores_time: true, ..Matching::default() });
    let fates = [(1, 40), (2, 40), (1, 100)].map(|(id, at)| fate(&mut task, json!({"id": id, "at": at}), 0));
    assert_eq!(fates, [SetAside, Counted, Skipped]);
}

#[test]
fn a_row_that_has_had_its_record_stands_for_no_other() {
    let mut task = boundary();
    assert_eq!([1, 1, 2].map(|cents| fate(&mut task, payment(100, cents), BEFORE_MS)), [Skipped, Counted, Counted]);
}

#[test]
fn an_old_record_that_no_file_has_is_counted() {
    assert_eq!(fate(&mut boundary(), payment(20, 1), BEFORE_MS), Counted);
}

#[test]
fn an_old_record_that_is_the_first_to_be_sent_after_the_backfill_is_counted() {
    assert_eq!(fate(&mut boundary(), payment(20, 1), AFTER_MS), Counted);
}

#[test]
fn an_old_row_that_is_sent_after_the_backfill_and_after_a_new_record_is_skipped() {
    let mut task = boundary();
    assert_eq!([101, 10].map(|at| fate(&mut task, payment(at, 1), AFTER_MS)), [Counted, Skipped]);
}

/// What is known of the rows is bounded. Whether a forgotten row was this record's cannot be told, and is never guessed.
#[test]
fn a_record_from_before_the_known_rows_is_set_aside_unless_the_user_has_vouched_for_it() {
    for (until_us, expected) in [(0, [SetAside, SetAside]), (101, [Skipped, SetAside])] {
        let mut task =
            boundary_of(&[payment(100, 1)], Edge { known_from_us: 50, until_us, ..edge() }, Matching::default());
        for _before_and_after_a_new_record in 0..2 {
            assert_eq!([BEFORE_MS, AFTER_MS].map(|sent_ms| fate(&mut task, payment(20, 1), sent_ms)), expected);
            assert_eq!(fate(&mut task, payment(101, 1), AFTER_MS), Counted);
        }
    }
}

#[test]
fn a_new_field_makes_no_difference_and_a_lost_id_is_noticed() {
    let task = || boundary_of(&[json!({"at": 100, "id": "a", "shop": {"name": "b"}})], edge(), Matching::default());
    let gained = json!({"at": 100, "id": "a", "channel": "web", "shop": {"name": "b", "is_open": true}});
    let renamed = json!({"at": 100, "number": "a", "shop": {"name": "b"}});
    let emptied = json!({"at": 100, "id": null, "shop": {"name": "b"}});
    let fates = [gained, renamed, emptied].map(|record| fate(&mut task(), record, BEFORE_MS));
    assert_eq!(fates, [Skipped, SetAside, SetAside]);
}

#[test]
fn a_request_is_skipped_with_its_retries_unless_a_caller_waits_for_it() {
    let request = |id: u64, cents: u64| json!({"id": id, "at": 100, "cents": cents});
    let matching = Matching { unit_us: Matching::FOR_REQUESTS, ..Matching::default() };
    let mut task = boundary_of(&[request(1, 5)], edge(), matching);
    let sent = [(1, 5, BEFORE_MS), (1, 5, BEFORE_MS), (1, 6, BEFORE_MS), (2, 5, BEFORE_MS), (1, 5, AFTER_MS)];
    let fates = sent.map(|(id, cents, sent_ms)| fate(&mut task, request(id, cents), sent_ms));
    assert_eq!(fates, [Skipped, Skipped, SetAside, Counted, Counted]);
}

#[test]
fn with_neither_an_id_nor_until_every_record_among_the_rows_is_set_aside() {
    let rows = [sale(10, "a", 1), sale(100, "a", 1)];
    let mut task = boundary_of(&rows, edge(), Matching { first_us: 10, ..Matching::default() });
    let fates = [(9, "a"), (10, "a"), (10, "A"), (50, "b"), (100, "a"), (101, "a")]
        .map(|(at, card)| fate(&mut task, sale(at, card, 1), BEFORE_MS));
    assert_eq!(fates, [Counted, SetAside, SetAside, SetAside, SetAside, Counted]);
}

#[test]
fn under_until_a_late_record_with_other_text_is_set_aside_however_far_its_partition_has_come() {
    let rows = [sale(10, "a", 1), sale(100, "a", 1)];
    let mut task = boundary_of(&rows, until(101), Matching { first_us: 10, ..Matching::default() });
    // The time 0 is a stand-in, which no row can have had.
    let fates =
        [(101, "a"), (10, "A"), (100, "a"), (0, "a")].map(|(at, it)| fate(&mut task, sale(at, it, 1), AFTER_MS));
    assert_eq!(fates, [Counted, SetAside, Skipped, Counted]);
}

#[test]
fn under_until_an_id_that_rows_share_shows_no_record_to_be_new() {
    let rows = [json!({"id": 0, "at": 10}), json!({"id": 0, "at": 100})];
    let mut task = boundary_of(&rows, until(101), Matching::default());
    assert_eq!([10, 101].map(|at| fate(&mut task, json!({"id": 7, "at": at}), AFTER_MS)), [SetAside, Counted]);
}

#[test]
fn a_record_whose_row_was_rounded_up_to_until_is_not_lost() {
    let matching = || Matching { unit_us: 10, ..Matching::default() };
    let mut task =
        boundary_of(&[json!({"id": 1, "at": 100})], until(110), Matching { ignores_time: true, ..matching() });
    let fates = [(1, 104), (2, 106)].map(|(id, at)| fate(&mut task, json!({"id": id, "at": at}), BEFORE_MS));
    assert_eq!(fates, [Skipped, Counted]);
    let mut task = boundary_of(&[sale(100, "a", 1)], until(110), matching());
    let fates = [(96, "A"), (104, "a"), (106, "b")].map(|(at, card)| fate(&mut task, sale(at, card, 1), BEFORE_MS));
    assert_eq!(fates, [Skipped, SetAside, SetAside]);
}

/// Its row may be the one of the second before, if the export truncates, or one at `--until`, if the export rounds.
#[test]
fn just_before_until_only_an_id_of_its_own_shows_a_record_to_have_its_row() {
    let matching = || Matching { unit_us: 10, ..Matching::default() };
    for (row, record) in [(sale(100, "a", 1), sale(106, "a", 1)), (payment(100, 1), json!({"id": 100, "at": 106}))] {
        let mut task = boundary_of(std::slice::from_ref(&row), until(110), matching());
        assert_eq!([BEFORE_MS, AFTER_MS].map(|sent_ms| fate(&mut task, record.clone(), sent_ms)), [SetAside, SetAside]);
        assert_eq!(fate(&mut task, row, BEFORE_MS), Skipped);
    }
}

#[test]
fn under_until_a_late_record_that_only_resembles_a_row_is_set_aside() {
    for (row, other) in [(payment(10, 1), payment(10, 2)), (sale(10, "a", 1), sale(10, "a", 2))] {
        let matching = Matching { ignores_time: row.get("id").is_some(), ..Matching::default() };
        let mut task = boundary_of(std::slice::from_ref(&row), until(101), matching);
        let fates = [(&row, BEFORE_MS), (&other, AFTER_MS), (&row, AFTER_MS)];
        assert_eq!(fates.map(|(it, sent_ms)| fate(&mut task, it.clone(), sent_ms)), [Skipped, SetAside, Skipped]);
    }
}

#[test]
fn what_any_former_task_has_skipped_stays_skipped() {
    let rows = Vec::from_iter((0..10_000).map(|id| json!({"id": id, "at": 100})));
    let ([mut one, mut other, mut own], _dir) = states();
    let mut heir = None;
    for (number, state) in [&mut one, &mut other].into_iter().enumerate() {
        let mut task = boundary_of(&rows, edge(), Matching::default());
        rows.iter().skip(number).step_by(3).for_each(|row| assert_eq!(fate(&mut task, row.clone(), 0), Skipped));
        heir = restored(&task.cut(state).ok().unwrap()).inherit(state, heir).ok();
    }
    let mut task = restored(&heir.unwrap().cut(&mut own).ok().unwrap());
    while !task.load_slice(&mut own).ok().unwrap() {}
    for (id, row) in rows.into_iter().enumerate() {
        assert_eq!(fate(&mut task, row, 0), if id % 3 == 2 { Skipped } else { Counted });
    }
}

#[test]
fn a_boundary_of_stored_format_23_goes_on() {
    #[derive(Clone, Serialize, Deserialize)]
    struct Sale {
        id: u8,
        at: String,
        price: String,
        tags: Vec<char>,
    }
    let row = Sale { id: 1, at: "2030-01-01T00:00:00Z".into(), price: "1.5".into(), tags: vec!['a', 'b'] };
    let identity = 15_105_925_373_016_333_093_u64;
    // Rows are known from 50 on, and end at 100. The backfill began at 2000.
    let meta = [50, 0, 100, 100, 0xd0, 0x0f, 0, 0, 0];
    let ([mut one, mut other], _dir) = states();
    let mut heir = None;
    // The files had the row twice, and one of the tasks has skipped it once.
    for (state, count) in [(&mut one, 1), (&mut other, 2)] {
        let bucket = state.resolve_one(&[&b"\xffcounted"[..], &((identity % 4096) as u16).to_be_bytes()].concat());
        state.set(bucket.unwrap(), ENGINE_SLOT, &identity.to_le_bytes().repeat(count));
        heir = restored(&meta).inherit(state, heir).ok();
    }
    let mut task = restored(&heir.unwrap().cut(&mut one).ok().unwrap());
    while !task.load_slice(&mut one).ok().unwrap() {}
    let fetched =
        Fetched { partition: 0, offset: 0, message: Message::new(None, b""), is_truncated: false, gap_end: None };
    let skipped = [100, 100, 20].map(|time_us| task.skips(&Json, &row, Some(time_us), &fetched).ok());
    assert_eq!(skipped, [true, false, true].map(Some));
}

/// An order is made at any time and updated at any later one, and the export rounds or truncates times to tens.
#[test]
fn an_update_just_before_until_is_counted_exactly_if_its_row_was_left_out() {
    for (nudge, made, updated) in
        [0, 5].into_iter().flat_map(|it| (80..110).flat_map(move |made| (made..112).map(move |at| (it, made, at))))
    {
        let records = [(made, 1), (updated, 2)].map(|(at, cents)| json!({"id": 1, "at": at, "cents": cents}));
        let row_us = |record: &Value| (time_of(record) + nudge) / 10 * 10;
        let [has_first, has_second] = records.each_ref().map(|it| row_us(it) < 110);
        // Rows that share an id are another matter.
        if has_second {
            continue;
        }
        let mut rows = vec![json!({"id": 2, "at": 100, "cents": 1})];
        rows.extend(has_first.then(|| json!({"id": 1, "at": row_us(&records[0]), "cents": 1})));
        let task =
            || boundary_of(&rows, until(110), Matching { unit_us: 10, ignores_time: true, ..Matching::default() });
        let (mut whole, expected) = (task(), [if has_first { Skipped } else { Counted }, Counted]);
        assert_eq!(records.clone().map(|it| fate(&mut whole, it, BEFORE_MS)), expected, "{records:?}");
        if row_us(&records[0]) < 100 {
            assert_eq!(fate(&mut task(), records[1].clone(), BEFORE_MS), Counted, "the stream begins after {made}");
        }
    }
}

#[test]
fn an_earlier_releases_boundary_sets_aside_what_may_be_such_an_update() {
    let matching = Matching { unit_us: 10, ignores_time: true, id_field: Some("id".into()), ..Matching::default() };
    let hashed = Shown::of(&Json, &json!({"id": 1, "at": 100}), None).hashed(Some("id"));
    let row = matching.known_row(100, hashed.identity, hashed.likeness);
    let mut task = Boundary::new(until(110), matching, &[row]);
    assert_eq!(fate(&mut task, json!({"id": 1, "at": 106}), BEFORE_MS), SetAside);
}
