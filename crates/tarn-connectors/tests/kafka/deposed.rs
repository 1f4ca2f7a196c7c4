//! A leader that does not know that it has been replaced.

use crate::slow::{read_frame, rewrite};
use crate::{Job, SHARED};
use kafka_protocol::messages::{ApiKey, MetadataResponse};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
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

/// A reader that confirms quiet, of a cluster in which so many of the two brokers are up, and the switch of [`serve`].
async fn reader_with(brokers_up: usize) -> (Box<dyn Reader>, Arc<AtomicBool>) {
    let (job, broker) = (Job::new().await, SHARED.endpoints.parse::<SocketAddr>().unwrap());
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
    let mut reader = Job { brokers: fronts[0].to_string(), ..job.clone() }.process().read(job.output(0), 0, 0);
    reader.confirm_quiet(std::time::Duration::from_secs(600));
    (reader, is_replaced)
}

#[tokio::test]
async fn a_leader_whose_successor_is_known_elsewhere_makes_no_partition_quiet() {
    let (mut reader, is_replaced) = reader_with(2).await;
    assert!(reader.poll().await.unwrap().is_none());
    is_replaced.store(true, SeqCst);
    // What the second broker has said stands for a moment.
    tokio::time::sleep(std::time::Duration::from_millis(250)).await;
    assert!(reader.poll().await.is_err(), "no broker leads in that epoch");
}

/// Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.
mod known_issues {
    /// brokers-9: it fetches nothing more until its question to the other broker has been given up.
    #[tokio::test]
    #[should_panic(expected = "the reader is held up")]
    async fn a_quiet_partition_is_still_fetched_while_every_other_broker_is_down() {
        let (mut reader, _) = super::reader_with(1).await;
        let answer = tokio::time::timeout(std::time::Duration::from_secs(5), reader.poll()).await;
        assert!(answer.is_ok(), "the reader is held up");
    }
}
