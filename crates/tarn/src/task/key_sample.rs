//! A random sample of the keys that a task's records have lately had, from which the status names hot keys.
//!
//! It jumps over records, some dozens of times a second whatever their rate, so it costs nothing for each of them. A sketch
//! would have to hash every key (see `journal/counting.md`).

use std::collections::VecDeque;
use tarn_plan::program::FrequentKey;

/// With this many, a key's share is mostly right to within five points.
const PICKS_KEPT: usize = 512;
/// After this many picks in a second, the jumps double in length. With each new second they halve.
const PICKS_AT_ONE_STRIDE: u32 = 32;
const SECOND_US: u64 = 1_000_000;
const AGE_MAX_SECONDS: u64 = 60;
/// A longer key is told from others by its hash, and is not named.
const KEY_BYTES_MAX: usize = 256;
const KEYS_REPORTED: usize = 3;
/// A key that is picked less often may have been picked by chance.
const REPORTED_PICKS_MIN: usize = 8;

pub(super) struct KeySample {
    /// Oldest first.
    picks: VecDeque<Pick>,
    /// How many records to pass over before the next pick.
    jump: usize,
    /// The chance that a record is picked is one in this many.
    stride: u32,
    /// The second of the last pick, and how many there have been in it.
    second: u64,
    picks_in_second: u32,
    /// Whether some records come with no key, which looks like an empty one.
    has_unkeyed: bool,
    random: fastrand::Rng,
}

struct Pick {
    /// Or its hash.
    key: Result<crate::step::KeyBytes, u64>,
    /// How many records it stands for.
    weight: u32,
    second: u64,
}

impl KeySample {
    pub fn new(seed: u64, has_unkeyed: bool) -> KeySample {
        let random = fastrand::Rng::with_seed(seed);
        KeySample { picks: VecDeque::new(), jump: 0, stride: 1, second: 0, picks_in_second: 0, has_unkeyed, random }
    }

    /// Takes a step's `count` records. `key_at` gives the key of any.
    #[inline]
    pub fn take<'a>(&mut self, clock_us: u64, count: usize, key_at: impl Fn(usize) -> &'a [u8]) {
        let second = clock_us / SECOND_US;
        if second != self.second {
            self.stride = (self.stride >> second.abs_diff(self.second).min(31)).max(1);
            (self.second, self.picks_in_second, self.jump) = (second, 0, self.draw_jump());
        }
        while self.jump < count {
            self.pick(key_at(self.jump));
            self.jump += 1 + self.draw_jump();
        }
        self.jump -= count;
    }

    #[cold]
    fn pick(&mut self, key: &[u8]) {
        if self.picks.len() == PICKS_KEPT {
            self.picks.pop_front();
        }
        let key = if key.len() <= KEY_BYTES_MAX { Ok(key.into()) } else { Err(xxhash_rust::xxh3::xxh3_64(key)) };
        self.picks.push_back(Pick { key, weight: self.stride, second: self.second });
        self.picks_in_second += 1;
        if self.picks_in_second.is_multiple_of(PICKS_AT_ONE_STRIDE) {
            self.stride = self.stride.saturating_mul(2);
        }
    }

    /// The lengths are geometric, which is the same as tossing a coin for each record.
    #[cold]
    fn draw_jump(&mut self) -> usize {
        ((1.0 - self.random.f64()).ln() / (-1.0 / f64::from(self.stride)).ln_1p()) as usize
    }

    pub fn commonest(&self, now_us: u64) -> Vec<FrequentKey> {
        let mut picks =
            Vec::from_iter(self.picks.iter().filter(|it| it.second + AGE_MAX_SECONDS >= now_us / SECOND_US));
        picks.sort_unstable_by(|one, other| one.key.cmp(&other.key));
        let weigh = |picks: &[&Pick]| picks.iter().map(|it| it.weight as f32).sum::<f32>();
        let is_key = |pick: &Pick| !(self.has_unkeyed && pick.key.as_ref().is_ok_and(|key| key.is_empty()));
        let (all, runs) = (weigh(&picks), picks.chunk_by(|one, next| one.key == next.key));
        let mut keys =
            Vec::from_iter(runs.filter(|run| run.len() >= REPORTED_PICKS_MIN && is_key(run[0])).map(|run| {
                FrequentKey { key: run[0].key.as_deref().ok().map(<[u8]>::to_vec), share: weigh(run) / all }
            }));
        keys.sort_by(|one, other| other.share.total_cmp(&one.share));
        keys.truncate(KEYS_REPORTED);
        keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives it `seconds` of traffic in steps of 10 ms. Two records in every five have the `hot` key, and the rest have
    /// one of 60,000 others.
    fn feed(sample: &mut KeySample, seconds: std::ops::Range<u64>, rate: usize, hot: &[u8]) {
        let others = Vec::from_iter((0..100_000u32).map(u32::to_le_bytes));
        for step in 100 * seconds.start..100 * seconds.end {
            let key_at = |index: usize| match (step as usize * rate / 100 + index) % others.len() {
                number if number % 5 < 2 => hot,
                number => &others[number][..],
            };
            sample.take(step * 10_000, rate / 100, key_at);
        }
    }

    #[test]
    fn it_finds_the_hot_key_and_no_other_at_any_rate_and_follows_a_change() {
        for (seed, rate) in (0..).zip([100, 2000, 100_000, 5_000_000]) {
            let mut sample = KeySample::new(seed, false);
            for (seconds, hot) in [(0..30, &b"first"[..]), (30..60, b"")] {
                feed(&mut sample, seconds.clone(), rate, hot);
                let [FrequentKey { key, share }] = &sample.commonest(seconds.end * SECOND_US)[..] else {
                    panic!("{rate}")
                };
                assert!(key.as_deref() == Some(hot) && (0.32..0.48).contains(share), "{rate}: {key:?} has {share}");
            }
            assert!(sample.picks[0].second < 56, "it picks over 128 a second, of {rate}");
            assert_eq!(sample.commonest(121 * SECOND_US), []);
        }
    }

    #[test]
    fn a_long_key_is_not_named_and_records_without_keys_are_not_hot() {
        for (hot, expected) in [(&[7; 1000][..], vec![None]), (&[], vec![])] {
            let mut sample = KeySample::new(0, true);
            feed(&mut sample, 0..10, 1000, hot);
            assert_eq!(Vec::from_iter(sample.commonest(0).into_iter().map(|it| it.key)), expected);
        }
    }
}
