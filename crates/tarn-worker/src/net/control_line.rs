//! A connection to a coordinator that two threads share, and that neither ever waits on.
//!
//! The event loop reads ticks and writes reports itself, since waking another thread for each would cost more than all
//! else that a tick does. The heartbeats' thread reads and writes too, so the line works while the event loop is held up.

use super::orders::Errand;
use anyhow::{Result, bail};
use std::io::{ErrorKind, Read, Write};
use std::time::Instant;
use tarn_connectors::transport::HandedOver;
use tarn_protocol::wire::{self, OpenPacket};
use tarn_runtime::net::{CONTROL_BYTES_MAX, FromWorker, ToWorker};
use tarn_threads::Mutex;
use tokio::sync::Notify;

const READ_BYTES: usize = 4 << 10;
/// A coordinator that has left this much unread is told nothing more until it has caught up.
const UNSENT_BYTES_MAX: usize = 1 << 20;

type TakeOrder = Box<dyn FnMut(ToWorker) -> Result<Option<Errand>> + Send>;

pub(super) struct ControlLine {
    ends: Mutex<Ends>,
    interrupted: Notify,
}

struct Ends {
    stream: HandedOver,
    take_order: TakeOrder,
    incoming: Vec<u8>,
    unsent: Vec<u8>,
    sent_at: Instant,
    /// Whether orders wait, for an errand or for good.
    is_held: bool,
    /// That errand, or why the connection has ended, until it has been taken.
    interruption: Option<Result<Errand>>,
}

impl ControlLine {
    pub fn new(stream: HandedOver, take_order: TakeOrder) -> ControlLine {
        let (incoming, unsent, sent_at) = (Vec::new(), Vec::new(), Instant::now());
        let ends = Ends { stream, take_order, incoming, unsent, sent_at, is_held: false, interruption: None };
        ControlLine { ends: Mutex::new(ends), interrupted: Notify::new() }
    }

    /// Takes the orders that have arrived, and writes what the socket had no room for. Unless the connection
    /// `may_be_closing`, a short read of a plain socket shows that it is empty.
    pub fn tend(&self, may_be_closing: bool) {
        self.attempt(|ends| ends.read(may_be_closing).and_then(|()| ends.write()));
    }

    /// `compose` runs under the line's lock, so that no thread's report can follow a later one of the other's.
    pub fn send<I: IntoIterator<Item = FromWorker>>(&self, compose: impl FnOnce() -> I) {
        // Also on a line that has ended, or the heartbeats' loop would never pause, and so never learn of that end.
        self.ends.lock().sent_at = Instant::now();
        self.attempt(|ends| {
            if ends.unsent.len() < UNSENT_BYTES_MAX {
                for said in compose() {
                    let packet = OpenPacket::new(&mut ends.unsent);
                    packet.push(&mut ends.unsent, &said);
                    packet.close(&mut ends.unsent);
                }
            }
            ends.write()
        });
    }

    pub fn sent_at(&self) -> Instant {
        self.ends.lock().sent_at
    }

    /// Waits for an errand, or for the connection to end.
    pub async fn next_errand(&self) -> Result<Errand> {
        loop {
            if let Some(interruption) = self.ends.lock().interruption.take() {
                return interruption;
            }
            self.interrupted.notified().await;
        }
    }

    pub fn end_errand(&self) {
        self.attempt(|ends| {
            ends.is_held = ends.interruption.is_some();
            ends.take_orders()
        });
    }

    fn attempt(&self, work: impl FnOnce(&mut Ends) -> Result<()>) {
        let ends = &mut *self.ends.lock();
        if matches!(ends.interruption, Some(Err(_))) {
            return;
        }
        if let Err(error) = work(ends) {
            (ends.is_held, ends.interruption) = (true, Some(Err(error)));
        }
        if ends.interruption.is_some() {
            self.interrupted.notify_one();
        }
    }
}

impl Ends {
    fn read(&mut self, may_be_closing: bool) -> Result<()> {
        let mut scratch = [0; READ_BYTES];
        loop {
            let count = match self.stream.read(&mut scratch) {
                Ok(0) => bail!("the connection was closed"),
                Ok(count) => count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error.into()),
            };
            self.incoming.extend_from_slice(&scratch[..count]);
            self.take_orders()?;
            if count < READ_BYTES && !may_be_closing && !self.stream.has_buffers() {
                return Ok(());
            }
        }
    }

    fn take_orders(&mut self) -> Result<()> {
        let mut rest = &self.incoming[..];
        while !self.is_held
            && let Some(mut contents) = wire::take_packet(&mut rest, CONTROL_BYTES_MAX)?
        {
            self.interruption = (self.take_order)(wire::take_value(&mut contents)?)?.map(Ok);
            self.is_held = self.interruption.is_some();
        }
        self.incoming.drain(..self.incoming.len() - rest.len());
        Ok(())
    }

    fn write(&mut self) -> Result<()> {
        let mut write_all = || {
            while !self.unsent.is_empty() {
                let count = self.stream.write(&self.unsent)?;
                self.unsent.drain(..count);
            }
            self.stream.flush()
        };
        match write_all() {
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error.into()),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::{Shutdown, TcpListener, TcpStream};

    #[tokio::test]
    async fn a_heartbeat_on_a_line_that_has_ended_still_puts_off_the_next() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        stream.shutdown(Shutdown::Both).unwrap();
        let line = ControlLine::new(stream.into(), Box::new(|_| Ok(None)));
        line.tend(true);
        let ended_at = Instant::now();
        line.send(|| []);
        assert!(line.sent_at() >= ended_at);
        assert!(line.next_errand().await.is_err());
    }
}
