//! The risk service, as a process.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::process::{Child, Command, Stdio};
use std::thread;
use tarn_bench::contract::risk_answer;

struct Service {
    process: Child,
    address: String,
}

impl Service {
    fn start(mood: &str) -> Service {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tarn-bench"));
        command.args(["risk", "--listen", "127.0.0.1:0", "--moods-from-stdin", "--mood", mood]);
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let address = BufReader::new(process.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        Service { process, address }
    }

    /// Asks about one id this many times, and returns the answers by tag.
    fn ask(&self, id: u64, calls: u64) -> HashMap<u64, u64> {
        let connection = TcpStream::connect(&self.address).unwrap();
        let requests: Vec<u8> = (0..calls).flat_map(|tag| [tag, id]).flat_map(u64::to_le_bytes).collect();
        let mut replies = Vec::new();
        thread::scope(|scope| {
            scope.spawn(|| {
                _ = requests.chunks(1001).try_for_each(|part| (&connection).write_all(part));
                _ = connection.shutdown(Shutdown::Write);
            });
            _ = (&connection).read_to_end(&mut replies);
        });
        replies
            .as_chunks()
            .0
            .iter()
            .map(|&reply| u128::from_le_bytes(reply))
            .map(|it| (it as u64, (it >> 64) as u64))
            .collect()
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

#[test]
fn every_pipelined_call_gets_a_fresh_answer_of_its_own() {
    let answers = Service::start("normal").ask(77, 500_000);
    assert!((0..500_000).all(|tag| answers[&tag] == risk_answer(77, (answers[&tag] >> 32) as u32)));
    assert!((1..10).any(|tag| answers[&tag] != answers[&0]));
}

#[test]
fn a_service_that_is_away_answers_nothing_until_it_is_back() {
    let mut service = Service::start("away");
    assert!(service.ask(1, 10).is_empty());
    writeln!(service.process.stdin.as_mut().unwrap(), "slow 10ms").unwrap();
    tarn_bench::patience::wait_for("answers", || Ok((service.ask(1, 10).len() == 10).then_some(()))).unwrap();
}
