//! Claims in a bucket that cannot write on a condition, with swaps that overtake each other at every request.

use crate::checkpoints::s3_settings;
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use tarn_protocol::Claim;
use tarn_state::Checkpoints;
use tokio::sync::mpsc;

type Objects = Arc<Mutex<BTreeMap<String, Vec<u8>>>>;

/// One client's way to a bucket. Its requests wait until the test serves them.
struct Client {
    store: Checkpoints,
    requests: mpsc::UnboundedReceiver<TcpStream>,
}

fn client() -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let settings = s3_settings(&format!("http://{}", listener.local_addr().unwrap())).with_disable_bulk_delete(true);
    let (sender, requests) = mpsc::unbounded_channel();
    std::thread::spawn(move || listener.incoming().try_for_each(|socket| sender.send(socket.unwrap())));
    Client { store: Checkpoints::with_s3_settings("s3://bucket", "job", 1, settings).unwrap(), requests }
}

fn serve(objects: &Objects, socket: TcpStream) {
    let (mut socket, mut objects) = (BufReader::new(socket), objects.lock().unwrap());
    let head = Vec::from_iter((&mut socket).lines().map(Result::unwrap).take_while(|line| !line.is_empty()));
    let header = |name| head.iter().find_map(|line| line.strip_prefix(name));
    let mut sent = vec![0; header("content-length: ").map_or(0, |it| it.parse().unwrap())];
    socket.read_exact(&mut sent).unwrap();
    let words = Vec::from_iter(head[0].split(' '));
    let entry = |key| {
        format!("<Contents><Key>{key}</Key><Size>1</Size><LastModified>2030-01-01T00:00:00Z</LastModified></Contents>")
    };
    let (status, body) = match (words[0], words[1].strip_prefix("/bucket/")) {
        (_, None) => {
            let entries = String::from_iter(objects.keys().map(entry));
            ("200 OK", format!("<ListBucketResult>{entries}</ListBucketResult>").into())
        }
        ("PUT", _) if header("if-none-match: ").is_some() => ("501 Not Implemented", Vec::new()),
        ("PUT", Some(key)) => ("200 OK", objects.insert(key.to_owned(), sent).unwrap_or_default()),
        ("DELETE", Some(key)) => ("200 OK", objects.remove(key).unwrap_or_default()),
        (_, Some(key)) => objects
            .get(key)
            .map_or(("404 Not Found", b"<Code>NoSuchKey</Code>".into()), |bytes| ("200 OK", bytes.clone())),
    };
    let head = format!("HTTP/1.1 {status}\r\nConnection: close\r\nETag: 1\r\nContent-Length: {}\r\n\r\n", body.len());
    let _ = socket.get_mut().write_all(&[head.into_bytes(), body].concat());
}

/// What a leader does. Gives whether the claim is its own. Version 0 is what both histories descend from.
async fn take_claim(store: Checkpoints, own: Claim) -> bool {
    loop {
        match store.read_claim().await.unwrap() {
            (_, Some(claim)) if claim.version > 0 => return claim == own,
            (version, _) if store.swap_claim(version, own).await.unwrap() => return true,
            _ => {}
        }
    }
}

/// Serves a client until its `work` ends, or it has made `limit` more requests.
async fn advance(objects: &Objects, client: &mut Client, work: &mut Work, limit: usize) {
    for _ in 0..limit {
        let Work::Running(running) = work else { return };
        tokio::select! {
            has_claim = running => *work = Work::Done(has_claim.unwrap()),
            Some(socket) = client.requests.recv() => {
                let objects = objects.clone();
                tokio::task::spawn_blocking(move || serve(&objects, socket)).await.unwrap();
            }
        }
    }
}

enum Work {
    Running(tokio::task::JoinHandle<bool>),
    Done(bool),
}

fn begin(client: &Client, version: u64) -> Work {
    Work::Running(tokio::spawn(take_claim(client.store.clone(), Claim { version, ..Claim::default() })))
}

#[tokio::test]
async fn of_two_histories_that_claim_at_the_same_moment_just_one_succeeds_in_any_store() {
    let mut clients = [client(), client()];
    for seed in 0..300 {
        let (objects, mut random) = (Objects::default(), fastrand::Rng::with_seed(seed));
        if random.bool() {
            let mut shared = begin(&clients[0], 0);
            advance(&objects, &mut clients[0], &mut shared, usize::MAX).await;
        }
        let mut works = [begin(&clients[0], 1), begin(&clients[1], 2)];
        while works.iter().any(|work| matches!(work, Work::Running(_))) {
            let turn = random.usize(..2);
            advance(&objects, &mut clients[turn], &mut works[turn], random.usize(1..6)).await;
        }
        assert_eq!(works.iter().filter(|work| matches!(work, Work::Done(true))).count(), 1, "with seed {seed}");
    }
}

#[tokio::test]
async fn a_swap_that_is_broken_off_at_any_request_holds_nobody_up() {
    for requests in 1..8 {
        let (objects, mut dead, mut heir) = (Objects::default(), client(), client());
        let mut works = [begin(&dead, 0), begin(&heir, 1)];
        advance(&objects, &mut dead, &mut works[0], requests).await;
        advance(&objects, &mut heir, &mut works[1], 100).await;
        assert!(matches!(works[1], Work::Done(true)));
        assert_eq!(objects.lock().unwrap().len(), 1);
    }
}

#[tokio::test]
async fn a_store_whose_listings_lag_is_named_as_the_reason_why_no_swap_succeeds() {
    let Client { store, mut requests } = client();
    // Each request meets an empty bucket.
    std::thread::spawn(move || {
        std::iter::from_fn(|| requests.blocking_recv()).for_each(|socket| serve(&Objects::default(), socket));
    });
    let error = store.swap_claim(0, Claim::default()).await.unwrap_err();
    assert!(error.to_string().contains("the store's listing lacks it"), "{error}");
}
