//! Rule 9 for `draw` and `jitter`: random words are fresh, fair and not made from the payment.
//!
//! The limits are set so that true randomness fails less than once in a million runs.

use super::findings::require;
use super::passage::Passage;
use super::{Case, Rule};
use crate::contract::unmix;
use rayon::prelude::*;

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

pub fn check(case: &Case<'_>, passages: &[Passage]) {
    check_fresh(case, passages);
    LENSES.par_iter().for_each(|(name, lens)| {
        let mut counts = [[0; 256]; 8];
        for word in passages.iter().map(lens) {
            counts.iter_mut().zip(word.to_le_bytes()).for_each(|(counts, byte)| counts[usize::from(byte)] += 1);
        }
        for (byte, counts) in counts.iter().enumerate() {
            check_even(case, &format!("byte {byte} of {name}"), counts);
        }
    });

    let (mut draws, mut jitters) = ([0; 1000], [0; 200]);
    for passage in passages {
        draws[(passage.draw % 1000) as usize] += 1;
        jitters[(passage.jitter % 200) as usize] += 1;
    }
    check_even(case, "draw % 1000", &draws);
    check_even(case, "jitter % 200", &jitters);
    check_sampled_share(case, &draws);
}

fn check_fresh(case: &Case<'_>, passages: &[Passage]) {
    let mut words: Vec<u64> = passages.iter().flat_map(|passage| [passage.draw, passage.jitter]).collect();
    words.par_sort_unstable();
    let repeats: Vec<u64> = words.array_windows().filter(|[a, b]| a == b).map(|&[word, _]| word).collect();
    // Among a hundred million fair words, a pair is equal in one run of 4,000.
    let expected = (words.len() as f64).powi(2) / 2_f64.powi(65);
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
fn check_sampled_share(case: &Case<'_>, draws: &[usize; 1000]) {
    let total = draws.iter().sum::<usize>() as f64;
    let sampled = draws.iter().take(case.parameters.sample_permille as usize).sum::<usize>() as f64;
    let chance = case.parameters.sample_permille as f64 / 1000.0;
    let (expected, variance) = (total * chance, total * chance * (1.0 - chance));
    let is_fair = variance < CELL_COUNT_MIN as f64 || (sampled - expected).abs() < DEVIATIONS_MAX * variance.sqrt();
    require!(case, Realness, is_fair, "{sampled} of {total} payments were sampled, where {expected:.0} are expected");
}
