//! A worker's one port, on which other workers open links and fetch snapshots, and the leader asks for state.

use super::links;
use crate::Process;
use crate::inbox::Note;
use crate::replica::{errands, queries};
use crate::restore::snapshot_copy;
use anyhow::Result;
use std::sync::Arc;
use tarn_connectors::transport::listener::{self, Callers, Ticket};
use tarn_runtime::admission::{answer_claim_check, answer_probe, upgrade};
use tarn_runtime::net::{self, Purpose};
use tokio::net::{TcpListener, TcpStream};

pub(crate) async fn serve(process: Arc<Process>, listener: TcpListener) {
    listener::serve(listener, Callers::Peers, |tcp, ticket| receive(process.clone(), tcp, ticket)).await;
}

async fn receive(process: Arc<Process>, tcp: TcpStream, ticket: Ticket) -> Result<()> {
    let is_for_me = |purpose: &Purpose| match purpose {
        Purpose::Link { to, .. }
        | Purpose::Snapshot { to, .. }
        | Purpose::Loan { to, .. }
        | Purpose::Query { to }
        | Purpose::Edit { to } => *to == process.me.id,
        Purpose::Ping { to }
        | Purpose::Probe { to, .. }
        | Purpose::ClaimCheck { to, .. }
        | Purpose::Dismissal { to, .. } => *to == process.me.id.0,
        Purpose::Control { .. }
        | Purpose::StoreCheck { .. }
        | Purpose::Clock { .. }
        | Purpose::Successor { .. }
        | Purpose::Comparison { .. } => false,
    };
    let (stream, purpose) = net::welcome(&process.job, tcp, is_for_me).await?;
    ticket.trust();
    match purpose {
        Purpose::Link { from, .. } => links::hand_over(&process, from, stream, false),
        Purpose::Snapshot { id, is_new, .. } => snapshot_copy::serve(process, stream, id, is_new).await,
        Purpose::Loan { id, .. } => crate::lending::lender::serve(process, stream, id).await,
        Purpose::Query { .. } => queries::serve(process, stream).await,
        Purpose::Edit { .. } => errands::serve(process, stream).await,
        Purpose::Probe { name, .. } => answer_probe(&process.job, &name, stream).await,
        Purpose::ClaimCheck { store, at_least, .. } => answer_claim_check(&process.job, store, at_least, stream).await,
        Purpose::Dismissal { .. } => {
            let exit_in_order = async {
                process.inbox.offer(Note::Dismissed);
                tokio::time::sleep(process.job.settings.silence).await;
            };
            upgrade::heed_dismissal(&process.job, exit_in_order).await
        }
        Purpose::Control { .. }
        | Purpose::Ping { .. }
        | Purpose::StoreCheck { .. }
        | Purpose::Clock { .. }
        | Purpose::Successor { .. }
        | Purpose::Comparison { .. } => Ok(()),
    }
}
