//! Editing a stage that keeps the job's keys as entries in the maps of a few keys of its own, as a Debezium source does.
//!
//! In a [`Change`](tarn_plan::edit::Change), such a key is an *address*: the key that owns the maps, and then the entry's id.

use super::Editing;
use crate::collections::chain::{Chain, chain_name};
use crate::encoding::{put_field, take_field};
use crate::step::fault::Result;
use std::collections::BTreeSet;

/// Where a stage keeps the keys that an operator gives.
pub(crate) struct Entries {
    /// Those of the maps.
    pub labels: BTreeSet<String>,
    /// The address of an encoded key, if the stage could have it.
    pub locate: Locate,
}

type Locate = Box<dyn Fn(&[u8]) -> Result<Option<Vec<u8>>> + Send + Sync>;

pub(crate) fn address(owner: &[u8], id: &[u8]) -> Vec<u8> {
    let mut address = Vec::new();
    put_field(owner, &mut address);
    address.extend_from_slice(id);
    address
}

pub(super) fn split(mut address: &[u8]) -> (&[u8], &[u8]) {
    (take_field(&mut address).expect("the leader has made the address"), address)
}

impl Editing<'_> {
    /// Notes each address that has an entry in one of these maps, and has `visit` deal with that.
    pub(super) fn visit_entries(
        &mut self,
        labels: &BTreeSet<String>,
        visit: fn(&mut Chain<'_>, &[u8]) -> Result<()>,
    ) -> Result<()> {
        for address in self.keys {
            let (owner, id) = split(address);
            for label in labels {
                self.count_row()?;
                let name = chain_name(self.slot(), owner, &[label.as_bytes()]);
                let mut chain = Chain::open(self.rows(), name)?;
                if chain.get(id)?.is_some() {
                    visit(&mut chain, id)?;
                    self.found.insert(address.clone());
                }
            }
        }
        Ok(())
    }
}
