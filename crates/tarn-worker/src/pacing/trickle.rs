//! Whether records come in a steady trickle: some in nearly every round, but so few that the rounds cost more than they do.
//!
//! Longer rounds then save most. With fewer records a worker sleeps anyway, and with more the rounds are a small part of its work.

/// Rounds are judged this many at a time.
const ROUNDS: u32 = 64;
const STEPPING_ROUNDS_MIN: u32 = ROUNDS * 2 / 3;
/// A round's fixed cost is about that of this many records.
const RECORDS_IN_A_ROUND_MAX: u64 = 200;

#[derive(Default)]
pub(super) struct Trickle {
    pub is_steady: bool,
    /// Since they were last judged.
    rounds: u32,
    stepping_rounds: u32,
    records_before: u64,
}

impl Trickle {
    /// `records` is how many the worker's steps have ever taken.
    pub fn note_round(&mut self, has_stepped: bool, records: u64) {
        self.rounds += 1;
        self.stepping_rounds += u32::from(has_stepped);
        if self.rounds == ROUNDS {
            let is_light = records - self.records_before <= u64::from(ROUNDS) * RECORDS_IN_A_ROUND_MAX;
            let is_steady = is_light && self.stepping_rounds >= STEPPING_ROUNDS_MIN;
            *self = Trickle { is_steady, records_before: records, ..Trickle::default() };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_flood_nor_a_record_now_and_then_is_a_trickle() {
        let (mut trickle, mut records) = (Trickle::default(), 0);
        let verdicts = [(1, 40), (1, 1000), (3, 1), (1, 40)].map(|(every, count)| {
            for has_stepped in (0..ROUNDS).map(|round| round % every == 0) {
                records += count * u64::from(has_stepped);
                trickle.note_round(has_stepped, records);
            }
            trickle.is_steady
        });
        assert_eq!(verdicts, [true, false, false, true]);
    }
}
