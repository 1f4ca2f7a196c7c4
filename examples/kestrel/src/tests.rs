//! Kestrel in one process, against a real risk service on a socket.

use crate::hash::{fold, mix};
use crate::{Arguments, kestrel, words};
use clap::Parser;
use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};
use tarn::Error;
use tarn::format::RawMessage;
use tarn::testing::TestRun;

const NONCE: u64 = 77;

fn answer(id: u64) -> u64 {
    NONCE << 32 | mix(id, NONCE) & 0xFFFF_FFFF
}

/// Starts a risk service that hangs up on its first `hang_ups` connections as soon as they ask something.
fn risk_service(hang_ups: usize) -> Result<String, Error> {
    let serve = |mut connection: TcpStream, hangs_up: bool| -> Result<(), Error> {
        connection.set_nodelay(true)?;
        let (mut requests, mut request) = (std::io::BufReader::new(connection.try_clone()?), [0; 16]);
        while requests.read_exact(&mut request).is_ok() && !hangs_up {
            let [tag, id] = words::read(&request)?;
            connection.write_all(&value([tag, answer(id)]))?;
        }
        Ok(())
    };
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    std::thread::spawn(move || {
        listener.incoming().flatten().enumerate().for_each(|(n, connection)| drop(serve(connection, n < hang_ups)));
    });
    Ok(address)
}

fn start(arguments: &str, parallelism: u32) -> Result<TestRun, Error> {
    let arguments = Arguments::try_parse_from(["kestrel"].into_iter().chain(arguments.split_whitespace()))?;
    TestRun::new(kestrel(arguments), parallelism)
}

fn value<const N: usize>(words: [u64; N]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}

fn pay(run: &mut TestRun, id: u64, [card, merchant, terminal]: [u64; 3]) {
    let payment = value([id, card, merchant, terminal, id + 1, 0, 1, 2, 3, 4, 5, 6]);
    run.send("payments", Some(&card.to_le_bytes()), &payment);
}

fn verdicts(run: &mut TestRun, count: usize) -> Result<Vec<[u64; 25]>, Error> {
    run.step_until(|run| run.written("verdicts") >= count)?;
    run.take("verdicts").iter().map(|message| words::read(&message.value)).collect()
}

#[test]
fn the_twelve_stages_run_in_five_parts_beside_the_source_of_flags() -> Result<(), Error> {
    let run = start("--prefix blue-", 2)?;
    let parts: Vec<_> = run.plan().vertices.iter().map(|vertex| vertex.stages.join(" ")).collect();
    let expected =
        "decode stamp|decode-flags|velocity sample lookup history|merge merchant|terminal|reorder score decide";
    assert_eq!(parts.join("|"), expected);
    assert_eq!(run.plan().name, "blue-kestrel");
    assert_eq!(run.plan().inputs().collect::<Vec<_>>(), ["blue-payments", "blue-flags"]);
    assert_eq!(run.plan().outputs, ["blue-rejects", "blue-verdicts"]);
    Ok(())
}

#[test]
fn a_first_verdict_has_every_field_in_its_place() -> Result<(), Error> {
    let mut run = start(&format!("--sample-permille 1000 --risk {}", risk_service(0)?), 3)?;
    run.send("flags", Some(&value([20])), &value([99, 20]));
    run.step()?;
    pay(&mut run, 7, [10, 20, 30]);
    run.step_until(|run| run.written("verdicts") == 1)?;
    let RawMessage { key, value: verdict, .. } = run.take("verdicts").remove(0);

    let [.., draw, _, _, _, _, _, _, _, _, _, _, jitter, _, _, _, _] = words::read::<25>(&verdict)?;
    let (now, evicted, risk, flag_chain) = (run.now_us(), mix(10, 0), answer(7), mix(0, 99));
    let card_chain = fold(0, [7, now, draw, risk, evicted]);
    let merchant_chain = fold(0, [7, card_chain, flag_chain, now]);
    let terminal_chain = fold(0, [7, merchant_chain, 1]);
    let verdict_chain = fold(0, [7, terminal_chain, jitter, 1, 2, 3, 4, 5, 6]);
    let expected = [
        value([7, 10, 20, 30, 8, 0, now, 1, evicted, draw, risk, card_chain]),
        value([1, flag_chain, 1, now, merchant_chain, 1, 1, terminal_chain]),
        value([jitter, 8, NONCE + 10 + 20 + jitter % 200, 0, verdict_chain]),
    ];
    assert_eq!((key, verdict), (Some(value([10])), expected.concat()));
    Ok(())
}

#[test]
fn invalid_inputs_are_rejected_as_they_came() -> Result<(), Error> {
    let mut run = start("", 1)?;
    let invalid = [
        ("payments", Some(value([1])), value([0; 12])),
        ("payments", None, vec![]),
        ("flags", Some(vec![]), vec![0; 17]),
    ];
    invalid.iter().for_each(|(stream, key, value)| run.send(stream, key.as_deref(), value));
    run.step()?;
    assert_eq!(run.take("rejects"), invalid.map(|(_, key, value)| RawMessage { key, value, ..RawMessage::default() }));
    assert_eq!(run.written("verdicts"), 0);
    Ok(())
}

#[test]
fn a_burst_ends_one_second_after_it_began() -> Result<(), Error> {
    let mut run = start("--sample-permille 0", 2)?;
    let mut bursts = Vec::new();
    for (id, pause_us) in (0..).zip([0, 999_999, 1, 1]) {
        run.advance(Duration::from_micros(pause_us));
        pay(&mut run, id, [id, id, 30]);
        bursts.push(verdicts(&mut run, 1)?[0][18]);
    }
    assert_eq!(bursts, [1, 2, 1, 2]);
    Ok(())
}

#[test]
fn a_lost_connection_is_retried() -> Result<(), Error> {
    let mut run = start(&format!("--sample-permille 1000 --lookup-timeout 50s --risk {}", risk_service(3)?), 1)?;
    pay(&mut run, 7, [1, 1, 1]);
    assert_eq!(verdicts(&mut run, 1)?[0][10], answer(7));
    Ok(())
}

#[test]
fn without_a_service_risk_is_one_and_only_after_the_whole_timeout() -> Result<(), Error> {
    let mut run = start(&format!("--sample-permille 1000 --lookup-timeout 300ms --risk {}", risk_service(999)?), 1)?;
    let sent = Instant::now();
    pay(&mut run, 7, [1, 1, 1]);
    assert_eq!(verdicts(&mut run, 1)?[0][10], 1);
    assert!(sent.elapsed() >= Duration::from_millis(300));
    Ok(())
}

#[test]
fn every_cards_chains_hold_through_cuts_and_crashes() -> Result<(), Error> {
    let mut run = start(&format!("--profile-bytes 32 --lookup-timeout 50s --risk {}", risk_service(0)?), 3)?;
    for id in 0..6000 {
        pay(&mut run, id, [mix(id, 1) % 50, mix(id, 2) % 20, mix(id, 3) % 300]);
        if id % 40 == 0 {
            run.advance(Duration::from_millis(30));
            run.step()?;
        }
        match id % 700 {
            100 | 300 => drop(run.cut()?),
            600 => run.crash()?,
            _ => {}
        }
    }
    let mut cards = BTreeMap::<u64, (Vec<u64>, u64, u64)>::new();
    let verdicts = verdicts(&mut run, 6000)?;
    assert_eq!(verdicts.len(), 6000);
    for [id, card, _, _, _, _, t_in, n, evicted, draw, risk, chain, .., terminal_chain, jitter, _, _, _, last] in
        verdicts
    {
        let (ids, card_chain, verdict_chain) = cards.entry(card).or_default();
        assert!(ids.last().is_none_or(|earlier| *earlier < id));
        ids.push(id);
        *card_chain = fold(*card_chain, [id, t_in, draw, risk, evicted]);
        *verdict_chain = fold(*verdict_chain, [id, terminal_chain, jitter, 1, 2, 3, 4, 5, 6]);
        assert_eq!((n, chain, last), (ids.len() as u64, *card_chain, *verdict_chain));
        assert_eq!(evicted, ids.iter().nth_back(4).map_or(mix(card, n - 1), |old| mix(*old, old + 1)));
        assert_eq!(risk, if draw % 1000 < 100 { answer(id) } else { 0 });
    }
    Ok(())
}

/// What the stages and their state cost, with no links, logs or standbys: 250,000 payments a second by the job's clock,
/// in steps of 2 ms. Run it with `cargo test --release -p kestrel -- --ignored --nocapture`.
#[test]
#[ignore = "it measures, and checks nothing"]
fn cost_of_a_payment() -> Result<(), Error> {
    const PAYMENTS: u64 = 2_000_000;
    let zipf = |word: u64, keys: f64, skew: f64| {
        let share = word as f64 / u64::MAX as f64;
        mix((1.0 + share * (keys.powf(1.0 - skew) - 1.0)).powf(1.0 / (1.0 - skew)) as u64, 0)
    };
    let mut run = start(&format!("--risk {}", risk_service(0)?), 2)?;
    for id in 1..=PAYMENTS {
        pay(&mut run, id, [zipf(mix(id, 1), 1e7, 0.8), zipf(mix(id, 2), 1e6, 0.9), zipf(mix(id, 3), 2e6, 0.7)]);
        if id % 500 == 0 {
            run.advance(Duration::from_millis(2));
            run.step()?;
            run.take("verdicts");
        }
        if id % 50_000 == 0 {
            run.cut()?;
        }
    }
    let costs_ns: Vec<_> = run.take_busy().iter().map(|busy| busy.as_nanos() / u128::from(PAYMENTS)).collect();
    for (cost_ns, vertex) in costs_ns.iter().zip(&run.plan().vertices) {
        println!("{cost_ns:5} ns  {}", vertex.stages.join(", "));
    }
    println!("{:5} ns  for each payment", costs_ns.iter().sum::<u128>());
    Ok(())
}
