//! Whether a process has one of the job's stores itself, and not a copy, which has all that was written before it was made.
//!
//! It writes something new to its own store, and asks a [witness](super::witnesses) whether that is in theirs. Among
//! checkpoints that is a probe. In Kafka and PostgreSQL it is another version of the claim, with the same value.

use super::stores::Store;
use super::witnesses::{self, Answer, Testimony};
use crate::job::{Instance, Job};
use crate::net::{self, Purpose};
use anyhow::Result;
use tarn_connectors::transport::Socket;
use tarn_connectors::{ClaimStore, StoredClaim};
use tarn_protocol::Record;
use tarn_state::SpreadCheckpoints;

/// Whose a store is.
pub(super) enum Verdict {
    Original,
    /// On the word of this process.
    Copy(String),
    TooSoon,
}

pub(super) async fn probe_checkpoints(job: &Job, record: &Record, checkpoints: &SpreadCheckpoints) -> Result<Verdict> {
    let probe = checkpoints.write_probe().await?;
    let verdict = match witnesses::ask(job, record, |to| Purpose::Probe { to, name: probe.clone() }).await? {
        Testimony::Given(_, true) | Testimony::Unopposed => Verdict::Original,
        // A pruning may have removed it from the one store that both have.
        Testimony::Given(witness, false) if checkpoints.has_probe(&probe).await? => Verdict::Copy(witness),
        Testimony::Given(..) | Testimony::Pending => Verdict::TooSoon,
    };
    checkpoints.remove_probe(&probe).await;
    Ok(verdict)
}

/// A copy is usually behind, and is then found with no write. But the claim stands still while nobody leads a running job.
pub(super) async fn probe_claim(job: &Job, record: &Record, store: Store, claims: &dyn ClaimStore) -> Result<Verdict> {
    let ask = |at_least| witnesses::ask::<u64>(job, record, move |to| Purpose::ClaimCheck { to, store, at_least });
    let (witness, theirs) = match ask(0).await? {
        Testimony::Given(witness, version) => (witness, version),
        Testimony::Unopposed => return Ok(Verdict::Original),
        Testimony::Pending => return Ok(Verdict::TooSoon),
    };
    let own = read_claim(claims, theirs).await?;
    if own.version < theirs {
        return Ok(Verdict::Copy(witness));
    }
    if own.version == 0 {
        return Ok(Verdict::TooSoon);
    }
    // If this swap loses, another has made that version.
    claims.swap_claim(own.version, own.value).await?;
    let written = own.version + 1;
    let Testimony::Given(witness, theirs) = ask(written).await? else { return Ok(Verdict::TooSoon) };
    let own = read_claim(claims, theirs.max(written)).await?.version;
    Ok(match () {
        () if (written..=own).contains(&theirs) => Verdict::Original,
        // The store has just been restored, perhaps for both.
        () if own < written => Verdict::TooSoon,
        () => Verdict::Copy(witness),
    })
}

/// A deposed broker shows an old claim too, so a version below the `expected` one is believed only after a sure read.
/// That takes a write, which a peek nearly always saves.
async fn read_claim(claims: &dyn ClaimStore, expected: u64) -> Result<StoredClaim> {
    let peeked = claims.peek_claim().await?;
    Ok(if peeked.version >= expected { peeked } else { claims.read_claim().await? })
}

/// It says no only if its own store has the marker.
pub async fn answer_probe(job: &Job, probe: &str, stream: Socket) -> Result<()> {
    let look = |Instance { checkpoints, .. }| async move {
        let is_found = checkpoints.has_probe(probe).await?;
        Ok((is_found || checkpoints.has_markers().await?).then_some(is_found))
    };
    testify(job, Store::Checkpoints, stream, look).await
}

/// Gives the version of the claim in its own store.
pub async fn answer_claim_check(job: &Job, store: Store, at_least: u64, stream: Socket) -> Result<()> {
    let look = |instance: Instance| async move {
        let Some(claims) = store.claims(&instance.stores) else { return Ok(None) };
        Ok(Some(read_claim(claims, at_least).await?.version))
    };
    testify(job, store, stream, look).await
}

async fn testify<T: serde::Serialize, F: Future<Output = Result<Option<T>>>>(
    job: &Job,
    store: Store,
    mut stream: Socket,
    look: impl FnOnce(Instance) -> F,
) -> Result<()> {
    let answer = async {
        match job.store_check.to_vouch_for(job, store).await? {
            Some(instance) => look(instance).await,
            None => Ok(None),
        }
    };
    let answer: Answer<T> = answer.await.map_err(|error| format!("{error:#}"));
    net::write(&mut stream, &answer).await
}
