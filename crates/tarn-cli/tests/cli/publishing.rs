//! Publishing a source's offsets, which nothing else may wait for.

use crate::servers::{Broker, Servers};
use crate::*;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::spawn;

const OFFSET_COMMIT: u8 = 8;

/// Passes on every request but one that publishes offsets.
fn relay(mut client: TcpStream, broker: &str, has_held: &AtomicBool) -> io::Result<()> {
    let mut broker = TcpStream::connect(broker)?;
    let (mut answers, mut back) = (broker.try_clone()?, client.try_clone()?);
    spawn(move || io::copy(&mut answers, &mut back));
    loop {
        let mut head = [0; 6];
        client.read_exact(&mut head)?;
        if head[5] == OFFSET_COMMIT {
            has_held.store(true, SeqCst);
            return io::copy(&mut client, &mut io::sink()).map(drop);
        }
        let mut request = head.to_vec();
        request.resize(4 + u32::from_be_bytes(*head.first_chunk().unwrap()) as usize, 0);
        client.read_exact(&mut request[head.len()..])?;
        broker.write_all(&request)?;
    }
}

#[test]
fn a_timed_source_reads_on_while_its_offsets_cannot_be_published() {
    let (listener, has_held) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(AtomicBool::new(false)));
    let address = listener.local_addr().unwrap();
    let advertised = format!("advertised.listeners=PLAINTEXT://{address}");
    let kafka = Broker(Servers::start("kafka", &["--heap", "256m", "--set", &advertised]));
    let (broker, holds) = (kafka.0.endpoints.clone(), has_held.clone());
    spawn(move || {
        for client in listener.incoming().flatten() {
            let (broker, holds) = (broker.clone(), holds.clone());
            spawn(move || relay(client, &broker, &holds));
        }
    });
    kafka.create_topic("visits", 1);

    let dir = TempDir::new().unwrap();
    let flags = format!("--kafka {address} --kafka-option request.timeout.ms=240000 --workers 2 --parallelism 1");
    let launcher = Launcher::start_as(&dir, &mut tarn_run_job(dir.path(), &flags, &example("visits"), ""));
    launcher.await_state("running");
    eventually("offsets are being published", || has_held.load(SeqCst).then_some(()));
    for second in 1..=3 {
        kafka.send("visits", &format!(r#"{{"key": "k", "value": {{"user": 1, "page": "home", "second": {second}}}}}"#));
        eventually("the visit has been read", || {
            let watermark_us = &launcher.status()["vertices"][0]["event_time"][0]["watermark_us"];
            watermark_us.as_u64().filter(|it| *it > (second - 1) * 1_000_000)
        });
    }
}
