//! A connection on a Tokio runtime.

use super::HandedOver;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

/// A connection that is ready for use. Flush it after writing, since TLS may hold bytes back.
pub enum Socket {
    /// Without TLS.
    Plain(TcpStream),
    /// After the handshake.
    Tls(Box<TlsStream<TcpStream>>),
}

impl Socket {
    /// What it runs over, for setting options.
    pub fn tcp(&self) -> &TcpStream {
        match self {
            Socket::Plain(tcp) => tcp,
            Socket::Tls(tls) => tls.get_ref().0,
        }
    }

    /// Takes it off the runtime, for a thread that reads and writes by itself. It starts in non-blocking mode.
    pub fn hand_over(self) -> io::Result<HandedOver> {
        let (tcp, session) = match self {
            Socket::Plain(tcp) => (tcp, None),
            Socket::Tls(tls) => match *tls {
                TlsStream::Client(client) => with_session(client.into_inner()),
                TlsStream::Server(server) => with_session(server.into_inner()),
            },
        };
        Ok(HandedOver::new(tcp.into_std()?, session))
    }
}

fn with_session<S>((tcp, session): (TcpStream, impl Into<S>)) -> (TcpStream, Option<S>) {
    (tcp, Some(session.into()))
}

macro_rules! forward {
    ($socket:ident.$method:ident($($argument:ident),*)) => {
        match $socket.get_mut() {
            Socket::Plain(tcp) => Pin::new(tcp).$method($($argument),*),
            Socket::Tls(tls) => Pin::new(tls).$method($($argument),*),
        }
    };
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        forward!(self.poll_read(cx, buffer))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        forward!(self.poll_write(cx, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        forward!(self.poll_flush(cx))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        forward!(self.poll_shutdown(cx))
    }
}
