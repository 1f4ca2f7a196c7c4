//! What a lender needs of a checkpoint: its borrower names each object, so the part itself may have been pruned.

use super::{Checkpoints, StoredPart};
use crate::Name;
use crate::error::Result;
use bytes::Bytes;
use std::ops::Range;

impl StoredPart {
    /// The name of the object that it has for a file, for [`Checkpoints::read_object`].
    pub fn object_name(&self, file: Name) -> Option<String> {
        self.object_of(file).map(str::to_owned)
    }
}

impl Checkpoints {
    /// Some bytes of an object that a part in this store names. They are not checked.
    pub async fn read_object(&self, object: &str, range: Range<u64>) -> Result<Bytes> {
        let store = self.holder_of(object);
        store.read_range(&store.file_path(object), range).await
    }
}
