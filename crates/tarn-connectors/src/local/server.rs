//! Serves a [`Store`] over TCP.

use super::wire::{self, Frame, LONG_POLL, Reply, Request};
use super::{Run, Store};
use crate::Result;
use crate::transport::listener::{self, Callers, Ticket};
use crate::transport::{Socket, Transport};
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use tokio::io::{AsyncWriteExt, BufReader, BufWriter, ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinSet;

/// Once a connection's unanswered calls weigh this much, no more of them are read. Other connections carry on.
const UNANSWERED_BYTES_MAX: usize = 64 << 20;
/// The least that a call weighs, which bounds their number.
const CALL_BYTES_MIN: usize = 8 << 10;
const REPLIES_QUEUED_MAX: usize = 64;

/// A reply's frame, and the weight of its call.
type Answer = (io::Result<Vec<u8>>, OwnedSemaphorePermit);

/// Answers every client of `listener`. Dropping the future closes their connections.
pub async fn serve(listener: TcpListener, transport: Transport, store: Store) -> Infallible {
    let handle = |socket, ticket| {
        let conversation = converse(socket, ticket, transport.clone(), store.clone());
        async {
            let Err(error) = conversation.await;
            // Clients come and go, and only nonsense is worth a line in the log.
            if error.kind() == ErrorKind::InvalidData { Err(error.into()) } else { Ok(()) }
        }
    };
    listener::serve(listener, Callers::Peers, handle).await
}

async fn converse(socket: TcpStream, ticket: Ticket, transport: Transport, store: Store) -> io::Result<Infallible> {
    let socket = transport.as_server(socket).await?;
    // Without TLS, only a whole call shows that the caller is one of the job's processes.
    let mut unproven = Some(ticket);
    unproven.take_if(|_| matches!(socket, Socket::Tls(_))).inspect(Ticket::trust);
    let (incoming, outgoing) = tokio::io::split(socket);
    let (answers, queued) = mpsc::channel(REPLIES_QUEUED_MAX);
    tokio::select! {
        ended = start_calls(incoming, unproven, store, answers) => ended,
        ended = send_replies(outgoing, queued) => ended,
    }
}

async fn start_calls(
    socket: ReadHalf<Socket>,
    mut unproven: Option<Ticket>,
    store: Store,
    answers: mpsc::Sender<Answer>,
) -> io::Result<Infallible> {
    let mut socket = BufReader::new(socket);
    let room = Arc::new(Semaphore::new(UNANSWERED_BYTES_MAX));
    let mut calls = JoinSet::new();
    loop {
        let Frame { call, content, size_bytes } = wire::read(&mut socket).await?;
        unproven.take().inspect(Ticket::trust);
        let weight = size_bytes.clamp(CALL_BYTES_MIN, UNANSWERED_BYTES_MAX) as u32;
        let weight = room.clone().acquire_many_owned(weight).await.map_err(io::Error::other)?;
        let (store, answers) = (store.clone(), answers.clone());
        calls.spawn(async move {
            let frame = wire::encode(call, &answer(&store, content).await);
            // The client may have left by now.
            let _ = answers.send((frame, weight)).await;
        });
        while calls.try_join_next().is_some() {}
    }
}

async fn send_replies(socket: WriteHalf<Socket>, mut queued: mpsc::Receiver<Answer>) -> io::Result<Infallible> {
    let mut socket = BufWriter::with_capacity(64 << 10, socket);
    loop {
        let (frame, _weight) = queued.recv().await.ok_or(ErrorKind::BrokenPipe)?;
        socket.write_all(&frame?).await?;
        if wire::is_last_for_now(&queued).await {
            socket.flush().await?;
        }
    }
}

async fn answer(store: &Store, request: Request) -> Result<Reply> {
    let done = |()| Reply::Done;
    match request {
        Request::Partitions { stream } => Ok(Reply::Partitions(store.stream(&stream).await?.partitions())),
        Request::Read { stream, partition, offset, size_bytes } => {
            let stream = store.stream(&stream).await?;
            match tokio::time::timeout(LONG_POLL, stream.wait(partition, offset)).await {
                Ok(ready) => ready?,
                Err(_quiet) => return Ok(Reply::Messages(Run::empty(offset))),
            }
            stream.read_about(partition, offset, size_bytes).await.map(Reply::Messages)
        }
        Request::PublishOffsets { stream, offsets } => store.stream(&stream).await?.note_read(&offsets).map(done),
        Request::FirstOffset { stream, partition } => store.stream(&stream).await?.start(partition).map(Reply::Offset),
        Request::EndOffsets { stream } => Ok(Reply::Offsets(store.stream(&stream).await?.ends())),
        Request::Extent { stream } => store.extent(store.stream(&stream).await?).await.map(Reply::Extent),
        Request::Append { stream, packed } => {
            // The room that a connection has for its calls bounds these.
            match store.append(store.stream(&stream).await?, &packed, None, Default::default()).await {
                Ok(_) => Ok(Reply::Done),
                Err(refusal) => Err(crate::Error::Unavailable(refusal.to_string())),
            }
        }
        Request::Resume { stream, generation, offsets } => {
            store.resume(store.stream(&stream).await?, generation, offsets).await.map(done)
        }
        Request::Release { stream, generation, offsets } => {
            store.release(store.stream(&stream).await?, generation, offsets).await.map(done)
        }
        Request::Claim { job, new } => store.claim(job, new).await.map(done),
        Request::VetNew { job } => store.vet_new(job).await.map(done),
        Request::Retire { instance } => store.retire(instance).await.map(done),
        Request::HasJob { instance } => store.has_job(instance).await.map(Reply::HasJob),
        Request::Open { instance, sink } => {
            store.open_sink(instance, sink).await.map(|(opening, position)| Reply::Opened { opening, position })
        }
        Request::Commit { job, task, opening, frames, position } => {
            store.commit(&job, task, opening, frames, position).await.map(done)
        }
        Request::LedgerAppend { instance, entries } => store.append_ledger(instance, entries).await.map(done),
        Request::LedgerRead { instance, task, from } => {
            store.read_ledger(instance, task, from).await.map(|(entries, next)| Reply::LedgerPage { entries, next })
        }
        Request::LedgerMark => store.mark_ledger().await.map(Reply::Mark),
        Request::LedgerTrim { instance, tasks, mark } => store.trim_ledger(instance, tasks, mark).await.map(done),
        Request::LedgerPurge => store.purge_ledger().await.map(done),
        Request::ControlRead { job } => store.control(move |control| control.read(&job)).await.map(Reply::Stored),
        Request::ControlSwap { job, version, assignment, progress } => {
            store.control(move |control| control.swap(&job, version, assignment, progress)).await.map(Reply::Swapped)
        }
        Request::Announce { job, name, notice } => {
            store.control(move |control| control.post(&job, name, Some(notice))).await.map(done)
        }
        Request::Withdraw { job, name } => store.control(move |control| control.post(&job, name, None)).await.map(done),
        Request::Notices { job } => store.control(move |control| control.notices(&job)).await.map(Reply::Notices),
    }
}
