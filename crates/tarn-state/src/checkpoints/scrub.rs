//! Making sure that the objects which a part uses again still have the bytes that were written.
//!
//! To read them all for every part would be to download every checkpoint. So a primary lists its objects, which gives each
//! one's *tag*. A tag changes with any write, and the objects whose tags have changed are read back. Damage that no tag shows
//! is found by reading back the others in turn, a little for each part, or all at once if an operator asks.

use super::base::Base;
use super::layout::Listed;
use super::{Checkpoints, PIECE_BYTES, TRANSFERS_MAX};
use crate::error::{Error, Result};
use crate::{Chore, Name};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use object_store::path::Path as ObjectPath;
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};
use tarn_threads::Mutex;

/// An object whose tag stays the same is read back no more often than this.
const REREAD_INTERVAL: Duration = Duration::from_secs(3600);
/// How much of its objects a task reads back, on average.
const BYTES_PER_SECOND: f64 = 1e6;

/// What one primary knows of the files and the objects that its parts use.
#[derive(Default)]
pub struct Scrub {
    objects: Mutex<HashMap<String, Seen>>,
    /// The files of the last snapshot that it has [proved](super::proving).
    pub(super) proved: Mutex<HashSet<Name>>,
}

#[derive(Clone, Default)]
struct Seen {
    /// The tag that it had with the right bytes. Without one, it is not used until it has been read back.
    tag: Option<String>,
    /// When this primary wrote it, if it did.
    written_at: Option<Instant>,
    /// When it was last read back to its end.
    sound_at: Option<Instant>,
    /// How much has been read back since, and the checksum of that. A large object takes many parts.
    read_bytes: u64,
    checksum: u32,
}

impl Seen {
    fn sound(tag: String) -> Seen {
        Seen { tag: Some(tag), sound_at: Some(Instant::now()), ..Seen::default() }
    }

    /// A new object joins the end of the queue. Otherwise a task that writes more than it reads back would never come
    /// round to its oldest objects again.
    fn waiting_since(&self) -> Option<Instant> {
        self.sound_at.or(self.written_at)
    }
}

/// Azure quotes a tag in a header, and not in a listing.
fn plain_tag(tag: Option<String>) -> String {
    tag.unwrap_or_default().replace('"', "")
}

/// Whether an object has not been written to since `time`. A header gives whole seconds, and a listing may give more.
fn is_unchanged_since(object: &ObjectMeta, time: SystemTime) -> bool {
    let is_rounded = time.duration_since(SystemTime::UNIX_EPOCH).is_ok_and(|since| since.subsec_nanos() == 0);
    SystemTime::from(object.last_modified) <= time + Duration::from_millis(if is_rounded { 999 } else { 0 })
}

/// An object that is there, and has the right length.
struct Found<'a> {
    object: &'a str,
    listed: &'a Listed,
    tag: String,
    seen: Seen,
}

impl Scrub {
    pub(super) fn note_written(&self, object: &str, tag: Option<String>) {
        let seen = Seen { tag: Some(plain_tag(tag)), written_at: Some(Instant::now()), ..Seen::default() };
        self.objects.lock().insert(object.to_owned(), seen);
    }
}

impl Checkpoints {
    /// Has an upload read back what nobody would notice in the `interval` between checkpoints.
    pub fn with_scrub_over(self, interval: Duration) -> Checkpoints {
        Checkpoints { scrub_bytes: (BYTES_PER_SECOND * interval.as_secs_f64()) as u64, ..self }
    }

    /// Has uploads read back every object that they write or use again, as for a checkpoint that no other will follow.
    pub fn with_full_scrub(self) -> Checkpoints {
        Checkpoints { distrusts_before: Some(Instant::now()), ..self }
    }

    /// Those of a part's `objects` that are there and need not be sent again.
    pub(super) async fn sound_objects<'a>(
        &self,
        scrub: &Scrub,
        objects: &'a [(Listed, String)],
        base: &Base,
    ) -> Result<HashSet<&'a str>> {
        let used = HashSet::<_>::from_iter(objects.iter().map(|(_, object)| object));
        scrub.objects.lock().retain(|object, _| used.contains(object));
        let found = objects.iter().filter_map(|(listed, object)| self.look(scrub, object, listed, base));
        let turns = self.share_out(found.collect());
        let reads = Vec::from_iter(
            turns
                .into_iter()
                .map(|(found, end)| async move { self.holder_of(found.object).read_back(scrub, found, end).await }),
        );
        let sound: Vec<_> = stream::iter(reads).buffer_unordered(TRANSFERS_MAX).try_collect().await?;
        Ok(sound.into_iter().flatten().collect())
    }

    /// Under a full scrub, reads back an object that has just been written. If it is bad, the next try sends it again.
    pub(super) async fn check_written(&self, scrub: &Scrub, object: &str, listed: &Listed) -> Result<()> {
        if self.distrusts_before.is_none() {
            return Ok(());
        }
        let tag = scrub.objects.lock().get(object).and_then(|seen| seen.tag.clone()).unwrap_or_default();
        let found = Found { object, listed, tag, seen: Seen::default() };
        let spoilt = || format!("{}{} did not keep what was just written to it", self.origin, self.file_path(object));
        self.read_back(scrub, found, listed.size_bytes).await?.map(drop).ok_or_else(|| Error::Unavailable(spoilt()))
    }

    fn look<'a>(&self, scrub: &Scrub, object: &'a str, listed: &'a Listed, base: &Base) -> Option<Found<'a>> {
        let stored = base.listing.get(object).filter(|stored| stored.size == listed.size_bytes)?;
        let (tag, known) = (plain_tag(stored.e_tag.clone()), scrub.objects.lock().get(object).cloned());
        // An earlier primary looked at it as it made the base's part.
        let is_vouched_for = base.written_at.is_some_and(|at| is_unchanged_since(stored, at));
        let seen = known.unwrap_or_else(|| Seen { tag: is_vouched_for.then(|| tag.clone()), ..Seen::default() });
        let is_trusted = seen.tag.as_ref() == Some(&tag) && seen.sound_at >= self.distrusts_before;
        Some(Found { object, listed, tag, seen: if is_trusted { seen } else { Seen::default() } })
    }

    /// Says how far each is read back now. Those that have waited longest share what nobody would notice.
    fn share_out<'a>(&self, mut found: Vec<Found<'a>>) -> Vec<(Found<'a>, u64)> {
        found.sort_by(|a, b| (a.seen.waiting_since(), &a.object).cmp(&(b.seen.waiting_since(), &b.object)));
        let mut spare_bytes = self.scrub_bytes;
        let turn = |found: Found<'a>| {
            let (seen, size_bytes) = (&found.seen, found.listed.size_bytes);
            let end = if seen.tag.is_none() {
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
    async fn read_back<'a>(&self, scrub: &Scrub, found: Found<'a>, end: u64) -> Result<Option<&'a str>> {
        let Found { object: name, listed, tag, seen } = found;
        let object = self.file_path(name);
        let (seen, is_sound) = match self.checksum_on(&object, seen.read_bytes..end, seen.checksum).await {
            Ok(checksum) if end < listed.size_bytes => (Seen { read_bytes: end, checksum, ..seen }, true),
            Ok(checksum) if checksum == listed.checksum => (Seen::sound(tag), true),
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
        scrub.objects.lock().insert(name.to_owned(), seen);
        Ok(is_sound.then_some(name))
    }

    /// Carries `checksum` on past a stretch of an object.
    async fn checksum_on(&self, object: &ObjectPath, stretch: Range<u64>, mut checksum: u32) -> Result<u32> {
        for start in stretch.clone().step_by(PIECE_BYTES as usize) {
            let end = stretch.end.min(start + PIECE_BYTES);
            self.slack.admit_bytes(Chore::Checkpoint, end - start).await;
            let _room = self.upload_memory.acquire_many((end - start) as u32).await;
            let piece = self.read_range(object, start..end).await?;
            checksum = crc32c::crc32c_append(checksum, &piece);
        }
        Ok(checksum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_objects_do_not_keep_an_old_one_from_its_next_reading() {
        let store = Checkpoints::new("/unused", "job", 1).unwrap().with_scrub_over(Duration::from_secs(1));
        let scrub = Scrub::default();
        ["old", "new"].into_iter().for_each(|object| scrub.note_written(object, None));
        scrub.objects.lock().get_mut("old").unwrap().sound_at = Some(Instant::now() - 2 * REREAD_INTERVAL);

        let listed = &Listed { name: String::new(), size_bytes: store.scrub_bytes, checksum: 0 };
        let found = |object| Found { object, listed, tag: String::new(), seen: scrub.objects.lock()[object].clone() };
        let turns = store.share_out(["new", "old"].map(found).into());
        let read = turns.into_iter().filter(|(_, end)| *end > 0).map(|(found, _)| found.object);
        assert_eq!(Vec::from_iter(read), ["old"]);
    }
}
