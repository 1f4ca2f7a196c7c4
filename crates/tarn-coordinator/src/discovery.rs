//! The notice board, on which workers find coordinators. Each renews its own notice, and removes those of the dead.
//!
//! Time is counted in readings of the board, so neither a pause nor a store that is away makes anyone seem dead. A
//! mistake costs little in any case: a coordinator that finds its notice gone posts it again.

use super::Process;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::retry::Backoff;
use tarn_connectors::{ControlStore, Error, Result};
use tarn_runtime::admission;
use tarn_runtime::net::Notice;

const READING_INTERVAL: Duration = Duration::from_millis(250);
/// About a minute, and about ten.
const RENEW_AFTER_READINGS: u32 = 240;
const REMOVE_AFTER_READINGS: u32 = 10 * RENEW_AFTER_READINGS;

/// One coordinator's view of the board.
struct Board {
    me: Notice,
    /// By name, each notice and the number of readings for which it has stayed the same.
    seen: BTreeMap<String, (Notice, u32)>,
}

/// Keeps this coordinator's notice on the board, and a copy of the others'.
pub(crate) async fn tend(process: Arc<Process>) {
    let (mut board, mut backoff) =
        (Board::new(process.me.clone()), Backoff::new("post its address in the control store"));
    let is_up = |other: Notice| {
        let job = &process.job;
        async move { admission::answers(job, other.id.0, &other.address).await }
    };
    loop {
        match board.refresh(&*process.job.control, is_up).await {
            Ok(notices) => {
                process.notices.send_replace(notices);
                backoff.reset();
                tokio::time::sleep(READING_INTERVAL).await
            }
            Err(error) => backoff.wait(error).await,
        }
    }
}

impl Board {
    fn new(me: Notice) -> Board {
        Board { me, seen: BTreeMap::new() }
    }

    /// Gives the notices as it found them.
    async fn refresh<F: Future<Output = bool>>(
        &mut self,
        control: &dyn ControlStore,
        is_up: impl Fn(Notice) -> F,
    ) -> Result<Vec<Notice>> {
        let notices = Notice::decode_all(&control.notices().await?);
        let aged = |notice: &Notice| {
            let before = self.seen.get(&notice.name).filter(|(known, _)| known == notice);
            (notice.name.clone(), (notice.clone(), before.map_or(0, |(_, readings)| readings.saturating_add(1))))
        };
        self.seen = notices.iter().map(aged).collect();

        // Two that started together under one name would displace each other for ever, and workers would follow.
        if let Some((other, _)) = self.seen.get(&self.me.name).filter(|(notice, _)| notice.id != self.me.id)
            && self.me.renewals > 0
            && is_up(other.clone()).await
        {
            let Notice { name, address, .. } = other;
            return Err(Error::Unavailable(format!(
                "the coordinator at {address} is also called {name:?}; give this one another --name"
            )));
        }
        let mine = self.seen.get(&self.me.name).filter(|(notice, _)| notice.id == self.me.id);
        if mine.is_none_or(|(_, readings)| *readings >= RENEW_AFTER_READINGS) {
            self.me.renewals += 1;
            control.announce(&self.me.name, self.me.encode()).await?;
        }
        for (name, (_, readings)) in &self.seen {
            if *readings >= REMOVE_AFTER_READINGS && *name != self.me.name {
                control.withdraw(name).await?;
            }
        }
        Ok(notices)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tarn_connectors::local::{ControlClient, Limits, Store, serve};
    use tarn_connectors::transport::Transport;
    use tarn_protocol::CoordinatorId;
    use tokio::net::TcpListener;

    fn board(id: u64, name: &str) -> Board {
        let (id, name, address) = (CoordinatorId(id), name.to_owned(), String::new());
        let identity = Default::default();
        Board::new(Notice { id, name, address, http: None, pid: 0, identity, fingerprint: None, renewals: 0 })
    }

    #[tokio::test]
    async fn the_notice_of_a_coordinator_that_has_gone_is_removed_and_returns_if_it_does() {
        let (dir, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let limits = Limits { partitions: 1, backlog_messages: 1, disk_reserve_bytes: 0, queue_bytes: 1 << 20 };
        let control = ControlClient::new(listener.local_addr().unwrap(), Transport::PLAIN, "job");
        tokio::spawn(serve(listener, Transport::PLAIN, Store::open(dir.path(), limits).unwrap()));
        let [mut first, mut second, mut gone] =
            [(1, "first"), (2, "second"), (3, "gone")].map(|(id, it)| board(id, it));
        for board in [&mut first, &mut second, &mut gone] {
            board.refresh(&control, async |_| true).await.unwrap();
        }
        let mut counts = Vec::new();
        for _ in 0..2 * REMOVE_AFTER_READINGS {
            counts.push(first.refresh(&control, async |_| true).await.unwrap().len());
            counts.push(second.refresh(&control, async |_| true).await.unwrap().len());
        }
        counts.dedup();
        assert_eq!(counts, [3, 2]);
        gone.refresh(&control, async |_| true).await.unwrap();
        assert_eq!(first.refresh(&control, async |_| true).await.unwrap().len(), 3);
    }
}
