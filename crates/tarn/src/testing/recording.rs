//! Replaying a test run in another process, which shares no global variable, hash seed or start time with this one.

use super::TestRun;
use crate::Error;

impl TestRun {
    /// From now on, keeps the steps that a [`cut`](Self::cut) would drop, for [`recording`](Self::recording).
    pub fn start_recording(&mut self) {
        self.tasks.iter_mut().for_each(|task| task.start_recording());
    }

    /// Each task's cuts and steps, with all that they gave.
    pub fn recording(&self) -> Result<Vec<u8>, Error> {
        Ok(postcard::to_stdvec(&Vec::from_iter(self.tasks.iter().map(|task| task.recording())))?)
    }

    /// Replays a [`recording`](Self::recording) of a run that was started as this one was. It is an error, naming the
    /// stage, if anything differs. No service is called.
    ///
    /// The steps after each cut are replayed from that cut, the last cut first. So a stage that remembers anything
    /// outside its state finds other things there than it did the first time.
    pub fn check_recording(&mut self, recording: &[u8]) -> Result<(), Error> {
        let recordings: Vec<_> = postcard::from_bytes(recording)?;
        if recordings.len() != self.tasks.len() {
            return Err("the recording is of a job with other tasks; make the same job in both processes".into());
        }
        self.tasks.iter_mut().zip(recordings).try_for_each(|(task, recording)| task.check_recording(recording))
    }
}
