//! An import that several machines share.
//!
//! Each machine writes its own tasks of one stopping point, and then leaves a receipt in the control store. A coordinator
//! stores the job's record once every receipt is there, so that one swap is still the whole change.

use super::{Draft, is_finished, read_record, sources, write_once};
use crate::job::Job;
use crate::refusal::Refusal;
use crate::retry::persist;
use crate::savepoint::ImportShare;
use anyhow::{Context, Result, ensure};
use tarn_protocol::{Record, Tick, wire};
use xxhash_rust::xxh3::xxh3_64;

/// What all machines that import the same state into the same job agree on.
struct Attempt {
    /// Begins the names of its subrecords.
    name: String,
    tick: Tick,
}

impl Attempt {
    async fn join(job: &Job, record: &Record, draft: &Draft, count: u32) -> Result<Attempt> {
        let terms = (draft.instance.id, record.version, serde_json::to_string(&draft.former.plan)?, count);
        let name = format!("imports/shares/{:016x}", xxh3_64(&wire::encode(&terms)));
        let word = write_once(&*job.control.subrecord(&format!("{name}/tick")), rand::random()).await?;
        Ok(Attempt { name, tick: draft.tick(word) })
    }

    fn receipt_name(&self, number: u32) -> String {
        format!("{}/{number}", self.name)
    }
}

/// Writes one share. Gives what to tell the operator.
pub(crate) async fn write(job: &Job, number: u32) -> Result<String> {
    let start = &job.settings.start;
    let count = start.import_shares.filter(|_| start.has_state());
    let count =
        count.context("a share needs the coordinators' settings: --import-shares, and --from or --import")?.get();
    ensure!(
        number < count,
        "there is no share {number}; with --import-shares {count}, give --share 0 to {}",
        count - 1
    );
    let record = read_record(job).await?;
    if is_finished(job, &record).await? {
        return Ok(format!("the job has started from {} before, so there is nothing to import", sources(job)));
    }
    let draft = Draft::new(job, &record).await?;
    let attempt = Attempt::join(job, &record, &draft, count).await?;
    let rows = draft.write(job, attempt.tick, ImportShare { number, count }).await?;
    let receipt = job.control.subrecord(&attempt.receipt_name(number));
    let leave = || async { receipt.swap(receipt.read().await?.version, None, wire::encode(&rows)).await };
    while !persist("reach the control store", leave).await.map_err(Refusal)? {}
    Ok(format!("share {number} is imported, with {} rows", rows[number as usize]))
}

/// Waits until every share has been written. Gives their stopping point.
pub(super) async fn await_all(job: &Job, record: &Record, draft: &Draft, count: u32) -> Result<Tick> {
    let (attempt, mut rows) = (Attempt::join(job, record, draft, count).await?, Vec::new());
    for number in 0..count {
        tracing::info!("waiting for `import-share --share {number}`, with the same code and settings as this process");
        let receipt = job.control.subrecord(&attempt.receipt_name(number));
        rows.push(loop {
            match persist("reach the control store", || receipt.read()).await.map_err(Refusal)? {
                stored if stored.version > 0 => break wire::decode(&stored.progress)?,
                _ => tokio::time::sleep(job.settings.silence).await,
            }
        });
    }
    check_none_left_out(&rows).map(|()| attempt.tick)
}

/// `rows[reader][owner]` is how many of the owner's rows were in the reader's files. A reader skips the rows of other shares,
/// so if it found any, then it must have found exactly as many as their owner did.
fn check_none_left_out(rows: &[Vec<u64>]) -> Result<()> {
    ensure!(rows.iter().all(|found| found.len() == rows.len()), "the receipt of a share is damaged; import it again");
    for (reader, found) in rows.iter().enumerate() {
        for (owner, &skipped) in found.iter().enumerate().filter(|(_, skipped)| **skipped > 0) {
            let imported = rows[owner][owner];
            ensure!(
                skipped == imported,
                "the files of share {reader} have {skipped} rows that belong to share {owner}, but share {owner} imported \
                 {imported}. Nothing has been changed. Give each share either all the files or only its own keys, and import \
                 the shares again"
            );
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_may_read_all_files_or_their_own_keys_but_no_arbitrary_part() {
        assert!(check_none_left_out(&[vec![5, 7], vec![5, 7]]).is_ok());
        assert!(check_none_left_out(&[vec![5, 0], vec![0, 7]]).is_ok());
        assert!(check_none_left_out(&[vec![5, 7], vec![0, 7]]).is_ok());
        for rows in [[vec![2, 4], vec![3, 3]], [vec![0, 7], vec![5, 0]]] {
            assert!(check_none_left_out(&rows).unwrap_err().to_string().contains("belong to share 1"));
        }
    }
}
