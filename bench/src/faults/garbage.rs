//! Nonsense for every port that the engine listens on, and bad requests for its HTTP.

use super::RUN_UP;
use crate::contract::Payment;
use crate::run::{Options, Report, Run};
use crate::transport::Batch;
use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

const BINARY: &str = "Content-Type: application/vnd.tarn.messages\r\n";
const LINES: &str = "Content-Type: application/x-ndjson\r\n";

pub fn run(name: &str, options: Options) -> Result<Report> {
    let mut report = Run::conduct(name, &options, |run| {
        let (pids, addresses) = (run.engine.pids()?, run.engine.listening_addresses()?);
        ensure!(addresses.len() >= pids.len(), "{} processes listen on only {addresses:?}", pids.len());
        let mut random = SmallRng::seed_from_u64(run.seed);
        // These stay open to the end, in case anything waits for the rest of a frame.
        let mut left_open = Vec::new();
        for &address in &addresses {
            for nonsense in nonsense(&mut random) {
                drop(send(address, &nonsense)?);
                left_open.push(send(address, &nonsense[..nonsense.len().min(11)])?);
            }
        }
        let http = run.engine.url.trim_start_matches("http://").parse()?;
        // If all requests were turned away for their common headers, the refusals below would show nothing.
        let response = response_on(send(http, &request("GET /streams", "", 0, &[]))?);
        ensure!(response.starts_with("HTTP/1.1 200"), "a sound request got {response:?}");
        for (what, request) in bad_requests() {
            expect_refusal(send(http, &request)?).with_context(|| format!("a request with {what}"))?;
        }
        for promised_bytes in [1000, 1 << 40] {
            drop(send(http, &request("POST /streams/payments/messages", BINARY, promised_bytes, &good_payment()))?);
        }
        run.hold(RUN_UP)?;
        run.catch_up()?;
        ensure!(run.engine.pids()? == pids, "the engine's processes were {pids:?}, and are no longer");
        Ok(())
    })?;
    report.expect(report.takeovers + report.rollbacks == 0, "garbage set off a recovery");
    Ok(report)
}

/// It knows nothing of the engine's frames, so it tries the shapes that frames commonly have.
fn nonsense(random: &mut SmallRng) -> Vec<Vec<u8>> {
    let mut noise = |length: usize| (0..length).map(|_| random.random()).collect::<Vec<u8>>();
    let mut all = vec![vec![], vec![0; 4096], vec![0xFF; 4096], noise(3), noise(256 << 10)];
    all.push(b"GET /nowhere HTTP/1.1\r\nHost: x\r\n\r\n".to_vec());
    for length in [1_u32, 16, 1000, 1 << 24, 1 << 31] {
        for prefix in [length.to_le_bytes(), length.to_be_bytes()] {
            all.push([&prefix[..], &noise(1100)].concat());
        }
    }
    all
}

fn send(address: SocketAddr, bytes: &[u8]) -> Result<TcpStream> {
    let mut connection = TcpStream::connect(address).with_context(|| format!("{address} no longer listens"))?;
    connection.set_write_timeout(Some(Duration::from_secs(10)))?;
    connection.set_read_timeout(Some(Duration::from_secs(60)))?;
    // To hang up on nonsense is a fine answer.
    _ = connection.write_all(bytes);
    Ok(connection)
}

/// It goes in front of most flaws. If it were appended, the checker would find a verdict for no input.
fn good_payment() -> Vec<u8> {
    let mut batch = Batch::default();
    batch.push(Some(&[7; 8]), &Payment { id: 7, card: 7, amount: 7, ..Payment::default() }.encode());
    batch.as_bytes().to_vec()
}

fn request(line: &str, headers: &str, promised_bytes: usize, body: &[u8]) -> Vec<u8> {
    let headers = format!("Host: localhost\r\nConnection: close\r\n{headers}Content-Length: {promised_bytes}\r\n");
    [format!("{line} HTTP/1.1\r\n{headers}\r\n").as_bytes(), body].concat()
}

fn bad_requests() -> Vec<(&'static str, Vec<u8>)> {
    let good = &good_payment()[..];
    let post = |stream: &str, headers: &str, body: &[u8]| {
        request(&format!("POST /streams/{stream}/messages"), headers, body.len(), body)
    };
    let pay = |headers: &str, body: &[u8]| post("payments", headers, body);
    let read = |query: &str| request(&format!("GET /streams/verdicts/messages?{query}"), "", 0, &[]);
    vec![
        ("a message cut short", pay(BINARY, &[good, &good[..50]].concat())),
        ("a header cut short", pay(BINARY, &[good, &[1, 0, 0]].concat())),
        ("a key of 4 GB", pay(BINARY, &[good, &[0xFE, 0xFF, 0xFF, 0xFF, 0, 0, 0, 0]].concat())),
        ("a value of 4 GB", pay(BINARY, &[good, &[0, 0, 0, 0, 0xFF, 0xFF, 0xFF, 0xFF]].concat())),
        ("a line that is not JSON", pay(LINES, b"{\"value\": \"good\"}\n{\"value\": \n")),
        ("a line that is not text", pay(LINES, b"{\"value\": \"\xFF\xFE\"}\n")),
        ("a line of a million brackets", pay(LINES, &[b"{\"value\": ", &[b'['; 1_000_000][..]].concat())),
        ("an unknown media type", pay("Content-Type: image/png\r\n", good)),
        ("a client but no sequence", pay(&format!("{BINARY}Tarn-Client: x\r\n"), good)),
        ("a sequence that is no number", pay(&format!("{BINARY}Tarn-Client: x\r\nTarn-Sequence: -1\r\n"), good)),
        ("an unknown stream", post("paymints", BINARY, good)),
        ("a path for a stream", post("..%2F..%2Fpayments", BINARY, good)),
        ("an output stream", post("verdicts", BINARY, good)),
        ("an unknown partition", read("partition=4000000000")),
        ("an offset that is no number", read("partition=0&from=soon")),
    ]
}

fn response_on(mut connection: TcpStream) -> String {
    let mut response = Vec::new();
    _ = connection.read_to_end(&mut response);
    String::from_utf8_lossy(&response).into_owned()
}

fn expect_refusal(connection: TcpStream) -> Result<()> {
    let response = response_on(connection);
    let is_explained = response.split_once("\r\n\r\n").is_some_and(|(_, body)| !body.trim().is_empty());
    ensure!(response.starts_with("HTTP/1.1 4") && is_explained, "it got {response:?}, and no clear refusal");
    Ok(())
}
