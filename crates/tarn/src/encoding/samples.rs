//! Values that a job gives, of types that accept none of the [sampler](super::sampler)'s own.

use super::{Data, encode_checked, options};
use crate::step::fault::Result;
use serde::de::value::Error;
use serde::de::{DeserializeSeed, Error as _};
use std::any::type_name;
use std::collections::BTreeMap;

/// The encoding of one value for each type, by its name: serde gives no more of the type that it wants.
#[derive(Clone, Default)]
pub(crate) struct Samples(BTreeMap<&'static str, &'static [u8]>);

impl Samples {
    pub fn add<T: Data>(&mut self, value: &T) -> Result<()> {
        let mut bytes = Vec::new();
        encode_checked(value, &mut bytes)?;
        // A type may borrow from its input, for a lifetime that the walk does not choose. A job gives only a few.
        self.0.insert(type_name::<T>(), bytes.leak());
        Ok(())
    }

    /// Has `seed` read the sample of its type, or gives it back if there is none.
    pub(super) fn offer<'de, S: DeserializeSeed<'de>>(&self, seed: S) -> Result<Result<S::Value, Error>, S> {
        let Some(bytes) = self.0.get(type_name::<S::Value>()) else { return Err(seed) };
        Ok(seed.deserialize(&mut bincode::Deserializer::from_slice(bytes, options())).map_err(Error::custom))
    }
}
