//! What a step is told of event time. Most steps are told nothing new, and log nothing.

use tarn_runtime::decisions::Timing;

/// The watermarks of a task's last step. No cut holds them, and every replay starts at a cut, so the first step after each logs them again.
#[derive(Default)]
pub(super) struct LastWatermark(Option<Timing>);

impl LastWatermark {
    pub fn must_log(&self, timing: &Timing) -> bool {
        self.0.is_none() || *timing != self.unchanged()
    }

    /// The timing for a step that has logged this.
    pub fn for_step(&mut self, logged: Option<Timing>) -> Timing {
        let timing = logged.unwrap_or_else(|| self.unchanged());
        let (watermark, release_marks) = (timing.watermark, timing.release_marks.clone());
        self.0 = Some(Timing { watermark, release_marks, ..Timing::default() });
        timing
    }

    pub fn note_cut(&mut self) {
        self.0 = None;
    }

    fn unchanged(&self) -> Timing {
        self.0.clone().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tarn_protocol::Watermark;

    #[test]
    fn a_replay_from_any_cut_is_told_what_the_live_steps_were_though_few_of_them_logged_it() {
        let (times_us, cuts) = ([5, 5, 5, 5, 8, 8, 8], [0, 2, 6]);
        let (mut live, mut log) = (LastWatermark::default(), Vec::new());
        for (offset, time_us) in times_us.into_iter().enumerate() {
            cuts.contains(&offset).then(|| live.note_cut());
            let timing = Timing { watermark: Watermark::at(time_us), ..Timing::default() };
            log.push(live.must_log(&timing).then_some(timing));
            live.for_step(log[offset].clone());
        }
        assert_eq!(log.iter().flatten().count(), 4);
        for cut in cuts {
            let mut replay = LastWatermark::default();
            let told = log[cut..].iter().map(|logged| replay.for_step(logged.clone()).watermark.time_us);
            assert_eq!(Vec::from_iter(told), times_us[cut..]);
        }
    }
}
