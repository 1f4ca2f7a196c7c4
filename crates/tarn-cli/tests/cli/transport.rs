//! TLS connections with the certificates that `tarn certs` makes, once they have been handed to a thread.

use super::*;
use std::io::ErrorKind;
use tarn_connectors::transport::{Socket, Transport};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

async fn dialed() -> (Transport, tokio::net::TcpStream, tokio::net::TcpStream) {
    let dir = TempDir::new().unwrap();
    outcome(tarn("certs").arg(dir.path()), "").unwrap();
    let transport = Transport::mutual_tls(dir.path()).unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let dialed = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (transport, dialed, listener.accept().await.unwrap().0)
}

async fn connected() -> (Socket, Socket) {
    let (transport, dialed, accepted) = dialed().await;
    tokio::try_join!(transport.as_client(dialed), transport.as_server(accepted)).unwrap()
}

#[tokio::test]
async fn what_was_read_ahead_during_the_greeting_is_not_lost() {
    let (mut client, mut server) = connected().await;
    server.write_all(b"welcome, and more").await.unwrap();
    client.read_exact(&mut [0; 9]).await.unwrap();
    let mut rest = [0; 8];
    client.hand_over().unwrap().read_exact(&mut rest).unwrap();
    assert_eq!(&rest, b"and more");
}

#[tokio::test]
async fn bytes_arrive_once_and_in_order_although_the_socket_keeps_filling() {
    let (client, server) = connected().await;
    let (mut client, mut server) = (client.hand_over().unwrap(), server.hand_over().unwrap());
    let sent: Vec<u8> = (0..8u32 << 20).flat_map(u32::to_le_bytes).collect();
    let (mut unsent, mut received, mut blocked) = (&sent[..], Vec::new(), 0);
    while received.len() < sent.len() {
        while let Ok(count @ 1..) = client.write(unsent) {
            unsent = &unsent[count..];
        }
        blocked += usize::from(!unsent.is_empty());
        assert_eq!(server.read_to_end(&mut received).unwrap_err().kind(), ErrorKind::WouldBlock);
    }
    assert!(blocked > 0 && received == sent);
}

#[tokio::test]
async fn only_a_caller_that_sends_plain_text_is_said_to_lack_tls() {
    for sent in ["", "a plain greeting"] {
        let (transport, mut caller, accepted) = dialed().await;
        caller.write_all(sent.as_bytes()).await.unwrap();
        caller.shutdown().await.unwrap();
        let complaint = transport.as_server(accepted).await.map(drop).unwrap_err().to_string();
        assert_eq!(complaint.contains("--tls"), !sent.is_empty(), "{complaint}");
    }
}

#[tokio::test]
async fn a_callers_handshake_is_not_the_work_of_the_thread_that_accepts() {
    let (transport, dialed, accepted) = dialed().await;
    let mut accepting = std::pin::pin!(transport.as_server(accepted));
    assert!(futures::poll!(&mut accepting).is_pending());
    // This needs the server's signature, and nothing polls the server meanwhile.
    let _client = transport.as_client(dialed).await.unwrap();
    accepting.await.unwrap();
}
