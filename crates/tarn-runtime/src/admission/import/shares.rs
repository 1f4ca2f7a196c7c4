//! An import that several machines share.
//!
//! Each machine writes its own tasks of one stopping point, and then leaves a receipt in the control store. A coordinator
//! stores the job's record once every receipt is there, so that one swap is still the whole change.
//!
//! A share may be run again, with other files. Its receipt is withdrawn first, so that no job starts from half of each run.
//! For the same reason a lease lets only one run at a time write it.
//!
//! A run that has stood still may go on for a moment after it has lost that lease. So each run first removes the share's parts, and
//! then replaces none. And its receipt counts only if no other run has withdrawn that meanwhile.

use super::lease::Lease;
use super::{Draft, is_finished, read_record, sources, write_once};
use crate::continuity::input_check::sort;
use crate::job::Job;
use crate::refusal::Refusal;
use anyhow::{Context, Result, bail, ensure};
use std::collections::BTreeSet;
use std::time::Duration;
use tarn_connectors::ControlStore;
use tarn_connectors::retry::persist;
use tarn_plan::savepoint::{ImportShare, Origin, Rows};
use tarn_protocol::{Record, TaskId, Tick, wire};
use xxhash_rust::xxh3::xxh3_64;

/// How long a share waits for a run of it that has died.
const LEASE_TERM: Duration = Duration::from_secs(10);

/// What all machines that import the same state into the same job agree on.
struct Attempt {
    /// Of its records in the control store.
    name: String,
    tick: Tick,
    /// By share.
    receipts: Vec<Receipt>,
}

/// The rows that one share's files had for each share. It is empty unless that share's last run has ended well.
struct Receipt(Box<dyn ControlStore>);

impl Attempt {
    async fn join(job: &Job, record: &Record, draft: &Draft, count: u32) -> Result<Attempt> {
        let savepoint = draft.origin.as_ref().map(Origin::id);
        let terms = (draft.instance.id, record.version, savepoint, serde_json::to_string(&draft.former.plan)?, count);
        let name = format!("imports/shares/{:016x}", xxh3_64(&wire::encode(&terms)));
        let word = write_once(&*job.control.subrecord(&format!("{name}/tick")), rand::random()).await?;
        let receipts = (0..count).map(|number| Receipt(job.control.subrecord(&format!("{name}/{number}"))));
        Ok(Attempt { tick: draft.tick(word), receipts: receipts.collect(), name })
    }
}

impl Receipt {
    async fn read(&self) -> Result<Vec<Rows>> {
        let stored = persist("reach the control store", || self.0.read()).await.map_err(Refusal::from)?;
        Ok(if stored.version == 0 { Vec::new() } else { wire::decode(&stored.progress)? })
    }

    async fn write(&self, rows: &[Rows]) -> Result<()> {
        let swap = || async { self.0.swap(self.0.read().await?.version, None, wire::encode(&rows)).await };
        while !persist("reach the control store", swap).await.map_err(Refusal::from)? {}
        Ok(())
    }

    /// Gives the version that it has afterwards.
    async fn withdraw(&self) -> Result<u64> {
        self.write(&[]).await?;
        Ok(persist("reach the control store", || self.0.read()).await.map_err(Refusal::from)?.version)
    }

    async fn sign(&self, withdrawn_version: u64, rows: &[Rows]) -> Result<()> {
        let swap = || self.0.swap(withdrawn_version, None, wire::encode(&rows));
        // A retry of a swap that took effect is refused.
        persist("reach the control store", swap).await.map_err(Refusal::from)?;
        ensure!(
            self.read().await? == rows,
            "this share was begun again, or refused, while it ran; run it once more, alone"
        );
        Ok(())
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
    let receipt = &attempt.receipts[number as usize];
    let lease = Lease {
        record: job.control.subrecord(&format!("{}/lease-{number}", attempt.name)),
        term: LEASE_TERM,
        subject: format!("share {number}"),
    };
    let share = ImportShare { number, count };
    let clear = async {
        let version = receipt.withdraw().await?;
        check_still_awaited(job, &record, number).await?;
        let tasks = (0..draft.former.plan.topology().task_count() as u32).map(TaskId);
        for task in tasks.filter(|task| share.owner_of(*task, &job.topology) == number) {
            draft.instance.checkpoints.of(task).remove_part(task, attempt.tick).await?;
        }
        Ok(version)
    };
    // That this hold has lasted shows that the version is its own, and that it has removed no part of a later run.
    let withdrawn_version = lease.hold(clear).await?;
    let work = async {
        let rows = draft.write(job, attempt.tick, share).await?;
        check_still_awaited(job, &record, number).await?;
        receipt.sign(withdrawn_version, &rows).await?;
        let own: u64 = rows.chunks(count as usize).map(|part| part[number as usize].count).sum();
        Ok(format!("share {number} is imported, with {own} rows"))
    };
    lease.hold(work).await
}

async fn check_still_awaited(job: &Job, record: &Record, number: u32) -> Result<()> {
    ensure!(
        read_record(job).await?.version == record.version,
        "the job has run while share {number} was being imported, so it may not have the rows of this run. If another run \
         of this share had the same files, nothing is wrong. Otherwise end the job, and import every share again"
    );
    Ok(())
}

/// Waits until every share has been written. Gives their stopping point, and the rows in it.
pub(super) async fn await_all(job: &Job, record: &Record, draft: &Draft, count: u32) -> Result<(Tick, Rows)> {
    let attempt = Attempt::join(job, record, draft, count).await?;
    let rows = accept(&attempt.receipts, job.settings.silence).await?;
    // A receipt does not say which store its share was written to.
    let tasks = draft.former.plan.topology().task_count() as u32;
    let look = || async { draft.instance.checkpoints.flaws(attempt.tick, tasks).await.map_err(|it| sort(it.into())) };
    let flaws = persist("look for the imported state", look).await.map_err(Refusal::from)?;
    let Some(flaw) = flaws.first() else { return Ok((attempt.tick, rows)) };
    let owner_of = |task| ImportShare { number: 0, count }.owner_of(task, &job.topology);
    let shares = BTreeSet::from_iter(flaws.iter().map(|flaw| owner_of(flaw.task)));
    for share in &shares {
        attempt.receipts[*share as usize].withdraw().await?;
    }
    bail!(
        "the job's checkpoint store lacks state that was imported: {}. Nothing has been changed. See that --checkpoints is the \
         same store on every machine, and import these shares again: {}",
        flaw.error,
        Vec::from_iter(shares.iter().map(u32::to_string)).join(", ")
    )
}

/// Waits until all the receipts are there at once, and checks them. Gives the rows that their shares have imported.
async fn accept(receipts: &[Receipt], poll_interval: Duration) -> Result<Rows> {
    let mut rows = Vec::new();
    while let Some(receipt) = receipts.get(rows.len()) {
        let (number, found) = (rows.len(), receipt.read().await?);
        if !found.is_empty() {
            rows.push(found);
            continue;
        }
        tracing::info!("waiting for `import-share --share {number}`, with the same code and settings as this process");
        while receipt.read().await?.is_empty() {
            tokio::time::sleep(poll_interval).await;
        }
        // An earlier one may have been withdrawn meanwhile.
        rows.clear();
    }
    let outcome = check_none_left_out(&rows);
    if outcome.is_err() {
        // Otherwise the first share to be mended could take away the only proof that another lacks rows.
        for receipt in receipts {
            receipt.withdraw().await?;
        }
    }
    let imported = rows.iter().enumerate().flat_map(|(share, found)| found.iter().skip(share).step_by(rows.len()));
    outcome.map(|()| imported.copied().sum())
}

/// `rows[reader][owner]` are the owner's rows that were in the reader's files. A reader skips the rows of other shares, so if
/// it found any, then it must have found the very ones that their owner did.
///
/// The owners come round again for each `--import`, since a share may have all the savepoint and only its own keys of that.
fn check_none_left_out(rows: &[Vec<Rows>]) -> Result<()> {
    let is_whole = |found: &Vec<Rows>| found.len() == rows[0].len() && found.len().is_multiple_of(rows.len());
    ensure!(rows.iter().all(is_whole), "the receipt of a share is damaged; import it again");
    for (reader, found) in rows.iter().enumerate() {
        for (place, &skipped) in found.iter().enumerate().filter(|(_, skipped)| skipped.count > 0) {
            let owner = place % rows.len();
            let imported = rows[owner][place];
            ensure!(
                skipped == imported,
                "the files of share {reader} have {} rows that belong to share {owner}, but share {owner} imported {}{}. \
                 Nothing has been changed. Give each share either all of the same files or only its own keys, and import \
                 every share again",
                skipped.count,
                imported.count,
                if skipped.count == imported.count { " that differ" } else { "" }
            );
        }
    }
    Ok(())
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use tarn_connectors::local::{ControlClient, Limits, Store, serve};
    use tarn_connectors::transport::Transport;

    pub async fn control_store() -> (ControlClient, tempfile::TempDir) {
        let (dir, listener) =
            (tempfile::tempdir().unwrap(), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
        let control = ControlClient::new(listener.local_addr().unwrap(), Transport::PLAIN, "job");
        let limits = Limits { partitions: 1, backlog_messages: 1, disk_reserve_bytes: 0, queue_bytes: 1 << 20 };
        tokio::spawn(serve(listener, Transport::PLAIN, Store::open(dir.path(), limits).unwrap()));
        (control, dir)
    }

    fn rows(counts: [u64; 2]) -> Vec<Rows> {
        counts.map(|count| Rows { count, checksum: count }).into()
    }

    #[tokio::test]
    async fn after_a_refusal_one_mended_share_does_not_let_in_another_that_lacks_rows() {
        let (control, _dir) = control_store().await;
        let (receipts, interval) = (["0", "1"].map(|name| Receipt(control.subrecord(name))), Duration::from_millis(10));
        receipts[0].write(&rows([5, 4])).await.unwrap();
        receipts[1].write(&rows([0, 3])).await.unwrap();
        assert!(accept(&receipts, interval).await.unwrap_err().to_string().contains("import every share again"));

        receipts[0].write(&rows([5, 0])).await.unwrap();
        let early = tokio::time::timeout(interval * 30, accept(&receipts, interval)).await;
        assert!(early.is_err(), "the job would start with three of the second share's seven rows");
        receipts[1].write(&rows([0, 7])).await.unwrap();
        assert_eq!(accept(&receipts, interval).await.unwrap(), Rows { count: 12, checksum: 12 });
    }

    #[tokio::test]
    async fn a_run_that_wakes_after_another_has_begun_leaves_no_receipt() {
        let (control, _dir) = control_store().await;
        let receipt = Receipt(control.subrecord("0"));
        let (first, second) = (receipt.withdraw().await.unwrap(), receipt.withdraw().await.unwrap());
        assert!(receipt.sign(first, &rows([1, 0])).await.is_err() && receipt.read().await.unwrap().is_empty());
        receipt.sign(second, &rows([2, 0])).await.unwrap();
        assert!(receipt.sign(first, &rows([1, 0])).await.is_err());
    }

    #[test]
    fn shares_may_read_all_files_or_their_own_keys_but_no_arbitrary_part() {
        assert!(check_none_left_out(&[rows([5, 7]), rows([5, 7])]).is_ok());
        assert!(check_none_left_out(&[rows([5, 0]), rows([0, 7])]).is_ok());
        assert!(check_none_left_out(&[rows([5, 7]), rows([0, 7])]).is_ok());
        for rows in [[rows([2, 4]), rows([3, 3])], [rows([0, 7]), rows([5, 0])]] {
            assert!(check_none_left_out(&rows).unwrap_err().to_string().contains("belong to share 1"));
        }
    }

    #[test]
    fn files_that_were_mended_between_two_shares_are_not_mixed() {
        let [first, mended] = [b"1", b"2"].map(|value| vec![Rows::of_cells([&b"key"[..], value]); 2]);
        assert!(check_none_left_out(&[first, mended]).unwrap_err().to_string().contains("imported 1 that differ"));
    }
}
