//! The right to write one savepoint in a place.
//!
//! Any look at the place may be out of date by the next write, and all savepoints name their files alike. So the place is taken
//! by creating a marker, no file is ever replaced, and only the marker's owner removes any.

use crate::manifest::{NAME, UNFINISHED};
use crate::place::Place;
use anyhow::{Result, bail, ensure};
use std::hash::{BuildHasher, RandomState};

pub(super) struct Reservation {
    place: Place,
    /// What its marker holds, and no other.
    marker: String,
}

impl Reservation {
    /// Refuses a place that has any file. Nothing is written yet.
    pub fn new(place: Place) -> Result<Reservation> {
        let marker =
            format!("Savepoint {:016x} is being written, or was cut short.\n", RandomState::new().hash_one(()));
        let reservation = Reservation { place, marker };
        reservation.refuse_files_but(None).map(|()| reservation)
    }

    fn refuse_files_but(&self, own: Option<&str>) -> Result<()> {
        let Some(name) = self.place.list(2)?.into_iter().find(|name| Some(name.as_str()) != own) else { return Ok(()) };
        bail!(
            "{} exists already, and Tarn replaces no savepoint; give a new folder, or delete this one",
            self.place.address(&name)
        )
    }

    /// Takes the place, if it is still empty.
    pub fn take(&self) -> Result<()> {
        self.refuse_files_but(None)?;
        if let Err(error) = self.place.create(UNFINISHED, self.marker.clone().into()) {
            return self.refuse_files_but(None).and(Err(error));
        }
        // Another savepoint may have been finished since the look.
        self.refuse_files_but(Some(UNFINISHED)).inspect_err(|_| drop(self.place.remove(UNFINISHED)))
    }

    /// Someone who takes a paused command for dead may empty the place, and use it again.
    fn require_held(&self) -> Result<()> {
        let is_held = self.place.read(UNFINISHED)?.is_some_and(|found| found == self.marker);
        ensure!(is_held, "{} was emptied while the savepoint was being written; take it again", self.place.url);
        Ok(())
    }

    pub fn add(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        self.place.create(name, bytes)
    }

    /// Removes the files that it has added, and leaves the place to others.
    pub fn abandon<'a>(&self, mut names: impl Iterator<Item = &'a str>) -> Result<()> {
        self.require_held()?;
        names.try_for_each(|name| self.place.remove(name))?;
        self.place.remove(UNFINISHED)
    }

    pub fn finish(&self, manifest: Vec<u8>) -> Result<()> {
        self.require_held()?;
        self.place.create(NAME, manifest)?;
        self.place.remove(UNFINISHED)
    }
}
