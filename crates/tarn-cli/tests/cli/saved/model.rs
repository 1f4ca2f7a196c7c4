//! The input of the job `saved`, and every answer that it must give, computed in one batch.
//!
//! The fixtures have read the payments before [`SAVED_AT`], so those must stay as they are.

use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::ops::Range;

/// In the middle of a session, of several windows and of a gap in the turns.
pub const SAVED_AT: u64 = 225;
pub const PAYMENTS: u64 = 400;
pub const CARDS: u64 = 5;
/// These payments set timers of the clock, which are not yet due when the job is saved.
const REMINDED: Range<u64> = 215..SAVED_AT;

#[derive(Clone, Copy, serde::Serialize)]
struct Payment {
    id: u64,
    card: u64,
    cents: i64,
    second: u64,
    turn: u64,
    remind_after: u64,
}

fn payment(id: u64) -> Payment {
    let turn = match id {
        220 => 230,
        230 => 220,
        _ => id,
    };
    let (cents, second) = ((id * 7 % 13 + 1) as i64, 1_700_000_000 + id + id / 50 * 100);
    Payment { id, card: id % CARDS, cents, second, turn, remind_after: if REMINDED.contains(&id) { 30 } else { 0 } }
}

fn lines(entries: impl IntoIterator<Item = (Value, Value)>) -> String {
    entries.into_iter().map(|(key, value)| format!("{}\n", json!({"key": key, "value": value}))).collect()
}

/// As `tarn send` takes them.
pub fn payments(ids: Range<u64>) -> String {
    lines(ids.map(payment).map(|payment| (json!(payment.card), json!(payment))))
}

/// Payments of nothing that take every partition's watermark past all the others.
pub fn closing_payments() -> String {
    let closing = |card| Payment { cents: 0, second: 1_700_100_000, ..payment(card) };
    lines((0..CARDS).map(|card| (json!(card), json!(closing(card)))))
}

/// The last card has no name.
pub fn names() -> String {
    lines((0..CARDS - 1).map(|card| (json!(card), json!(format!("\"holder {card}\"")))))
}

/// It comes after the job was saved, and before any more payments.
pub fn new_name() -> String {
    lines([(json!(0), json!("\"renamed\""))])
}

pub fn limits() -> String {
    lines([(json!("daily"), json!(100)), (json!("single"), json!(7))])
}

/// The rows of the table `counts`, as a card and a count.
pub fn counts() -> Vec<(u64, u64)> {
    (0..CARDS).flat_map(|card| (1..=PAYMENTS / CARDS).map(move |count| (card, count))).collect()
}

/// All the job's output, in no order.
pub fn answers(padding: usize) -> Vec<Value> {
    let (all, mut rows) = (Vec::from_iter((0..PAYMENTS).map(payment)), Vec::new());
    for &Payment { id, turn, .. } in &all {
        let before = id.checked_sub(100).map_or((0, 0), |earlier| (earlier, padding));
        rows.push(json!(["bulk", format!("batch {}", id % 100), [id, before.0, before.1]]));
        rows.push(json!(["ordered", null, [turn, turn + 1]]));
        rows.push(json!(["sorted", [id % 2, true], [id, id.checked_sub(2)]]));
    }
    for card in 0..CARDS {
        let own = Vec::from_iter(all.iter().copied().filter(|payment| payment.card == card));
        let answers = (1..=own.len()).flat_map(|count| answers_to_last(&own[..count])).chain(windows(&own));
        rows.extend(answers.map(|(kind, rest)| json!([kind, card, rest])));
        let pairs = own.iter().flat_map(|left| own.iter().map(move |right| (left, right)));
        let matches = |(left, right): &(&Payment, &Payment)| {
            (left.id % 2, right.id % 2) == (0, 1) && (left.second - 5..=left.second + 15).contains(&right.second)
        };
        rows.extend(pairs.filter(matches).map(|(left, right)| json!(["pair", card, [left.id, right.id]])));
    }
    rows
}

/// What the last of one card's `payments` gives.
fn answers_to_last(payments: &[Payment]) -> Vec<(&'static str, Value)> {
    let (last, earlier) = payments.split_last().unwrap();
    let totals = |counts: &dyn Fn(&Payment) -> bool| {
        payments.iter().filter(|it| counts(it)).fold((0, 0), |(count, sum), it| (count + 1, sum + it.cents))
    };
    let by_parity = [1, 0].map(|parity| totals(&|it| it.id % 2 == parity));
    let sums = Vec::from_iter(by_parity.iter().filter(|(count, _)| *count > 0).map(|(_, sum)| sum));
    let before = earlier.last().map_or(json!("Nothing"), |it| json!({"Payment": it.id}));
    let recent = Vec::from_iter(payments[payments.len().saturating_sub(3)..].iter().map(|it| it.id));
    let (alike, _) = totals(&|it| it.cents == last.cents);
    let name = match last.card {
        0 if last.id >= SAVED_AT => Some("renamed".to_owned()),
        card => (card < CARDS - 1).then(|| format!("holder {card}")),
    };
    let mut answers = vec![
        ("account", json!([payments.len(), sums, before, payments[0].id, recent, alike])),
        ("named", json!([last.id, name, {"daily": 100, "single": 7}])),
        ("rolling", json!([last.id, ([30, 200].map(|range| totals(&|it| it.second + range >= last.second)))])),
    ];
    for kind in ["timer", "asked"] {
        answers.push((kind, json!(last.second + 40)));
        answers.extend((last.remind_after > 0).then_some((kind, json!(0))));
    }
    answers
}

/// The sliding windows and the sessions of one card's `payments`.
fn windows(payments: &[Payment]) -> Vec<(&'static str, Value)> {
    let mut sums = BTreeMap::<u64, i64>::new();
    for Payment { second, cents, .. } in payments {
        for start in [second / 30 * 30 - 30, second / 30 * 30] {
            *sums.entry(start).or_default() += cents;
        }
    }
    let sessions = payments.chunk_by(|one, next| next.second < one.second + 60);
    let session = |run: &[Payment]| ("session", json!([run[0].second, run.iter().map(|it| it.cents).sum::<i64>()]));
    sums.into_iter().map(|window| ("window", json!(window))).chain(sessions.map(session)).collect()
}
