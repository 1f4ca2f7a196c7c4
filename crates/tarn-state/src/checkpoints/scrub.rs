//! Making sure that the objects which a part uses again still have the bytes that were written.
//!
//! To read them all for every part would be to download every checkpoint. So a primary asks the store for each one's
//! *stamp*, which changes with any write, and reads back those whose stamps have changed. Damage that no stamp shows is
//! found by reading back the others in turn, a little for each part, and all of them for a part that must last.

use super::copies::Base;
use super::layout::Part;
use super::{Checkpoints, LOOKS_MAX, PIECE_BYTES, TRANSFERS_MAX, unavailable};
use crate::error::{Error, Result};
use crate::snapshot::Snapshot;
use crate::snapshot::listing::Listed;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path as ObjectPath;
use object_store::{ObjectMeta, ObjectStoreExt};
use parking_lot::Mutex;
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

/// An object whose stamp stays the same is read back no more often than this.
const REREAD_INTERVAL: Duration = Duration::from_secs(3600);

/// What one primary knows of the objects that its parts use.
#[derive(Default)]
pub(super) struct Scrub(Mutex<HashMap<ObjectPath, Seen>>);

#[derive(Clone, Default)]
struct Seen {
    /// The stamp that it had with the right bytes. Without one, it is not used until it has been read back.
    stamp: Option<Stamp>,
    /// When this primary wrote it, if it did.
    written_at: Option<Instant>,
    /// When it was last read back to its end.
    sound_at: Option<Instant>,
    /// How much has been read back since, and the checksum of that. A large object takes many parts.
    read_bytes: u64,
    checksum: u32,
}

impl Seen {
    fn sound(stamp: Stamp) -> Seen {
        Seen { stamp: Some(stamp), sound_at: Some(Instant::now()), ..Seen::default() }
    }

    /// A new object joins the end of the queue. Otherwise a task that writes more than it reads back would never come
    /// round to its oldest objects again.
    fn waiting_since(&self) -> Option<Instant> {
        self.sound_at.or(self.written_at)
    }
}

#[derive(Clone, PartialEq)]
struct Stamp {
    tag: Option<String>,
    modified_at: SystemTime,
}

impl From<ObjectMeta> for Stamp {
    fn from(meta: ObjectMeta) -> Stamp {
        Stamp { tag: meta.e_tag, modified_at: meta.last_modified.into() }
    }
}

/// An object that is there, and has the right length.
struct Found<'a> {
    object: ObjectPath,
    listed: &'a Listed,
    stamp: Stamp,
    seen: Seen,
}

impl Scrub {
    pub fn forget_all_but(&self, names: HashSet<&str>) {
        self.0.lock().retain(|object, _| object.filename().is_some_and(|name| names.contains(name)));
    }
}

impl Checkpoints {
    /// Has uploads read back every object that they use again, as for a checkpoint that no other will follow.
    pub fn with_full_scrub(self) -> Checkpoints {
        Checkpoints { distrusts_before: Some(Instant::now()), ..self }
    }

    pub(super) async fn note_written(&self, scrub: &Scrub, object: &ObjectPath) -> Result<()> {
        let stamp = Some(self.store.head(object).await.map_err(unavailable)?.into());
        scrub.0.lock().insert(object.clone(), Seen { stamp, written_at: Some(Instant::now()), ..Seen::default() });
        Ok(())
    }

    /// Has each of the snapshot's files sent again whose object is lost or damaged.
    pub(super) async fn scrub_snapshot(&self, scrub: &Scrub, snapshot: &Snapshot, base: &Base) -> Result<()> {
        let stored = || snapshot.files().iter().filter_map(|file| Some((file.copies.stored()?, file)));
        let objects = stored().map(|(object, file)| (object, &file.listed)).collect();
        let bad = self.bad_objects(scrub, objects, base).await?;
        stored().filter(|(object, _)| bad.contains(object)).for_each(|(object, file)| file.copies.note_lost(object));
        Ok(())
    }

    /// Whether a chain may build on the base's `part`.
    pub(super) async fn is_sound(&self, scrub: &Scrub, part: &Part, base: &Base) -> Result<bool> {
        let objects = part.stored_files().map(|(listed, name)| (self.file_path(name), listed)).collect();
        Ok(self.bad_objects(scrub, objects, base).await?.is_empty())
    }

    async fn bad_objects(
        &self,
        scrub: &Scrub,
        objects: Vec<(ObjectPath, &Listed)>,
        base: &Base,
    ) -> Result<HashSet<ObjectPath>> {
        let mut bad = HashSet::from_iter(objects.iter().map(|(object, _)| object.clone()));
        let looks = Vec::from_iter(objects.into_iter().map(|(object, listed)| self.look(scrub, object, listed, base)));
        let found: Vec<_> = stream::iter(looks).buffer_unordered(LOOKS_MAX).try_collect().await?;
        let turns = self.share_out(found.into_iter().flatten().collect());
        let reads = Vec::from_iter(turns.into_iter().map(|(found, end)| self.read_back(scrub, found, end)));
        let sound: Vec<_> = stream::iter(reads).buffer_unordered(TRANSFERS_MAX).try_collect().await?;
        sound.iter().flatten().for_each(|object| _ = bad.remove(object));
        Ok(bad)
    }

    async fn look<'a>(
        &self,
        scrub: &Scrub,
        object: ObjectPath,
        listed: &'a Listed,
        base: &Base,
    ) -> Result<Option<Found<'a>>> {
        let stamp: Stamp = match self.find(&object, listed.size_bytes).await {
            Err(Error::Checkpoint { .. }) => return Ok(None),
            meta => meta?.into(),
        };
        let known = scrub.0.lock().get(&object).cloned();
        // An earlier primary looked at it as it made the base's part.
        let is_vouched_for = base.written_at.is_some_and(|at| stamp.modified_at <= at);
        let seen = known.unwrap_or_else(|| Seen { stamp: is_vouched_for.then(|| stamp.clone()), ..Seen::default() });
        let is_trusted = seen.stamp.as_ref() == Some(&stamp) && seen.sound_at >= self.distrusts_before;
        Ok(Some(Found { object, listed, stamp, seen: if is_trusted { seen } else { Seen::default() } }))
    }

    /// Says how far each is read back now. Those that have waited longest share what nobody would notice.
    fn share_out<'a>(&self, mut found: Vec<Found<'a>>) -> Vec<(Found<'a>, u64)> {
        found.sort_by(|a, b| (a.seen.waiting_since(), &a.object).cmp(&(b.seen.waiting_since(), &b.object)));
        let mut spare_bytes = self.slight_bytes;
        let turn = |found: Found<'a>| {
            let (seen, size_bytes) = (&found.seen, found.listed.size_bytes);
            let end = if seen.stamp.is_none() {
                size_bytes
            } else if seen.sound_at.is_some_and(|at| at.elapsed() < REREAD_INTERVAL) {
                seen.read_bytes
            } else {
                let share_bytes = spare_bytes.min(size_bytes - seen.read_bytes);
                spare_bytes -= share_bytes;
                seen.read_bytes + share_bytes
            };
            (found, end)
        };
        found.into_iter().map(turn).collect()
    }

    /// Reads on up to `end`. Gives the object back, unless it is found to be bad.
    async fn read_back(&self, scrub: &Scrub, found: Found<'_>, end: u64) -> Result<Option<ObjectPath>> {
        let Found { object, listed, stamp, seen } = found;
        let (seen, is_sound) = match self.checksum_on(&object, seen.read_bytes..end, seen.checksum).await {
            Ok(checksum) if end < listed.size_bytes => (Seen { read_bytes: end, checksum, ..seen }, true),
            Ok(checksum) if checksum == listed.checksum => (Seen::sound(stamp), true),
            Ok(_) | Err(Error::Checkpoint { .. }) => (Seen::default(), false),
            // A refusal says nothing of the bytes, and to send them again would add to a busy store's load. But a store
            // that checks its objects may refuse a damaged one for good.
            Err(Error::Unavailable(why)) => {
                let remedy = "if the store refuses no other, delete it and it is uploaded again";
                return Err(Error::Unavailable(format!("cannot read back {}{object} ({remedy}): {why}", self.origin)));
            }
            Err(error) => return Err(error),
        };
        if !is_sound {
            tracing::warn!("{}{object} cannot be read back as it was written, and is replaced", self.origin);
        }
        scrub.0.lock().insert(object.clone(), seen);
        Ok(is_sound.then_some(object))
    }

    /// Carries `checksum` on past a stretch of an object.
    async fn checksum_on(&self, object: &ObjectPath, stretch: Range<u64>, mut checksum: u32) -> Result<u32> {
        for start in stretch.clone().step_by(PIECE_BYTES as usize) {
            let end = stretch.end.min(start + PIECE_BYTES);
            let _room = self.upload_memory.acquire_many((end - start) as u32).await;
            let piece =
                self.store.get_range(object, start..end).await.map_err(|error| self.unreadable(object, error))?;
            checksum = crc32c::crc32c_append(checksum, &piece);
        }
        Ok(checksum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn new_objects_do_not_keep_an_old_one_from_its_next_reading() {
        let (folder, scrub, time) = (tempfile::tempdir().unwrap(), Scrub::default(), Duration::from_secs(1));
        let store =
            Checkpoints::new(folder.path().to_str().unwrap(), "job", 1).unwrap().with_slack(Default::default(), time);
        let [new, old] = ["new", "old"].map(|name| store.file_path(name));
        for object in [&old, &new] {
            store.write_empty(object.clone()).await.unwrap();
            store.note_written(&scrub, object).await.unwrap();
        }
        scrub.0.lock().get_mut(&old).unwrap().sound_at = Some(Instant::now() - 2 * REREAD_INTERVAL);

        let listed = &Listed { name: String::new(), size_bytes: store.slight_bytes, checksum: 0 };
        let found = |(object, seen): (_, Seen)| Found { object, listed, stamp: seen.stamp.clone().unwrap(), seen };
        let turns = store.share_out(scrub.0.into_inner().into_iter().map(found).collect());
        let read = turns.into_iter().filter(|(_, end)| *end > 0).map(|(found, _)| found.object);
        assert_eq!(Vec::from_iter(read), [old]);
    }
}
