//! Both ends of a spare's question to the leader of a rollback: do the stores answer you too?

use crate::{Note, Process};
use anyhow::{Context, Result};
use std::sync::Arc;
use tarn_connectors::transport::Socket;
use tarn_protocol::{CoordinatorId, Time};
use tarn_runtime::net::{self, Purpose};

pub(crate) async fn compare(process: Arc<Process>, leader: CoordinatorId, instance: u64, asked_at: Time) {
    let greet = async {
        // An answer from some other store is no reason to take the lead. But it waits for no probe, since after a restart
        // of the whole job only the leader can pass the first.
        if process.job.store_check.greet(&process.job, instance).await {
            let _ = process.notes.send(Note::StoresAnswered(asked_at)).await;
        }
    };
    let ask = async {
        // A spare that cannot ask has learned nothing.
        if let Err(error) = ask(&process, leader, instance).await {
            tracing::info!("cannot ask the leader about its stores: {error:#}");
        }
        let _ = process.notes.send(Note::LeaderAnswered(asked_at)).await;
    };
    tokio::join!(greet, ask);
}

async fn ask(process: &Process, to: CoordinatorId, instance: u64) -> Result<()> {
    let address = process.notices.borrow().iter().find(|notice| notice.id == to).map(|it| it.address.clone());
    let address = address.context("it is not on the notice board")?;
    let mut stream = net::dial(&process.job, &address, Purpose::Comparison { to, instance }).await?;
    net::read(&mut stream, net::GREETING_BYTES_MAX).await
}

/// Answers once the stores have, or a sink has been fenced. Until then it says nothing, for as long as the spare listens.
pub(crate) async fn answer(process: &Process, instance: u64, mut stream: Socket) -> Result<()> {
    tokio::select! {
        _ = process.job.store_check.greet(&process.job, instance) => {}
        () = process.sink_fenced.notified() => {}
        hung_up = net::read(&mut stream, net::GREETING_BYTES_MAX) => return hung_up,
    }
    net::write(&mut stream, &()).await
}
