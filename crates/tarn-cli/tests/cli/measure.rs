//! Measures the launcher's store: `cargo test --release --test cli measure -- --ignored --nocapture`.
//!
//! Open-loop load goes in by HTTP. Stand-ins for workers read it, write the ledger and commit a longer message for
//! each, as a job would. HTTP readers follow that output. Only the launcher's own CPU time is counted.

use crate::*;
use axum::body::Body;
use axum::http::Request;
use bytes::Bytes;
use futures::StreamExt;
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use std::net::SocketAddr;
use tarn_connectors::local::{self, packed};
use tarn_connectors::{Input, JobIdentity, Ledger, Message, Output, Position, Written};
use tarn_protocol::{Epoch, LedgerKey, Role, TaskId};
use tokio::task::JoinSet;

const PARTITIONS: u32 = 4;
const SECONDS: u64 = 10;
const REQUESTS_PER_SECOND: u64 = 500;
const COMMIT_INTERVAL: Duration = Duration::from_millis(10);

type Http = Client<HttpConnector, Body>;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it measures, and asserts nothing about speed"]
async fn the_store_under_load() {
    for messages_per_second in [0, 10_000, 100_000, 400_000, 1_000_000] {
        let dir = TempDir::new().unwrap();
        let launcher = Launcher::start(&dir, &format!("--partitions {PARTITIONS}"));
        let log = || std::fs::read_to_string(dir.path().join("worker-1.log")).ok();
        let store =
            eventually("it logs", || log()?.lines().find_map(|it| it.strip_prefix("TARN_LOCAL=")?.parse().ok()));
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let http: Http = Client::builder(hyper_util::rt::TokioExecutor::new()).build(connector);

        let _workers: JoinSet<()> = (0..PARTITIONS).map(|partition| copy(store, partition)).collect();
        let _readers: JoinSet<()> = (0..PARTITIONS).map(|it| follow(http.clone(), launcher.url.clone(), it)).collect();
        let cpu_before = cpu_time(launcher.child.id());
        let mut waits = load(&http, &launcher.url, messages_per_second / REQUESTS_PER_SECOND).await;
        let cpu = cpu_time(launcher.child.id()) - cpu_before;

        waits.sort();
        let [p50, p99, max] = [50, 99, 100].map(|percent| waits.get(waits.len().saturating_sub(1) * percent / 100));
        let (_, streams) = launcher.request("GET /streams", &[], b"");
        let streams: Value = serde_json::from_slice(&streams).unwrap();
        let copied: u64 = streams[1]["ends"].as_array().unwrap().iter().filter_map(Value::as_u64).sum();
        println!("{messages_per_second}/s: {copied} copied, CPU {cpu:?}, append p50 {p50:?} p99 {p99:?} max {max:?}");
    }
}

/// The time from when each request was due until it was confirmed.
async fn load(http: &Http, url: &str, messages_per_request: u64) -> Vec<Duration> {
    let mut ticks = tokio::time::interval(Duration::from_secs(1) / REQUESTS_PER_SECOND as u32);
    let mut requests = JoinSet::new();
    for number in 0..SECONDS * REQUESTS_PER_SECOND {
        let (due, mut body) = (ticks.tick().await, Vec::new());
        for key in number * messages_per_request..(number + 1) * messages_per_request {
            packed::append(&mut body, Message::new(Some(&key.to_le_bytes()), &[1; 96]));
        }
        if !body.is_empty() {
            let request =
                Request::post(format!("{url}/streams/in/messages")).header("Content-Type", packed::MEDIA_TYPE);
            let answer = http.request(request.body(body.into()).unwrap());
            requests.spawn(async move {
                let answer = answer.await.unwrap();
                assert_eq!(answer.status(), 200);
                axum::body::to_bytes(Body::new(answer.into_body()), 1000).await.unwrap();
                due.elapsed()
            });
        }
    }
    requests.join_all().await
}

async fn copy(store: SocketAddr, partition: u32) {
    let job =
        JobIdentity { name: "idle".into(), instance: 1, outputs: vec!["out".into()], tasks: PARTITIONS, workers: 1 };
    let (client, task) =
        (local::Client::new(store, tarn_connectors::transport::Transport::PLAIN, job), TaskId(partition));
    let (mut writer, _) = client.open(Role { task, since: Epoch(1) }).await.unwrap();
    let mut reader = Input::read(&client, "in", partition, 0);
    loop {
        let (mut frame, mut commit_at) = (Vec::new(), None);
        while commit_at.is_none_or(|at| Instant::now() < at) {
            let batch = reader.next().await.unwrap();
            commit_at.get_or_insert(Instant::now() + COMMIT_INTERVAL);
            for index in 0..batch.len() {
                Written { stream: 0, message: Message::new(batch.message(index).key, &[2; 200]) }.append(&mut frame);
            }
        }
        client.append(&[(LedgerKey { task, group: task.0 }, Bytes::from_static(&[3; 500]))]).await.unwrap();
        writer.commit(&[frame.into()], Position::default()).await.unwrap();
    }
}

async fn follow(http: Http, url: String, partition: u32) {
    let request = Request::get(format!("{url}/streams/out/messages?partition={partition}&follow=true"));
    let answer = http.request(request.header("Accept", packed::MEDIA_TYPE).body(Body::empty()).unwrap()).await;
    Body::new(answer.unwrap().into_body()).into_data_stream().count().await;
}

fn cpu_time(pid: u32) -> Duration {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    // User and system time, in hundredths of a second.
    let ticks: u64 = stat.split(' ').skip(13).take(2).map(|field| field.parse::<u64>().unwrap()).sum();
    Duration::from_millis(10 * ticks)
}
