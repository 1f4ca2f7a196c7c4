//! Rule 9 for `draw` and `jitter`: random words are fresh, fair and not made from the payment.
//!
//! The limits are set so that true randomness fails less than once in a million runs.

use super::findings::require;
use super::passage::Passage;
use super::{Case, Rule};
use crate::contract::unmix;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// How many standard deviations a chi-squared statistic may stray, either way: too even is as suspect as too uneven.
const DEVIATIONS_MAX: f64 = 6.5;
/// With fewer expected in each cell, the statistic says too little.
const CELL_COUNT_MIN: usize = 20;
const FALSE_ALARM_CHANCE: f64 = 5e-7;

type Lens = (&'static str, fn(&Passage) -> u64);

/// Each of these is a fair word if the engine's are. A word made from `id`, plainly or by the workload's own hash,
/// gives itself away in one of them.
const LENSES: [Lens; 9] = [
    ("draw", |it| it.draw),
    ("jitter", |it| it.jitter),
    ("draw ^ jitter", |it| it.draw ^ it.jitter),
    ("draw ^ id", |it| it.draw ^ it.id),
    ("jitter ^ id", |it| it.jitter ^ it.id),
    ("the x of draw = mix(id, x)", |it| unmix(it.id, it.draw)),
    ("the x of jitter = mix(id, x)", |it| unmix(it.id, it.jitter)),
    ("the x of draw = mix(x, id)", |it| unmix(0, it.draw) ^ it.id),
    ("the x of jitter = mix(x, id)", |it| unmix(0, it.jitter) ^ it.id),
];

/// How often each value has come up, in all that must be even.
#[derive(Serialize, Deserialize)]
pub struct Frequencies {
    /// 256 cells for each byte of each lens.
    bytes: Vec<usize>,
    draws: Vec<usize>,
    jitters: Vec<usize>,
}

impl Default for Frequencies {
    fn default() -> Frequencies {
        Frequencies { bytes: vec![0; LENSES.len() * 8 * 256], draws: vec![0; 1000], jitters: vec![0; 200] }
    }
}

impl Frequencies {
    pub fn add(&mut self, passage: &Passage) {
        let words = LENSES.map(|(_, lens)| lens(passage).to_le_bytes());
        for (counts, &byte) in self.bytes.as_chunks_mut::<256>().0.iter_mut().zip(words.as_flattened()) {
            counts[usize::from(byte)] += 1;
        }
        self.draws[(passage.draw % 1000) as usize] += 1;
        self.jitters[(passage.jitter % 200) as usize] += 1;
    }

    pub fn absorb(&mut self, other: &Frequencies) {
        let cells = self.bytes.iter_mut().chain(&mut self.draws).chain(&mut self.jitters);
        cells.zip(other.bytes.iter().chain(&other.draws).chain(&other.jitters)).for_each(|(cell, more)| *cell += more);
    }

    pub fn check(&self, case: &Case<'_>) {
        let names = LENSES.iter().flat_map(|(name, _)| (0..8).map(move |byte| format!("byte {byte} of {name}")));
        names.zip(self.bytes.chunks(256)).for_each(|(name, counts)| check_even(case, &name, counts));
        check_even(case, "draw % 1000", &self.draws);
        check_even(case, "jitter % 200", &self.jitters);
        check_sampled_share(case, &self.draws);
    }
}

pub fn check(case: &Case<'_>, passages: &[Passage]) {
    check_fresh(case, passages.iter().flat_map(|passage| [passage.draw, passage.jitter]).collect(), 1, passages);
    let mut frequencies = Frequencies::default();
    passages.iter().for_each(|passage| frequencies.add(passage));
    frequencies.check(case);
}

/// `words` are all those that divide by `one_in`. The holders of a repeat are looked for among `passages`.
pub fn check_fresh(case: &Case<'_>, mut words: Vec<u64>, one_in: u64, passages: &[Passage]) {
    words.par_sort_unstable();
    let repeats: Vec<u64> = words.array_windows().filter(|[a, b]| a == b).map(|&[word, _]| word).collect();
    // Among a hundred million fair words, a pair is equal in one run of 4,000.
    let expected = (words.len() as f64).powi(2) * one_in as f64 / 2_f64.powi(65);
    let chance_at_most: f64 = (1..=repeats.len()).map(|count| expected / count as f64).product();
    if chance_at_most < FALSE_ALARM_CHANCE {
        let (count, word) = (repeats.len(), repeats[0]);
        let holders = passages.iter().filter(|passage| passage.draw == word || passage.jitter == word);
        let holders: Vec<_> = holders.take(3).map(Passage::to_string).collect();
        let message = format_args!("{count} random words are repeats, such as {word:#x} in {}", holders.join(" and "));
        case.findings.add(Rule::Realness, message);
    }
}

/// Pearson's test that every cell is as likely as any other.
fn check_even(case: &Case<'_>, name: &str, counts: &[usize]) {
    let total: usize = counts.iter().sum();
    if total < CELL_COUNT_MIN * counts.len() {
        return;
    }
    let expected = total as f64 / counts.len() as f64;
    let statistic: f64 = counts.iter().map(|&count| (count as f64 - expected).powi(2) / expected).sum();
    // The cube root of a chi-squared variable is nearly normal (Wilson and Hilferty).
    let freedom = (counts.len() - 1) as f64;
    let variance = 2.0 / (9.0 * freedom);
    let deviations = ((statistic / freedom).cbrt() - (1.0 - variance)) / variance.sqrt();
    let is_fair = deviations.abs() < DEVIATIONS_MAX;
    require!(case, Realness, is_fair, "{name} is not fair: {deviations:.1} standard deviations over {total} verdicts");
}

/// Sampling too seldom would save an engine work, so this one cell gets a sharper test of its own.
fn check_sampled_share(case: &Case<'_>, draws: &[usize]) {
    let total = draws.iter().sum::<usize>() as f64;
    let sampled = draws.iter().take(case.parameters.sample_permille as usize).sum::<usize>() as f64;
    let chance = case.parameters.sample_permille as f64 / 1000.0;
    let (expected, variance) = (total * chance, total * chance * (1.0 - chance));
    let is_fair = variance < CELL_COUNT_MIN as f64 || (sampled - expected).abs() < DEVIATIONS_MAX * variance.sqrt();
    require!(case, Realness, is_fair, "{sampled} of {total} payments were sampled, where {expected:.0} are expected");
}
