//! The keys that a copy has changed since the last complete checkpoint, kept as a real state keeps them: from the cuts at
//! which it was snapshotted, whether or not they completed, and with no word of whose history they were.

use crate::job;
use bytes::Bytes;
use std::collections::BTreeSet;
use tarn_protocol::Tick;

/// Each cut, with the keys that changed from there to the next.
#[derive(Clone, Debug, Default)]
pub(crate) struct KeyLog(Vec<(Tick, BTreeSet<u32>)>);

impl KeyLog {
    pub fn at(cut: Tick) -> KeyLog {
        KeyLog(vec![(cut, BTreeSet::new())])
    }

    pub fn note_cut(&mut self, cut: Tick) {
        self.0.push((cut, BTreeSet::new()));
    }

    pub fn extend(&mut self, keys: impl IntoIterator<Item = u32>) {
        if let Some((_, open)) = self.0.last_mut() {
            open.extend(keys);
        }
    }

    pub fn trim_before(&mut self, checkpoint: Tick) {
        let needless = self.0.iter().take_while(|(from, _)| *from <= checkpoint).count().saturating_sub(1);
        self.0.drain(..needless);
    }

    pub fn since(&self, cut: Tick) -> Option<Bytes> {
        let first = self.0.iter().rposition(|(from, _)| *from <= cut)?;
        Some(job::encode(&BTreeSet::from_iter(self.0[first..].iter().flat_map(|(_, keys)| keys))))
    }
}
