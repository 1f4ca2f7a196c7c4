//! What checkers hand in, and the judgement of all of it together.

use super::Terms;
use super::flags::Stretches;
use super::sums::{Answers, Links, Transcript};
use crate::check::passage::Passage;
use crate::check::random::{self, Frequencies};
use crate::check::{Findings, Judgement, Rule, terminals};
use crate::clock::Span;
use crate::contract::Stream;
use crate::workload::Workload;
use serde::{Deserialize, Serialize};

/// What one checker found and what it left to check, or the same for several.
#[derive(Default, Serialize, Deserialize)]
pub struct Summary {
    /// The answers that were seen. Whoever reads `rejects` adds those.
    pub answers: Answers,
    /// The first reading of `verdicts`.
    #[serde(skip)]
    pub transcript: Transcript,
    pub(super) findings: Findings,
    pub(super) lookup_timeouts: u64,
    pub(super) links: Links,
    pub(super) stretches: Stretches,
    frequencies: Frequencies,
    /// Every passage of each terminal in the sample.
    passages: Vec<Passage>,
    /// The sample is chosen by value, so a word and its repeat are in it together.
    words: Vec<u64>,
}

impl Summary {
    pub(super) fn sample(&mut self, passage: Passage, one_in: u64) {
        self.frequencies.add(&passage);
        self.words.extend([passage.draw, passage.jitter].into_iter().filter(|word| word.is_multiple_of(one_in)));
        if passage.terminal.is_multiple_of(one_in) {
            self.passages.push(passage);
        }
    }

    /// Holds a second reading of a stream against the first.
    pub fn compare(&self, stream: Stream, first: &Transcript, second: &Transcript) {
        for partition in first.differences(second) {
            self.findings.add(Rule::Reread, format_args!("{}/{partition} is not what was first seen", stream.name()));
        }
    }

    /// Adds the summary of other partitions.
    pub fn absorb(&mut self, other: Summary) {
        self.answers.absorb(other.answers);
        self.findings.absorb(other.findings);
        self.lookup_timeouts += other.lookup_timeouts;
        self.links.absorb(&other.links);
        self.stretches.absorb(other.stretches);
        self.frequencies.absorb(&other.frequencies);
        self.passages.extend(other.passages);
        self.words.extend(other.words);
    }

    /// Judges a run in which payments were only copied, and so by rules 1 and 8 alone.
    pub fn judge_copies(self, terms: &Terms, workload: &Workload, owed: &Answers) -> Judgement {
        self.answers.check_against(&terms.case(workload, &[], &self.findings), owed);
        Judgement { findings: self.findings, verdicts: self.answers.verdicts(), lookup_timeouts: 0 }
    }

    /// Judges a run, given the summary of all its partitions and what was owed. Every input must be acknowledged.
    pub fn judge(mut self, terms: &Terms, workload: &Workload, owed: &Answers, disturbances: &[Span]) -> Judgement {
        let findings = Findings::default();
        let case = terms.case(workload, disturbances, &findings);
        self.answers.check_against(&case, owed);
        self.links.check(&case);
        self.stretches.check(&case);
        self.frequencies.check(&case);
        random::check_fresh(&case, self.words, terms.sample_one_in, &self.passages);
        terminals::check(&case, &mut self.passages);
        findings.absorb(self.findings);
        Judgement { findings, verdicts: self.answers.verdicts(), lookup_timeouts: self.lookup_timeouts }
    }
}
