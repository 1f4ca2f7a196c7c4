//! A connection that a thread drives without a runtime, blocking or not.

use std::io::{self, BufReader, ErrorKind, IoSlice, Read, Write};
use std::net::TcpStream;
use tokio_rustls::rustls::Connection;

/// rustls asks for 4 KiB at a time, which would be a system call each.
const CIPHERTEXT_BUFFER_BYTES: usize = 32 << 10;

/// Without TLS, each read and write is the socket's own.
///
/// With TLS there are buffers that the socket's readiness says nothing of. In non-blocking mode, read until
/// `WouldBlock`, starting at once, and flush whenever the socket becomes writable.
pub struct HandedOver {
    tcp: BufReader<TcpStream>,
    session: Option<Box<Connection>>,
}

impl HandedOver {
    pub(super) fn new(tcp: TcpStream, session: Option<Connection>) -> HandedOver {
        let buffer_bytes = if session.is_some() { CIPHERTEXT_BUFFER_BYTES } else { 0 };
        HandedOver { tcp: BufReader::with_capacity(buffer_bytes, tcp), session: session.map(Box::new) }
    }

    /// What it runs over, for setting options and watching.
    pub fn tcp(&self) -> &TcpStream {
        self.tcp.get_ref()
    }

    /// Whether it has TLS, and so buffers.
    pub fn has_buffers(&self) -> bool {
        self.session.is_some()
    }
}

impl From<TcpStream> for HandedOver {
    fn from(tcp: TcpStream) -> HandedOver {
        HandedOver::new(tcp, None)
    }
}

impl Read for HandedOver {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(session) = &mut self.session else { return self.tcp.get_mut().read(buffer) };
        loop {
            match session.reader().read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                outcome => return outcome,
            }
            session.read_tls(&mut self.tcp)?;
            session.process_new_packets().map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
        }
    }
}

impl Write for HandedOver {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self.session {
            None => self.tcp.get_mut().write(bytes),
            Some(_) => self.write_vectored(&[IoSlice::new(bytes)]),
        }
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.flush()?;
        let Some(session) = &mut self.session else { return self.tcp.get_mut().write_vectored(slices) };
        let count = session.writer().write_vectored(slices)?;
        match self.flush() {
            // The bytes have been taken, and must not be offered again.
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(count),
            flushed => flushed.map(|()| count),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while let Some(session) = self.session.as_mut().filter(|session| session.wants_write()) {
            match session.write_tls(self.tcp.get_mut()) {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}
