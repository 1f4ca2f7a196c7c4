//! The files of the models that had been set. A savepoint has copies, so that it needs nothing of the job's store.

use crate::place::Place;
use crate::store::Store;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use std::collections::BTreeSet;
use tarn_plan::models::Digest;
use tarn_plan::savepoint::Origin;

/// Each with its name in the savepoint. Readers of Parquet pass over a folder that begins so.
fn files(origin: &Origin) -> impl Iterator<Item = (Digest, String)> {
    BTreeSet::from_iter(origin.models.iter().map(|it| it.sha256)).into_iter().map(|it| (it, format!("_models/{it}")))
}

fn checked(digest: Digest, file: Bytes) -> Result<Bytes> {
    ensure!(Digest::of(&file[..])? == digest, "the file of a model's version {} is damaged", digest.version());
    Ok(file)
}

pub fn export(origin: &Origin, store: &Store, mut add: impl FnMut(String, Bytes) -> Result<()>) -> Result<()> {
    files(origin).try_for_each(|(digest, name)| add(name, checked(digest, store.read_model(digest)?)?))
}

pub fn import(origin: &Origin, place: &Place, store: &Store) -> Result<()> {
    files(origin).try_for_each(|(digest, name)| {
        let file = place.read(&name)?.with_context(|| format!("the savepoint lacks {}", place.address(&name)))?;
        store.write_model(digest, checked(digest, file)?)
    })
}
