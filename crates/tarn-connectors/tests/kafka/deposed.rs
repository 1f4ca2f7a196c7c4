//! A leader that does not know that it has been replaced.

use crate::slow::{read_frame, rewrite};
use crate::{Job, SHARED};
use kafka_protocol::messages::{ApiKey, MetadataResponse};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use tarn_connectors::{Input, Reader};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};

/// Shows the one broker as two. Once `is_replaced` is set, the second says that every partition has a later leader.
async fn serve(mut client: TcpStream, fronts: [SocketAddr; 2], is_replaced: Arc<AtomicBool>) -> std::io::Result<()> {
    let (mut broker, is_second) = (TcpStream::connect(&SHARED.endpoints).await?, client.local_addr()? == fronts[1]);
    loop {
        let request = read_frame(&mut client).await?;
        broker.write_all(&request).await?;
        let mut response = read_frame(&mut broker).await?;
        if request[5] == ApiKey::Metadata as u8 {
            response = rewrite(response, request[7].into(), |it: &mut MetadataResponse| {
                it.brokers[0].port = fronts[0].port().into();
                it.brokers.push(it.brokers[0].clone().with_node_id(99.into()).with_port(fronts[1].port().into()));
                let partitions = it.topics.iter_mut().flat_map(|topic| &mut topic.partitions);
                partitions.for_each(|it| it.leader_epoch += i32::from(is_second && is_replaced.load(SeqCst)));
            });
        }
        client.write_all(&response).await?;
    }
}

/// A topic and a reader that confirms its quiet, in a cluster in which so many of the two brokers are up, and the switch of
/// [`serve`].
async fn reader_with(brokers_up: usize) -> (Job, String, Box<dyn Reader>, Arc<AtomicBool>) {
    let (job, broker) = (Job::new().await, SHARED.endpoints.parse::<SocketAddr>().unwrap());
    let topic = format!("{}-input", job.identity.name);
    job.outsider.create_topic(&topic, 1, &[]);
    job.claim().await;
    let listen = async || TcpListener::bind((broker.ip(), 0)).await.unwrap();
    let (listeners, is_replaced) = ([listen().await, listen().await], Arc::new(AtomicBool::new(false)));
    let fronts = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
    for (listener, is_replaced) in listeners.into_iter().take(brokers_up).map(|it| (it, is_replaced.clone())) {
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(serve(client, fronts, is_replaced.clone()));
            }
        });
    }
    let mut reader = Job { brokers: fronts[0].to_string(), ..job.clone() }.process().read(&topic, 0, 0);
    reader.confirm_quiet(Duration::from_secs(600));
    (job, topic, reader, is_replaced)
}

#[tokio::test]
async fn a_leader_whose_successor_is_known_elsewhere_makes_no_partition_quiet() {
    let (_job, _, mut reader, is_replaced) = reader_with(2).await;
    assert!(reader.poll().await.unwrap().is_none());
    is_replaced.store(true, SeqCst);
    // What the second broker has said stands for a moment.
    tokio::time::sleep(Duration::from_millis(250)).await;
    assert!(reader.poll().await.is_err(), "no broker leads in that epoch");
}

#[tokio::test]
async fn a_quiet_partition_is_still_fetched_and_is_not_idle_while_every_other_broker_is_down() {
    let (job, topic, mut reader, _) = reader_with(1).await;
    for round in 0..2 {
        let answer = tokio::time::timeout(Duration::from_millis(1500), reader.poll()).await;
        assert!(answer.is_err(), "with no second opinion, it has answered {answer:?}");
        job.outsider.produce(&topic, &[format!("key:{round}")], &[]);
        // A reader that waited for the other broker would give that question up first, with an error.
        assert_eq!(reader.poll().await.map(|batch| batch.map(|it| it.len())), Ok(Some(1)));
    }
}
