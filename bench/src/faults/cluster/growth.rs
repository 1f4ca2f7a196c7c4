//! Whether anything that a job holds keeps growing.

use super::Site;
use crate::rig::{open_files, resident_bytes, threads};
use crate::run::{Run, Sink};
use anyhow::{Result, ensure};
use std::collections::BTreeMap;
use std::time::Duration;

/// A measure may end this much higher than it was, in percent, plus its own slack for noise.
const RISE_PERCENT_MAX: u64 = 25;
/// Compaction spares the last ten minutes of bookmarks, which by now are well under half of them.
const COMPACTED_AFTER: Duration = Duration::from_secs(1500);

/// Samples of every measure, by its name and its slack.
#[derive(Default)]
pub struct Growth(BTreeMap<(String, u64), Vec<u64>>);

impl Growth {
    /// Call it when the job is at rest. Only the `elders` have lived long enough for a leak to show.
    pub fn sample(&mut self, run: &Run, site: &Site<'_>, elders: &[(&str, u32)]) -> Result<()> {
        let mut note = |name: String, slack, value| self.0.entry((name, slack)).or_default().push(value);
        for &(name, pid) in elders {
            ensure!(site.cluster.machine(name)?.pid() == Some(pid), "{name} has died, though nothing killed it");
            note(format!("MiB resident in {name}"), 8, resident_bytes(pid) >> 20);
            note(format!("files open in {name}"), 4, open_files(pid));
            note(format!("threads in {name}"), 4, threads(pid));
        }
        let disks = || site.cluster.machines().into_iter().map(|machine| &machine.disk);
        note("MiB on all disks".into(), 16, disks().map(|disk| disk.used_bytes()).sum::<u64>() >> 20);
        note("files on all disks".into(), 16, disks().map(|disk| disk.files().len() as u64).sum());
        let objects = site.stores.bucket.list()?;
        note("objects in S3".into(), 16, objects.len() as u64);
        note("MiB in S3".into(), 16, objects.iter().map(|(_, size)| size).sum::<u64>() >> 20);
        for topic in ["ledger", "positions"] {
            let offsets = run.kafka()?.offsets(&format!("-{topic}"))?;
            let count = offsets.iter().map(|range| range.end - range.start).sum::<i64>();
            note(format!("records in the {topic} topic"), 10_000, count as u64);
        }
        Ok(())
    }

    /// Compares the median of the second quarter, by when the state is at its full size, with that of the last.
    pub fn judge(self, run: &mut Run) -> Result<()> {
        let mut grown = Vec::new();
        for ((name, slack), samples) in self.0 {
            let quarter = samples.len() / 4;
            ensure!(quarter > 0, "there are too few samples to tell growth by");
            let (early, late) = (median(&samples[quarter..2 * quarter]), median(&samples[samples.len() - quarter..]));
            run.note(format!("{name}: {early}, then {late}"));
            grown.extend((late > early + early * RISE_PERCENT_MAX / 100 + slack).then_some(name));
        }
        ensure!(grown.is_empty(), "these kept growing: {}", grown.join("; "));
        Ok(())
    }
}

/// An idempotent sink writes bookmarks in place of positions. They come too slowly for [`Growth`] to tell whether they
/// are ever removed.
pub fn judge_bookmarks(run: &mut Run, elapsed: Duration) -> Result<()> {
    if run.options.sink != Some(Sink::Idempotent) {
        return Ok(());
    }
    let kafka = run.kafka()?;
    let positions = kafka.offsets("-positions")?;
    ensure!(positions.iter().all(|range| range.end == 0), "an idempotent sink wrote positions: {positions:?}");
    let written: u64 = kafka.offsets("-bookmarks")?.iter().map(|range| range.end as u64).sum();
    let held = kafka.held_count("-bookmarks")?;
    run.note(format!("bookmarks: {held} are left of {written}"));
    ensure!(held > 0, "there are no bookmarks");
    ensure!(elapsed < COMPACTED_AFTER || held <= written / 2, "{held} of {written} bookmarks were never compacted");
    Ok(())
}

fn median(samples: &[u64]) -> u64 {
    *samples.to_vec().select_nth_unstable(samples.len() / 2).1
}
