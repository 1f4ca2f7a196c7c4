//! The control: the job's bytes through the job's brokers, with no engine. Its waits are what Kafka and the machines cost.

use super::plan::Plan;
use super::wire;
use crate::clock::now_us;
use crate::contract::{Flag, Payment, Stream, Verdict};
use crate::transport::{Batch, Message, Stop};
use anyhow::Result;
use std::thread;

/// Plays relay number `place`, until it fails.
pub fn run(plan: &Plan, place: usize) -> Result<()> {
    wire::connect(plan.judge_address()?)?;
    let stop = &Stop::default();
    thread::scope(|scope| {
        // A few flags are owed a reject.
        let flags = (place == 0).then(|| scope.spawn(|| copy(plan, Stream::Flags, 0, 1, stop)));
        let payments = copy(plan, Stream::Payments, place, plan.relays.len(), stop);
        flags.map_or(Ok(()), |flags| flags.join().expect("a relay does not panic")).and(payments)
    })
}

/// Answers a share of one input, until that fails or `stop` is raised. It then raises `stop`.
fn copy(plan: &Plan, input: Stream, place: usize, sharers: usize, stop: &Stop) -> Result<()> {
    let (topics, partitions) = (plan.topics(), plan.share_of(input, place, sharers));
    let answer_all = || {
        let pipeline = |stream: Stream| topics.pipeline(stream.name(), plan.linger);
        let (verdicts, rejects) = (pipeline(Stream::Verdicts)?, pipeline(Stream::Rejects)?);
        let (mut batch, mut outcome) = (Batch::default(), Ok(()));
        topics.read_many(input.name(), &partitions, Some(stop), |_, message| {
            batch.clear();
            let output = match answer(input, message, &mut batch) {
                Some(Stream::Verdicts) => &verdicts,
                Some(_) => &rejects,
                None => return,
            };
            if let Err(error) = output.push(&batch) {
                outcome = Err(error);
                stop.raise();
            }
        })?;
        outcome
    };
    let outcome = answer_all();
    stop.raise();
    outcome
}

/// Adds the answer to an input, if it is owed one, and says where that goes. A verdict has only the payment's own fields,
/// and the time.
pub fn answer(input: Stream, message: Message<'_>, batch: &mut Batch) -> Option<Stream> {
    match (input, Payment::decode(message.value)) {
        (Stream::Flags, _) if message.value.len() == Flag::BYTES => None,
        (Stream::Payments, Some(Payment { id, card, merchant, terminal, amount, sent_us, .. })) if amount > 0 => {
            let t_in = now_us();
            let verdict =
                Verdict { id, card, merchant, terminal, amount, sent_us, t_in, t_merchant: t_in, ..Verdict::default() };
            batch.push(message.key, &verdict.encode());
            Some(Stream::Verdicts)
        }
        _ => {
            batch.push(message.key, message.value);
            Some(Stream::Rejects)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::streaming::Answers;
    use crate::workload::{Input, Shape, Workload};
    use clap::{Args, Command, FromArgMatches};

    #[test]
    fn a_relay_gives_just_the_answers_that_are_owed() {
        let shape = Shape::augment_args(Command::new("shape")).get_matches_from(["shape"]);
        let mut workload = Workload::new(7, &Shape::from_arg_matches(&shape).unwrap()).unwrap();
        workload.set_rate(0, 1_000_000);
        let (mut owed, mut given) = (Answers::default(), Answers::default());
        let is_rare = |number: &u64| *number < 2000 || matches!(workload.input(*number), Input::Invalid(_));
        for number in (0..500_000).filter(is_rare) {
            let (input, mut sent, mut answers) = (workload.input(number), Batch::default(), Batch::default());
            owed.add_owed(&input);
            input.write(&mut sent);
            let output = answer(workload.stream_of(number), sent.messages().next().unwrap(), &mut answers);
            match (output, answers.messages().next()) {
                (Some(Stream::Verdicts), Some(it)) => given.add_verdict(Verdict::decode(it.value).unwrap().id),
                (_, reject) => reject.into_iter().for_each(|reject| given.add_reject(reject)),
            }
        }
        assert!(owed.count() > owed.verdicts(), "the load had no invalid input");
        assert_eq!(given, owed);
    }
}
