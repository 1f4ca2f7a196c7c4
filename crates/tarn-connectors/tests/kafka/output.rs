//! Transactions, positions and claims, with the output read by a standard consumer.

use crate::Job;
use crate::conformance::streams::{commit, frame, ledger_key, position, role};
use crate::servers::{assert_fatal, eventually, settled};
use bytes::Bytes;
use tarn_connectors::kafka::Kafka;
use tarn_connectors::{ClaimStore, StoredClaim};
use tarn_connectors::{Error, Input, JobIdentity, Ledger, Message, Output, Position, Written};
use tarn_protocol::Role;

/// Leaves a message in the first stream and position 999 in an open transaction, as a writer that died would.
pub async fn leave_transaction_open(kafka: &Kafka, sink: Role) {
    let (mut writer, _) = kafka.open(sink).await.unwrap();
    let frames = [frame(0, b"key", ["never"]), frame(1, b"key", [vec![0; 1_100_000]])];
    assert_fatal(writer.commit(&frames, position(999)).await, "max.message.bytes");
    assert!(matches!(commit(&mut writer, "spent", 999).await, Err(Error::Unavailable(_))));
}

fn keyed_frame(keys: std::ops::Range<u32>) -> Bytes {
    keys.flat_map(|key| frame(0, key.to_string().as_bytes(), ["value"])).collect()
}

#[tokio::test]
async fn keys_go_where_a_java_producer_puts_them_and_stay_there_when_partitions_are_added() {
    let job = Job::new().await;
    let (mut writer, _) = job.claim().await.open(role(0, 1)).await.unwrap();
    writer.commit(&[keyed_frame(0..100)], position(1)).await.unwrap();
    let lines: Vec<_> = (0..100).map(|key| format!("{key}:value")).collect();
    job.outsider.produce(job.output(0), &lines, &["-p", "-1", "-X", "partitioner=murmur2"]);

    job.outsider.grow_topic(job.output(0), 7);
    let (mut writer, _) = job.process().open(role(0, 2)).await.unwrap();
    writer.commit(&[keyed_frame(0..100)], position(2)).await.unwrap();
    let mut places = job.outsider.consume(job.output(0), "%k in %p, headers [%h]");
    assert_eq!(places.len(), 300);
    places.sort();
    places.dedup();
    assert_eq!(places.len(), 100);
}

#[tokio::test]
async fn partitions_that_an_output_has_gained_are_warned_of_until_the_job_is_reshaped_and_uses_them() {
    let job = Job { options: Vec::new(), ..Job::new().await };
    job.claim().await;
    job.outsider.grow_topic(job.output(0), 7);
    let is_warned = async |kafka: &Kafka| {
        settled(async || kafka.unsafe_topics(&[]).await)
            .await
            .unwrap()
            .iter()
            .any(|it| it.contains("gained partitions"))
    };
    eventually("the job warns", async || is_warned(&job.process()).await.then_some(())).await;
    for (generation, widens_outputs) in [(5, false), (6, true)] {
        let kafka = job.process().in_generation(tarn_protocol::Epoch(generation));
        let open = async || {
            kafka.renew(&tarn_connectors::Renewal { widens_outputs, ..Default::default() }).await?;
            kafka.open(role(0, generation)).await
        };
        let (mut writer, _) = settled(open).await.unwrap();
        writer.commit(&[keyed_frame(0..100)], position(1)).await.unwrap();
        crate::late::await_written(&mut writer, 1).await.unwrap();
        writer.flush(1, true).await.unwrap();
        assert_eq!(job.outsider.consume(job.output(0), "%p").contains(&"6".to_owned()), widens_outputs);
        assert_eq!(is_warned(&kafka).await, !widens_outputs);
    }
}

#[tokio::test]
async fn messages_without_a_key_go_to_their_tasks_partition() {
    let job = Job::new().await;
    let (mut writer, _) = job.claim().await.open(role(5, 1)).await.unwrap();
    let mut frame = Vec::new();
    Written { stream: 1, message: Message::new(None, b"") }.append(&mut frame);
    writer.commit(&[frame.into()], position(1)).await.unwrap();
    assert_eq!(job.outsider.consume(job.output(1), "partition %p, sizes %K %S"), ["partition 2, sizes -1 0"]);
}

#[tokio::test]
async fn a_prepared_commit_may_go_to_other_partitions_and_is_fenced_like_any_other() {
    let job = Job::new().await;
    let (mut writer, _) = job.claim().await.open(role(0, 1)).await.unwrap();
    for (count, stream) in (1..).zip([0, 0, 0, 1, 1, 1]) {
        writer.prepare().await;
        writer.commit(&[frame(stream, b"key", [count.to_string()])], position(count)).await.unwrap();
    }
    writer.prepare().await;
    let (_, found) = job.process().open(role(0, 2)).await.unwrap();
    assert_eq!(found, position(6));
    assert!(writer.commit(&[frame(1, b"key", ["never"])], position(7)).await.is_err());
    assert_eq!([0, 1].map(|stream| job.outsider.consume(job.output(stream), "%s")), [["1", "2", "3"], ["4", "5", "6"]]);
}

#[tokio::test]
async fn a_commit_of_forty_megabytes_keeps_its_order() {
    let job = Job::new().await;
    let (mut writer, _) = job.claim().await.open(role(0, 1)).await.unwrap();
    let values: Vec<_> = (0..40_000).map(|index| format!("{index:01000}")).collect();
    let frames: Vec<_> = values.chunks(64).map(|values| frame(0, b"key", values)).collect();
    writer.commit(&frames, position(1)).await.unwrap();
    assert!(job.outsider.consume(job.output(0), "%s") == values);
}

#[tokio::test]
async fn batches_shrink_to_fit_a_topic_with_a_small_limit() {
    let job = Job::new().await;
    job.outsider.create_topic(job.output(0), 1, &[("max.message.bytes", "20000")]);
    let kafka = job.claim().await;
    let values: Vec<_> = (0..200).map(|index| format!("{index:01000}")).collect();
    let attempt = async || {
        let (mut writer, _) = kafka.open(role(0, 1)).await.unwrap();
        writer.commit(&[frame(0, b"key", &values)], position(1)).await.ok()
    };
    eventually("the batches fit", attempt).await;
    assert!(job.outsider.consume(job.output(0), "%s") == values);
}

#[tokio::test]
async fn a_stale_sink_that_opens_late_fences_the_owner_who_opens_again_and_loses_nothing() {
    let job = Job::new().await;
    let (kafka, zombie) = (job.claim().await, job.process());
    let (mut owner, _) = kafka.open(role(0, 2)).await.unwrap();
    commit(&mut owner, "one", 1).await.unwrap();
    let (mut stale, _) = zombie.open(role(0, 1)).await.unwrap();
    assert_eq!(commit(&mut owner, "two", 2).await, Err(Error::Fenced));

    let (mut owner, at) = kafka.open(role(0, 2)).await.unwrap();
    assert_eq!(at, position(1));
    assert_eq!(commit(&mut stale, "stale", 2).await, Err(Error::Fenced));
    commit(&mut owner, "two", 2).await.unwrap();
    assert_eq!(job.outsider.consume(job.output(0), "%s"), ["one", "two"]);
}

/// Tasks 0, 4, 8 and 12 of the job share partition 0 of its positions topic.
#[tokio::test]
async fn positions_survive_summaries_and_are_read_past_a_neighbours_open_transaction() {
    let job = Job::new().await;
    let kafka = job.claim().await;
    let (mut seldom, _) = kafka.open(role(4, 1)).await.unwrap();
    commit(&mut seldom, "seldom", 1).await.unwrap();
    leave_transaction_open(&kafka, role(8, 1)).await;
    let (mut busy, _) = kafka.open(role(0, 1)).await.unwrap();
    for count in 1..=1100 {
        busy.commit(&[], position(count)).await.unwrap();
    }
    let first_offset = async || kafka.first_offset(&job.own_topic("positions"), 0).await.unwrap();
    eventually("the partition is shortened", async || (first_offset().await > 0).then_some(())).await;

    let successor = job.process();
    for (task, expected) in [(0, position(1100)), (4, position(1)), (12, Position::default()), (8, Position::default())]
    {
        assert_eq!(successor.open(role(task, 2)).await.unwrap().1, expected, "task {task}");
    }
    assert_eq!(job.outsider.consume(job.output(0), "%s"), ["seldom"]);
}

#[tokio::test]
#[ignore = "takes minutes"]
async fn a_writer_goes_on_when_its_producer_has_used_up_its_32767_epochs() {
    let job = Job::new().await;
    let kafka = job.claim().await;
    let (mut writer, _) = kafka.open(role(0, 1)).await.unwrap();
    let values: Vec<_> = (0..33_000).map(|count| count.to_string()).collect();
    for (count, value) in (1..).zip(&values) {
        commit(&mut writer, value, count).await.unwrap();
    }
    assert_eq!(kafka.open(role(0, 2)).await.unwrap().1, position(33_000));
    assert!(job.outsider.consume(job.output(0), "%s") == values);
}

#[tokio::test]
async fn a_position_that_was_deleted_is_not_taken_for_nothing_committed() {
    let job = Job::new().await;
    let kafka = job.claim().await;
    commit(&mut kafka.open(role(0, 1)).await.unwrap().0, "one", 1).await.unwrap();
    assert_eq!(kafka.open(role(0, 2)).await.unwrap().1, position(1));
    job.outsider.delete_before(&job.own_topic("positions"), 3);
    assert_fatal(kafka.open(role(0, 3)).await, "other than Tarn has deleted");

    for which in ["positions", "ledger"] {
        job.outsider.delete_topic(&job.own_topic(which));
        job.outsider.create_topic(&job.own_topic(which), 4, &[]);
    }
    let restarted = job.process();
    let (opened, read, claimed) =
        tokio::join!(kafka.open(role(0, 4)), Ledger::read(&kafka, ledger_key(0)), restarted.claim(false));
    for outcome in [opened.map(drop), read.map(drop), claimed] {
        assert_fatal(outcome, "has been deleted");
    }
}

#[tokio::test]
async fn a_job_starts_afresh_on_other_topics_on_emptied_ones_or_when_told_as_the_error_says() {
    let job = Job::new().await;
    let rerun = |instance: u64, outputs: &[String]| {
        let mut rerun = job.clone();
        (rerun.identity.instance, rerun.identity.outputs) = (instance, outputs.to_vec());
        rerun
    };
    let run = async |job: &Job| {
        let (mut writer, at) = job.claim().await.open(role(0, 1)).await.unwrap();
        assert_eq!(at, Position::default(), "it found an earlier run's position");
        commit(&mut writer, "one", 1).await.unwrap();
    };
    let outputs = &job.identity.outputs;
    run(&job).await;
    run(&rerun(1, &[format!("{}-other", job.identity.name)])).await;

    assert_fatal(rerun(2, outputs).process().claim(true).await, &job.own_topic("claims"));
    job.outsider.delete_topic(&job.own_topic("claims"));
    run(&rerun(2, outputs)).await;

    outputs.iter().for_each(|output| job.outsider.delete_topic(output));
    run(&rerun(3, outputs)).await;
    assert_eq!(job.outsider.consume(job.output(0), "%s"), ["one"]);
    // The run that had the deleted topics would write to the new ones, were it left its claim.
    let superseded = rerun(2, outputs).process();
    assert_eq!(superseded.read_claim().await.unwrap(), StoredClaim { version: 1, value: Bytes::new() });
    assert_fatal(superseded.claim(false).await, "another run");
}

#[tokio::test]
async fn of_swaps_from_one_version_exactly_one_wins_even_once_old_claims_are_trimmed() {
    let job = Job::new().await;
    let rivals = [job.claim().await, job.process(), job.process()];
    for version in 0..40 {
        let value = |rival: usize| Bytes::from(format!("{version} {rival}"));
        let swaps = rivals.iter().enumerate().map(|(rival, kafka)| kafka.swap_claim(version, value(rival)));
        let won = futures::future::try_join_all(swaps).await.unwrap();
        assert_eq!(won.iter().filter(|won| **won).count(), 1);
        let value = value(won.iter().position(|won| *won).unwrap());
        assert_eq!(rivals[0].read_claim().await.unwrap(), StoredClaim { version: version + 1, value });
    }
    assert!(!rivals[0].swap_claim(3, "late".into()).await.unwrap());
}

#[tokio::test]
async fn an_earlier_runs_ledger_is_deleted_once_its_claims_are_and_no_sooner() {
    let job = Job::new().await;
    let rerun = |instance: u64| {
        let outputs = vec![format!("{}-{instance}", job.identity.name)];
        Job { identity: JobIdentity { instance, outputs, ..job.identity.clone() }, ..job.clone() }
    };
    let has_ledger = |job: &Job| job.outsider.count_partitions(&job.own_topic("ledger")) > 0;
    job.claim().await;
    rerun(1).claim().await;
    assert!(has_ledger(&job));

    job.outsider.delete_topic(&job.own_topic("claims"));
    rerun(2).claim().await;
    eventually("the ledger is gone", async || (!has_ledger(&job)).then_some(())).await;
    assert!(has_ledger(&rerun(1)));
}

#[tokio::test]
async fn an_output_that_is_read_afresh_as_an_input_can_still_be_written() {
    let job = Job::new().await;
    job.claim().await;
    for (generation, is_replaced) in [(5, false), (6, true)] {
        if is_replaced {
            job.outsider.delete_topic(job.output(0));
            job.outsider.create_topic(job.output(0), 1, &[]);
        }
        let kafka = job.process().in_generation(tarn_protocol::Epoch(generation));
        let renewal = tarn_connectors::Renewal { forgotten_inputs: vec![job.output(0).into()], ..Default::default() };
        let open = async || {
            kafka.renew(&renewal).await?;
            kafka.claim(false).await?;
            kafka.open(role(0, generation)).await
        };
        eventually("the sink opens", async || open().await.ok()).await;
    }
}

#[tokio::test]
async fn a_backlog_is_committed_in_transactions_that_start_small() {
    let job = Job::new().await;
    let (mut writer, _) = job.claim().await.open(role(0, 1)).await.unwrap();
    // The last is too large for its topic, and so ends its transaction as a timeout would.
    let frames = [300_000, 300_000, 300_000, 1_100_000].map(|size_bytes| frame(0, b"key", [vec![b'x'; size_bytes]]));
    assert_fatal(writer.commit(&frames, position(4)).await, "max.message.bytes");
    assert_eq!(settled(async || job.process().open(role(0, 2)).await).await.unwrap().1.count, 2);
    assert_eq!(job.outsider.consume(job.output(0), "%S"), ["300000"; 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transaction_that_reaches_a_topic_with_other_partitions_is_not_committed() {
    let job = Job::new().await;
    let (mut writer, _) = job.claim().await.open(role(0, 1)).await.unwrap();
    writer.commit(&[keyed_frame(0..100)], position(1)).await.unwrap();
    writer.prepare().await;
    job.outsider.delete_topic(job.output(0));
    let committing = tokio::spawn(async move { writer.commit(&[keyed_frame(0..100)], position(2)).await });
    // The commit must find the topic gone before it finds the new one.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    job.outsider.create_topic(job.output(0), 7, &[]);
    assert!(committing.await.unwrap().is_err());
    assert_eq!(settled(async || job.process().open(role(0, 2)).await).await.unwrap().1.count, 1);
    assert!(job.outsider.consume(job.output(0), "%k").is_empty());
}

#[tokio::test]
async fn nor_is_one_that_follows_a_quiet_spell_in_which_its_topic_was_created_again() {
    let job = Job::new().await;
    let (mut writer, _) = job.claim().await.open(role(0, 1)).await.unwrap();
    writer.commit(&[keyed_frame(0..100)], position(1)).await.unwrap();
    job.outsider.delete_topic(job.output(0));
    job.outsider.create_topic(job.output(0), 7, &[]);
    // Each partition has its leader by the time that it has been read.
    assert!(job.outsider.consume(job.output(0), "%k").is_empty());
    assert!(writer.commit(&[keyed_frame(0..100)], position(2)).await.is_err());
    assert_eq!(settled(async || job.process().open(role(0, 2)).await).await.unwrap().1.count, 1);
    assert!(job.outsider.consume(job.output(0), "%k").is_empty());
}
