//! The simulated job's event time, built so that a watermark which overtakes a frame shows at once.
//!
//! Each frame ends with the earliest time that it may have: its sender's watermark before the step that made it. A
//! source's watermark rises by a random amount in a step with no frames, so it differs if that step is lost.

use crate::job::{decode, encode};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tarn_protocol::worker::{Offer, StepResult};
use tarn_protocol::{Reliance, TaskId};

const RISE_MAX_US: u64 = 1000;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct EventTime {
    pub watermark_us: u64,
    /// Whether it is a source that has sent records since its watermark last rose.
    may_rise: bool,
}

impl EventTime {
    /// Picks up from a cut's meta, and gives the rest of that.
    pub fn start(meta: &[u8]) -> (EventTime, &[u8]) {
        postcard::take_from_bytes(meta).unwrap_or_default()
    }

    pub fn add_to_meta(&self, meta: &[u8]) -> Bytes {
        [&encode(self), meta].concat().into()
    }

    /// Puts the step's watermark in front of the job's own decisions, of which there may be none.
    pub fn choose(&self, own: Option<Bytes>, offer: Offer, draw: u64) -> Option<Bytes> {
        let rise_us = if self.may_rise && own.is_none() { 1 + draw % RISE_MAX_US } else { 0 };
        let watermark_us = offer.watermark.map_or(0, |heard| heard.time_us).max(self.watermark_us + rise_us);
        let has_risen = watermark_us > self.watermark_us;
        let relied = Reliance { time_us: watermark_us, as_of: offer.as_of.filter(|_| has_risen) };
        (own.is_some() || has_risen).then(|| encode(&(relied, own)))
    }

    /// Has `run` take the job's own part of a step, if it has one. Fails if one of `frames` has been overtaken.
    pub fn run(
        &mut self,
        decisions: &[u8],
        frames: &[(TaskId, Bytes)],
        is_source: bool,
        run: impl FnOnce(&[u8]) -> StepResult,
    ) -> Result<StepResult, String> {
        for (producer, frame) in frames {
            let time_us = u64::from_le_bytes(*frame.last_chunk().expect("a frame ends with its time"));
            if time_us < self.watermark_us {
                return Err(format!("watermark {} overtook task {producer}'s frame of {time_us}", self.watermark_us));
            }
        }
        let (Reliance { time_us: watermark_us, .. }, own): (_, Option<Bytes>) = decode(decisions);
        let mut made = own.as_deref().map(run).unwrap_or_default();
        for (_, frame) in &mut made.frames {
            *frame = [frame, &self.watermark_us.to_le_bytes()[..]].concat().into();
        }
        *self = EventTime { watermark_us, may_rise: is_source && own.is_some() };
        Ok(made)
    }
}
