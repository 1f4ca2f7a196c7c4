//! A borrower's connection to one lender.

use super::borrowing::Loans;
use super::bundle::{Bundle, Reader};
use super::messages::{Answers, Ranges, Reply, Request};
use anyhow::{Context, Result};
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tarn_protocol::Member;
use tarn_runtime::net::{self, CONTROL_BYTES_MAX, Purpose};
use tarn_runtime::threads::BackgroundTask;
use tarn_state::Holder;
use tarn_threads::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

/// How long a read that is in no hurry waits for others. A lender is called late only after five times this.
const LINGER: Duration = Duration::from_millis(10);

/// The reads that have been sent, oldest first.
type Unanswered = Mutex<VecDeque<Bundle>>;

struct Queued {
    request: Request,
    reader: Reader,
    may_linger: bool,
}

pub(super) struct Line {
    lender: Member,
    loans: Weak<Loans>,
    /// The reader bounds its reads, and the borrower its fetches and pings.
    requests: mpsc::UnboundedSender<Queued>,
}

impl Line {
    /// The connection lasts until the task is dropped.
    pub fn open(loans: &Arc<Loans>, lender: Member) -> (Arc<Line>, BackgroundTask) {
        let (requests, queue) = mpsc::unbounded_channel();
        let line = Arc::new(Line { lender, loans: Arc::downgrade(loans), requests });
        let (own, process, purpose, files) =
            (line.clone(), loans.process.clone(), Purpose::Loan { to: line.lender.id, id: loans.id }, loans.names());
        let run = async move {
            let converse = async {
                let mut stream = net::dial(&process.job, &own.lender.address, purpose).await?;
                net::retransmit_promptly(&stream);
                net::write(&mut stream, &files).await?;
                let whole: Vec<usize> = net::read(&mut stream, CONTROL_BYTES_MAX).await?;
                own.loans()?.report(|borrower, now| borrower.on_opened(now, own.lender.id, &whole));
                let ((input, output), unanswered) = (tokio::io::split(stream), Unanswered::default());
                tokio::try_join!(own.take_replies(BufReader::new(input), &unanswered), send(output, queue, &unanswered))
            };
            if let (Err(error), Ok(loans)) = (converse.await, own.loans()) {
                tracing::info!("task {} does without its lender {}: {error:#}", loans.id.task, own.lender.name);
                loans.report(|borrower, now| borrower.on_lost(now, own.lender.id));
            }
        };
        (line, BackgroundTask::start(&loans.process.transfers, run))
    }

    fn loans(&self) -> Result<Arc<Loans>> {
        self.loans.upgrade().context("the loan has ended")
    }

    /// If the connection has failed, the borrower has been told.
    pub fn send(&self, request: Request) {
        let _ = self.requests.send(Queued { request, reader: None, may_linger: false });
    }

    async fn take_replies(&self, mut input: impl AsyncRead + Unpin, unanswered: &Unanswered) -> Result<()> {
        let worker = self.lender.id;
        loop {
            let (reply, loans) = (net::read(&mut input, CONTROL_BYTES_MAX).await?, self.loans()?);
            match reply {
                Reply::Fetched(piece) => loans.report(|borrower, now| borrower.on_fetched(now, worker, piece)),
                Reply::Declined(piece) => loans.report(|borrower, now| borrower.on_declined(now, worker, piece)),
                Reply::Read(answers) => {
                    let bundle = unanswered.lock().pop_front().context("it answers what was not asked")?;
                    let lacking = bundle.lacking(&answers)?;
                    loans.note(|borrower, now| {
                        borrower.on_answer(now, worker);
                        let places = lacking.into_iter().filter_map(|file| loans.place_of(file));
                        places.for_each(|place| borrower.on_lacking(worker, place));
                    });
                    loans.process.counters.borrowed_reads.add(answers.iter().flatten().count());
                    bundle.answer(answers);
                }
            }
        }
    }
}

async fn send(
    mut output: impl AsyncWrite + Unpin,
    mut queue: mpsc::UnboundedReceiver<Queued>,
    unanswered: &Unanswered,
) -> Result<()> {
    while let Some(first) = queue.recv().await {
        let (mut bundle, mut next, mut due) = (Bundle::default(), Some(first), Some(Instant::now() + LINGER));
        while let Some(Queued { request, reader, may_linger }) = next {
            match request {
                Request::Read(ranges) => {
                    bundle.add(ranges, reader);
                    due = due.filter(|_| may_linger);
                }
                Request::Fetch { .. } => net::write(&mut output, &request).await?,
            }
            next = match due {
                _ if bundle.is_full() => None,
                Some(due) => timeout_at(due, queue.recv()).await.ok().flatten(),
                None => queue.try_recv().ok(),
            };
        }
        if !bundle.is_empty() {
            let request = Request::Read(bundle.ranges());
            unanswered.lock().push_back(bundle);
            net::write(&mut output, &request).await?;
        }
    }
    Ok(())
}

impl Holder for Line {
    fn read(&self, ranges: Ranges, may_linger: bool) -> BoxFuture<'static, Result<Answers, String>> {
        let (reader, answers) = oneshot::channel();
        let _ = self.requests.send(Queued { request: Request::Read(ranges), reader: Some(reader), may_linger });
        answers.map_err(|_| "the lender has been given up".to_owned()).boxed()
    }

    fn is_late(&self) {
        self.loans().into_iter().for_each(|loans| loans.report(|borrower, _| borrower.on_late(self.lender.id)));
    }

    fn is_wrong(&self, reason: &str) {
        let Ok(loans) = self.loans() else { return };
        tracing::warn!("task {} stops borrowing from {}: {reason}", loans.id.task, self.lender.name);
        loans.process.counters.wrong_lent_reads.add(1);
        loans.report(|borrower, _| borrower.on_wrong(self.lender.id));
    }
}
