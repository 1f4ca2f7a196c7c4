//! Old messages go, and give their room back, but never those that the job may read again.

use crate::*;
use std::path::Path;
use std::time::SystemTime;
use tarn_connectors::Input;
use tarn_connectors::local::Retention;
use tarn_protocol::Epoch;

const HOUR: Duration = Duration::from_secs(3600);
const AN_HOUR: Retention = Retention { time: Some(HOUR), size_bytes: None };
const ONE_PARTITION: Limits = Limits { partitions: 1, ..LIMITS };

impl Served {
    /// Gives where the stream `in` starts afterwards.
    async fn expire(&self, retention: Retention, hour: u32, unread: &[String]) -> u64 {
        let inputs = Vec::from_iter(unread.is_empty().then_some("in"));
        self.store.expire(retention, SystemTime::UNIX_EPOCH + HOUR * hour, &inputs, unread).await.unwrap();
        self.clients().input.first_offset("in", 0).await.unwrap()
    }
}

#[tokio::test]
async fn input_goes_only_when_it_is_both_old_and_released() {
    let served = Served::with(ONE_PARTITION).await;
    let input = served.clients().input;
    served.append(&[b"a", b"b", b"c"], None).await.unwrap();
    assert_eq!(served.expire(AN_HOUR, 1, &[]).await, 0);
    input.publish_offsets("in", &[(0, 3)]).await.unwrap();
    assert_eq!(served.expire(AN_HOUR, 9, &[]).await, 0, "to have read it is not enough");

    input.release("in", &[(0, 2)]).await.unwrap();
    assert_eq!(served.expire(AN_HOUR, 9, &[]).await, 2);
    assert!(input.read("in", 0, 1).next().await.unwrap_err().to_string().contains("retention has deleted"));

    let served = served.stop().await.serve(ONE_PARTITION).await;
    let input = served.clients().input;
    assert_eq!(input.read("in", 0, 2).next().await.unwrap().message(0).value, b"c");
    served.append(&[b"d"], None).await.unwrap();
    input.release("in", &[(0, 4)]).await.unwrap();
    assert_eq!(served.expire(AN_HOUR, 9, &[]).await, 3, "the last is released, but new");
}

#[tokio::test]
async fn offsets_go_on_after_everything_is_deleted_and_the_store_restarts() {
    let (served, unread) = (Served::with(ONE_PARTITION).await, ["in".to_owned()]);
    served.append(&[b"a", b"b"], None).await.unwrap();
    assert_eq!([served.expire(AN_HOUR, 1, &unread).await, served.expire(AN_HOUR, 2, &unread).await], [0, 2]);

    let served = served.stop().await.serve(ONE_PARTITION).await;
    served.append(&[b"c"], None).await.unwrap();
    let batch = served.clients().input.read("in", 0, 2).next().await.unwrap();
    assert_eq!((batch.offset(0), batch.message(0).value), (2, &b"c"[..]));
}

#[tokio::test]
async fn the_folder_stays_near_the_size_that_is_asked_for() {
    let (served, unread) = (Served::with(ONE_PARTITION).await, ["in".to_owned()]);
    let (retention, mebibyte) = (Retention { time: None, size_bytes: Some(4 << 20) }, vec![7; 1 << 20]);
    for count in 1..=40_u64 {
        served.append(&[&mebibyte], None).await.unwrap();
        assert_eq!(served.expire(retention, 0, &unread).await, count.saturating_sub(4));
    }
    let files = |dir: &Path| dir.read_dir().unwrap().map(|file| file.unwrap().path());
    // The write-ahead log has a limit of its own.
    let tables = files(&served.place.dir.path().join("data/rocks")).filter(|it| it.extension() != Some("log".as_ref()));
    let size_bytes: u64 = tables.filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum();
    assert!(size_bytes < 12 << 20, "it has {size_bytes} bytes");
}

#[tokio::test]
async fn a_new_version_keeps_the_input_that_the_old_one_has_released() {
    let served = Served::with(ONE_PARTITION).await;
    let client =
        |generation| Client::new(served.place.address, Transport::PLAIN, served.job()).in_generation(Epoch(generation));
    let (old, new) = (client(0), client(7));
    served.append(&[b"a", b"b", b"c"], None).await.unwrap();
    served.expire(AN_HOUR, 1, &[]).await;
    old.release("in", &[(0, 3)]).await.unwrap();
    new.resume("in", &[]).await.unwrap();
    assert_eq!(served.expire(AN_HOUR, 9, &[]).await, 0);
    assert_eq!(served.expire(AN_HOUR, 9, &["in".into()]).await, 0, "even if the old version only wrote the stream");
    old.release("in", &[(0, 3)]).await.unwrap();
    assert_eq!(served.expire(AN_HOUR, 9, &[]).await, 0, "the old version's word comes too late");
    new.release("in", &[(0, 1)]).await.unwrap();
    assert_eq!(served.expire(AN_HOUR, 9, &[]).await, 1);
}

#[tokio::test]
async fn a_stream_that_the_job_no_longer_has_expires_once_the_new_version_has_a_checkpoint() {
    let served = Served::with(ONE_PARTITION).await;
    let new = Client::new(served.place.address, Transport::PLAIN, served.job()).in_generation(Epoch(7));
    let expire = async |hour| {
        served.store.expire(AN_HOUR, SystemTime::UNIX_EPOCH + HOUR * hour, &["in-v2"], &[]).await.unwrap();
        new.first_offset("in", 0).await.unwrap()
    };
    served.append(&[b"a", b"b"], None).await.unwrap();
    new.resume("in-v2", &[]).await.unwrap();
    assert_eq!([expire(1).await, expire(9).await], [0, 0], "the old version may yet be needed");
    new.release("in-v2", &[(0, 0)]).await.unwrap();
    assert_eq!(expire(9).await, 2);
}

#[tokio::test]
async fn a_new_limit_on_size_counts_what_the_log_already_holds() {
    for former in [None, Some(AN_HOUR), Some(Retention { time: None, size_bytes: Some(1 << 40) })] {
        let (served, unread, mebibyte) = (Served::with(ONE_PARTITION).await, ["in".to_owned()], vec![7; 1 << 20]);
        for _ in 0..20 {
            served.append(&[&mebibyte], None).await.unwrap();
        }
        if let Some(former) = former {
            assert_eq!(served.expire(former, 1, &unread).await, 0);
        }
        let served = served.stop().await.serve(ONE_PARTITION).await;
        assert_eq!(served.expire(Retention { time: None, size_bytes: Some(4 << 20) }, 1, &unread).await, 16);
    }
}

#[tokio::test]
async fn a_new_limit_on_size_takes_nothing_that_may_be_among_the_newest() {
    let (served, mebibyte) = (Served::with(ONE_PARTITION).await, vec![7; 1 << 20]);
    for stream in ["old"; 20].into_iter().chain(["in"; 3]) {
        served.append_to(stream, &[&mebibyte], None).await.unwrap();
    }
    let (served, unread) = (served.stop().await.serve(ONE_PARTITION).await, ["old", "in"].map(String::from));
    assert_eq!(served.expire(Retention { time: None, size_bytes: Some(4 << 20) }, 1, &unread).await, 0);
    assert_eq!(served.clients().input.first_offset("old", 0).await.unwrap(), 16);
}
