//! The streaming checker hears every story beside the exact one. These are the cases that are its own.

use crate::reference::{Engine, Flaw};
use crate::story::{Output, Story, Written};
use crate::{assert_breaks, assert_breaks_only, assert_passes};
use tarn_bench::check::streaming::{Answers, Checker, Summary, Terms, Transcript};
use tarn_bench::check::{Judgement, Rule};
use tarn_bench::contract::{Stream, Verdict};
use tarn_bench::transport::Message;

/// Gives each partition to a checker of its own, and merges their summaries as they come off the wire.
pub fn judge(story: &Story, first: &Output, second: &Output, sample_one_in: u64) -> Judgement {
    let (workload, options) = (&story.workload, story.options.clone());
    let terms = Terms { parameters: options.parameters, tolerances: options.tolerances, partitions: 2, sample_one_in };
    let mut merged = Summary::default();
    for partition in 0..2 {
        let mut checker = Checker::new(terms.clone());
        for written in &first[partition as usize] {
            checker.see(workload, partition, message(written), written.seen_us);
        }
        let summary = checker.finish();
        summary.compare(Stream::Verdicts, &summary.transcript, &transcript(partition, &second[partition as usize]));
        merged.absorb(postcard::from_bytes(&postcard::to_stdvec(&summary).unwrap()).unwrap());
    }
    // The exact checker judges the second reading, so rejects that differ between the two break the same rules here.
    second[2].iter().for_each(|written| merged.answers.add_reject(message(written)));
    merged.compare(Stream::Rejects, &transcript(0, &first[2]), &transcript(0, &second[2]));
    let mut owed = Answers::default();
    (0..workload.due_count(u64::MAX)).for_each(|number| owed.add_owed(&workload.input(number)));
    merged.judge(&terms, workload, &owed, &story.disturbances)
}

fn message(written: &Written) -> Message<'_> {
    Message { key: written.key.as_deref(), value: &written.value }
}

fn transcript(partition: u32, messages: &[Written]) -> Transcript {
    let mut transcript = Transcript::default();
    messages.iter().for_each(|written| _ = transcript.add(partition, message(written)));
    transcript
}

fn judge_with_no_sample(story: &Story) -> Judgement {
    let output = story.output();
    judge(story, &output, &output, u64::MAX)
}

#[test]
fn a_correct_run_passes_whatever_the_sample() {
    let story = Story::correct();
    for one_in in [1, 3, u64::MAX] {
        assert_passes(judge(&story, &story.output(), &story.output(), one_in));
    }
}

#[test]
fn the_sums_alone_catch_one_flipped_bit_in_any_field() {
    for bit in (0..25).flat_map(|field| [64 * field, 64 * field + 63]) {
        let mut story = Story::correct();
        let mut value = story.verdicts[5000].1.encode();
        value[bit / 8] ^= 1 << (bit % 8);
        story.verdicts[5000].1 = Verdict::decode(&value).unwrap();
        assert!(judge_with_no_sample(&story).findings.count() > 0, "bit {bit} went unnoticed");
    }
}

#[test]
fn the_sums_alone_catch_a_terminal_that_counts_a_resent_payment_twice() {
    let (mut story, mut engine) = (Story::new(), Engine::new(Flaw::None));
    story.feed(&mut engine, 0..1000);
    let (seen_us, mut resent) = *story.verdicts.last().unwrap();
    engine.terminal_stage(&mut resent, seen_us);
    story.feed(&mut engine, 1000..story.inputs.len());
    assert_breaks(Rule::Counts, "some terminal's count", judge_with_no_sample(&story));
}

#[test]
fn the_sums_alone_catch_a_replay_that_fired_a_timer_at_another_point() {
    let mut story = Story::new().run(Flaw::TimerAfter(1_005_000));
    story.verdicts[..9000].copy_from_slice(&Story::correct().verdicts[..9000]);
    assert_breaks_only(Rule::Chains, "some terminal_chain", judge_with_no_sample(&story));
}

#[test]
fn a_sample_of_the_terminals_catches_timers_that_are_early() {
    let story = Story::new().run(Flaw::TimerAfter(980_000));
    assert_breaks_only(Rule::Realness, "fired within", judge(&story, &story.output(), &story.output(), 8));
}
