//! A worker's answers to the leader while that sees an [edit](tarn_plan::edit) through, or sets a model. None waits for anything: the leader asks again.

use super::Replica;
use crate::Process;
use crate::inbox::Note;
use crate::task::TaskRunner;
use anyhow::Result;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};
use tarn_connectors::transport::Socket;
use tarn_plan::edit::{Errand, Leftovers, Standing};
use tarn_protocol::{Record, Role, Tick};
use tarn_runtime::disks::Disk;
use tarn_runtime::net;
use tarn_runtime::threads::die;
use tarn_state::{Name, State};
use tokio::sync::oneshot;

const READ_PATIENCE: Duration = Duration::from_secs(10);
/// The extensions of the sent log's archive, and of a standby's pending changes.
const PASSING_FILES: [&str; 2] = ["log", "spool"];

type Replicas = BTreeMap<Role, Replica>;

/// Work for the event loop, between two rounds. If it takes long, it calls its last argument now and then, to answer pings.
pub(crate) type Visit = Box<dyn FnOnce(&Record, &mut Replicas, &dyn Fn()) + Send>;

/// Answers the one errand that a connection brings.
pub(crate) async fn serve(process: Arc<Process>, mut stream: Socket) -> Result<()> {
    match tokio::time::timeout(READ_PATIENCE, net::read(&mut stream, net::CONTROL_BYTES_MAX)).await?? {
        Errand::Make(primary, edit) => {
            let standing = visit(&process, move |record, replicas, _| match live(replicas, primary) {
                Some((running, state)) => running.edits.advance(edit, record.progress.checkpoint, state),
                None => Standing::Waiting,
            });
            net::write(&mut stream, &standing.await?).await
        }
        Errand::Purge(id, primaries) => {
            let are_done = visit(&process, move |_, replicas, _| {
                let is_done = |role: &&Role| {
                    live(replicas, **role).is_some_and(|(running, state)| running.edits.purge(id, state))
                };
                primaries.iter().filter(is_done).count() == primaries.len()
            });
            net::write(&mut stream, &are_done.await?).await
        }
        Errand::Find(primary, erasure) => {
            let found = visit(&process, move |_, replicas, answer_pings| {
                live(replicas, primary).map(|(running, state)| running.find(&erasure, state, answer_pings))
            });
            net::write(&mut stream, &found.await?).await
        }
        Errand::DropCopies(checkpoint) => {
            let place = Disk::of(&process.job.settings).place;
            net::write(&mut stream, &(place, leftovers(process, checkpoint).await?)).await
        }
        Errand::MissingRoom => {
            let size_bytes = visit(&process, |_, replicas, _| {
                let whole = replicas.values().filter(|replica| !replica.keeper().is_thin());
                whole.filter_map(|replica| Some(replica.state.as_ref()?.stats().size_bytes)).sum()
            });
            net::write(&mut stream, &process.disk_space.missing_bytes(size_bytes.await?)).await
        }
        Errand::Models(order) => {
            let readiness = process.models.obey(&order);
            process.inbox.wake();
            net::write(&mut stream, &readiness).await
        }
    }
}

async fn visit<T: Send + 'static>(
    process: &Process,
    work: impl FnOnce(&Record, &mut Replicas, &dyn Fn()) -> T + Send + 'static,
) -> Result<T> {
    let (reply, answer) = oneshot::channel();
    process.inbox.offer(Note::Visit(Box::new(|record, replicas, answer_pings| {
        drop(reply.send(work(record, replicas, answer_pings)))
    })));
    Ok(answer.await?)
}

/// A primary that has replayed all its log, and so knows of every edit that its task has made. Its rows must be
/// within reach, since the event loop reads them.
fn live(replicas: &mut Replicas, primary: Role) -> Option<(&mut TaskRunner, &mut State)> {
    let (running, state) = replicas.get_mut(&primary)?.at_work()?;
    (running.is_live && state.can_reach_files()).then_some((running, state))
}

async fn leftovers(process: Arc<Process>, checkpoint: Tick) -> Result<Leftovers> {
    let standbys = visit(&process, |_, replicas, _| {
        // No snapshot names a trail's files, so they would be taken for old ones.
        replicas.values().filter_map(|replica| replica.state.as_ref()).for_each(State::clear_trail);
        let passive = replicas.iter().filter(|(_, replica)| !replica.startup.is_running());
        let standbys = passive.map(|(role, replica)| (role.task, replica.state.as_ref().map(State::files)));
        Vec::from_iter(standbys)
    });
    let standbys = standbys.await?;
    let look = move || {
        let (copies, folder) = (process.local.keep_only_from(checkpoint), &process.local.folder);
        let all_follow = standbys.into_iter().all(|(task, files)| {
            files.map(HashSet::<Name>::from_iter).is_some_and(|files| {
                copies.iter().any(|(of, copied)| *of == task && copied.iter().all(|name| files.contains(name)))
            })
        });
        let (mut found, are_loans_gone) = (BTreeSet::new(), process.lending.lender.keep_only_from(checkpoint));
        list_files(&process.dir, &mut found)?;
        // The others have no rows or records, and stay for as long as the process.
        found.retain(|path| path.extension().is_some_and(|kind| PASSING_FILES.iter().any(|it| kind == *it)));
        list_files(folder.path(), &mut found)?;
        copies.iter().flat_map(|(_, copied)| copied).for_each(|name| _ = found.remove(&folder.path_of(*name)));
        Ok((all_follow && are_loans_gone).then(|| found.iter().map(|path| path.display().to_string()).collect()))
    };
    tokio::task::spawn_blocking(look).await.unwrap_or_else(|panic| die(panic))
}

/// Folders come and go meanwhile.
fn list_files(dir: &Path, found: &mut BTreeSet<PathBuf>) -> io::Result<()> {
    let entries = match fs::read_dir(dir) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        entries => entries?,
    };
    for entry in entries {
        match entry?.path() {
            path if path.is_dir() => list_files(&path, found)?,
            path => _ = found.insert(path),
        }
    }
    Ok(())
}
