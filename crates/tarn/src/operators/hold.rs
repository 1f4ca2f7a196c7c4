//! Keeps the watermark from overtaking the records that wait in a lookup.
//!
//! Every waiting record is behind a call that was made no later than it came. So a watermark may pass once all the
//! calls that were made before it are answered.

use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use tarn_protocol::Watermark;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Hold {
    passed: Watermark,
    /// Each watermark that waits, after the number of the first call that it need not wait for.
    waiting: VecDeque<(u64, Watermark)>,
}

impl Hold {
    /// The watermark after the stage, given the one before it at the end of a step.
    pub fn pass(&mut self, watermark: Watermark, oldest_unanswered: Option<u64>, next_call: u64) -> Watermark {
        // While records wait here, the stream is not idle.
        let awake = Watermark { is_idle: false, backlog: Default::default(), ..watermark };
        let Some(oldest_unanswered) = oldest_unanswered else {
            *self = Hold { passed: awake, waiting: VecDeque::new() };
            return watermark;
        };
        if self.waiting.back().map_or(self.passed, |(_, last)| *last) != awake {
            self.waiting.pop_back_if(|(call, _)| *call == next_call);
            self.waiting.push_back((next_call, awake));
        }
        while let Some((_, passed)) = self.waiting.pop_front_if(|(call, _)| *call <= oldest_unanswered) {
            self.passed = passed;
        }
        self.passed
    }
}
