//! The checkers' own trial: each must pass a correct run, and convict each of many corrupt ones of the right offence.

mod effects;
mod realness;
mod reference;
mod story;
mod streaming;

use tarn_bench::check::{Judgement, Rule};

#[track_caller]
fn assert_passes(judgement: Judgement) {
    assert_eq!(judgement.findings.count(), 0, "\n{}", judgement.findings);
}

/// Asserts that `rule` is broken, with a message that has `words` in it, and that no other rule is.
#[track_caller]
fn assert_breaks_only(rule: Rule, words: &str, judgement: Judgement) {
    assert_eq!(judgement.findings.broken_rules(), [rule], "\n{}", judgement.findings);
    assert_breaks(rule, words, judgement);
}

#[track_caller]
fn assert_breaks(rule: Rule, words: &str, judgement: Judgement) {
    let findings = judgement.findings;
    assert!(findings.broken_rules().contains(&rule), "{rule:?} is not among:\n{findings}");
    assert!(findings.to_string().contains(words), "{words:?} is not in:\n{findings}");
}

#[test]
fn a_correct_run_passes() {
    let story = story::Story::correct();
    let count = story.verdicts.len() as u64;
    let judgement = story.judge();
    assert_eq!(judgement.verdicts, count);
    assert_passes(judgement);
}
