//! The files of a standby's [reserve](crate::State::reserve). They lie on the store's files of that moment, and are no part of the store.

use super::Shared;
use crate::backlog::Piece;
use crate::error::Result;
use crate::snapshot::{Promise, Snapshot};
use std::sync::Arc;

/// What is done for a reserve, in this order.
pub(crate) enum Step {
    /// Note the store's files. With these pieces of the backlog, each with its number, they lack only the dirty rows.
    Begin(Vec<(u64, Arc<Piece>)>),
    /// Some of those rows' records.
    Write(Vec<u8>),
    /// Those were all.
    End(Promise),
    /// In place of that, if nobody needs it.
    Drop,
}

pub(super) struct Reserve {
    files: tarn_segments::Store,
    /// Most reserves are dropped before they write anything, so these wait until then.
    pieces: Vec<Arc<Piece>>,
}

impl Reserve {
    fn append(&mut self, batch: &[u8]) -> Result<()> {
        self.pieces.drain(..).try_for_each(|piece| self.files.append(&piece.records))?;
        Ok(self.files.append(batch)?)
    }
}

impl Shared {
    pub(super) fn take_step(&self, reserve: &mut Option<Reserve>, step: Step) -> Result<()> {
        const BEGUN: &str = "a reserve has begun";
        match step {
            Step::Begin(pieces) => {
                let (view, stored) = (self.segments.view(), self.written().pieces);
                let files = tarn_segments::Store::new(view.folder());
                files.switch(view.unloaded())?;
                let pieces = pieces.into_iter().filter(|(number, _)| *number >= stored).map(|(_, piece)| piece);
                *reserve = Some(Reserve { files, pieces: pieces.collect() });
            }
            Step::Write(batch) => reserve.as_mut().expect(BEGUN).append(&batch)?,
            Step::End(promise) => drop(promise.send(Ok(Snapshot::new(&reserve.take().expect(BEGUN).files.view())))),
            Step::Drop => {
                *reserve = None;
                self.segments.view().folder().remove_released()?;
            }
        }
        Ok(())
    }
}
