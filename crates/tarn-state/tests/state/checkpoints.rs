//! Checkpoints in a folder, and in a real S3 server.

use crate::servers::Servers;
use crate::support::*;
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::ObjectStore;
use object_store::aws::AmazonS3Builder;
use object_store::azure::MicrosoftAzureBuilder;
use object_store::gcp::GoogleCloudStorageBuilder;
use object_store::local::LocalFileSystem;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write};
use std::sync::LazyLock;
use tarn_protocol::{Claim, Epoch, TaskId, Tick};
use tarn_state::{Checkpoints, Error, Result, Snapshot, SpreadCheckpoints, State};
use tempfile::TempDir;

pub const TASK: TaskId = TaskId(7);
pub const META: Bytes = Bytes::from_static(b"meta");
pub const BUCKET: &str = "tarnstatetests";

pub fn tick(epoch: u32, span: u32) -> Tick {
    Tick { epoch: Epoch(epoch), span, beat: 0 }
}

pub fn s3_settings(endpoint: &str) -> AmazonS3Builder {
    AmazonS3Builder::new().with_endpoint(endpoint).with_access_key_id("test").with_secret_access_key("test")
}

/// A server that has [`BUCKET`].
pub fn s3_address() -> &'static str {
    static S3: LazyLock<Servers> = LazyLock::new(|| Servers::start("s3", &[]));
    let address = S3.endpoints.trim_start_matches("http://");
    let mut server = std::net::TcpStream::connect(address).unwrap();
    write!(server, "PUT /{BUCKET} HTTP/1.0\r\nHost: {address}\r\nContent-Length: 0\r\n\r\n").unwrap();
    server.read_to_end(&mut Vec::new()).unwrap();
    address
}

/// An empty place for checkpoints, with a way to look at it from outside.
pub struct Place {
    pub checkpoints: Checkpoints,
    outside: Box<dyn ObjectStore>,
    folder: TempDir,
    complete: RefCell<BTreeSet<Tick>>,
}

impl Place {
    pub fn folder() -> Place {
        let folder = TempDir::new().unwrap();
        let checkpoints = Checkpoints::new(folder.path().to_str().unwrap(), "a job/with odd name", 1).unwrap();
        Place {
            checkpoints,
            outside: Box::new(LocalFileSystem::new_with_prefix(folder.path()).unwrap()),
            folder,
            complete: RefCell::default(),
        }
    }

    fn s3() -> Place {
        let endpoint = &format!("http://{}", s3_address());
        let folder = TempDir::new().unwrap();
        let prefix = folder.path().file_name().unwrap().to_str().unwrap();
        let url = format!("s3://{BUCKET}/{prefix}");
        let checkpoints = Checkpoints::with_s3_settings(&url, "a job", 1, s3_settings(endpoint)).unwrap();
        let bucket = s3_settings(endpoint).with_bucket_name(BUCKET).with_allow_http(true).build().unwrap();
        Place {
            checkpoints,
            outside: Box::new(object_store::prefix::PrefixStore::new(bucket, prefix)),
            folder,
            complete: RefCell::default(),
        }
    }

    pub fn all() -> impl Iterator<Item = Place> {
        [Place::folder(), Place::s3()].into_iter()
    }

    pub async fn objects(&self) -> BTreeMap<String, u64> {
        self.outside.list(None).map_ok(|object| (object.location.into(), object.size)).try_collect().await.unwrap()
    }

    pub async fn size_bytes(&self) -> u64 {
        self.objects().await.values().sum()
    }

    /// For a checkpoint that completes.
    pub async fn upload(&self, tick: Tick, snapshot: &Snapshot) {
        self.upload_in_vain(tick, snapshot).await;
        self.complete.borrow_mut().insert(tick);
    }

    /// For one that does not, or has yet to.
    pub async fn upload_in_vain(&self, tick: Tick, snapshot: &Snapshot) {
        let base = self.complete.borrow().range(..tick).next_back().copied().unwrap_or(Tick::ZERO);
        self.checkpoints.upload(TASK, tick, base, snapshot, META).await.unwrap();
    }

    pub async fn prune(&self, tick: Tick) {
        self.checkpoints.prune(tick, &[TASK]).await.unwrap();
    }

    pub async fn restore(&self, tick: Tick, worker: &Worker) -> Result<State> {
        let (snapshot, meta) = self.checkpoints.download(TASK, tick, &worker.folder).await?;
        assert_eq!(meta, META);
        State::open(&worker.pool, &snapshot)
    }

    async fn verify(&self, tick: Tick, keys: u32, version: u8) {
        let worker = Worker::new(ROOMY);
        verify(&mut self.restore(tick, &worker).await.unwrap(), 0..keys, version).unwrap();
    }
}

pub fn snapshot_of(state: &mut State, keys: u32, version: u8) -> Snapshot {
    write(state, 0..keys, version).unwrap();
    snapshot(state)
}

#[tokio::test]
async fn an_empty_or_small_state_is_one_object() {
    for place in Place::all() {
        let worker = Worker::new(ROOMY);
        for (span, keys) in [(1, 0), (3, 10)] {
            place.upload(tick(1, span), &snapshot_of(&mut worker.create(), keys, 1)).await;
            place.prune(tick(1, span)).await;
            assert_eq!(place.objects().await.len(), 1);
            place.verify(tick(1, span), keys, 1).await;
        }
    }
}

#[tokio::test]
async fn a_later_or_repeated_upload_adds_only_what_changed() {
    for place in Place::all() {
        let worker = Worker::new(ROOMY);
        let mut state = worker.create();
        place.upload(tick(1, 1), &snapshot_of(&mut state, 4000, 1)).await;
        let first_bytes = place.size_bytes().await;
        write(&mut state, 4000..4100, 1).unwrap();
        let second = snapshot(&mut state);
        tokio::join!(place.upload(tick(1, 3), &second), place.upload(tick(1, 3), &second));
        assert!(place.size_bytes().await - first_bytes < first_bytes / 30);
        place.prune(tick(1, 3)).await;
        place.verify(tick(1, 3), 4100, 1).await;
    }
}

#[tokio::test]
async fn pruning_keeps_the_store_from_growing_whether_or_not_the_state_has_spilled() {
    for memory_bytes in [ROOMY, 2 << 20] {
        for place in Place::all() {
            let worker = Worker::new(memory_bytes);
            let mut state = worker.create();
            for version in 1..=6 {
                let (now, snapshot) = (tick(1, 2 * u32::from(version) + 1), snapshot_of(&mut state, 4000, version));
                place.upload(now, &snapshot).await;
                place.prune(now).await;
                assert!(place.size_bytes().await < snapshot.size_bytes() + (32 << 10));
                place.verify(now, 4000, version).await;
            }
        }
    }
}

#[tokio::test]
async fn a_file_of_many_pieces_comes_back_whole() {
    for place in Place::all() {
        let (worker, value): (_, Vec<_>) =
            (Worker::new(ROOMY), (0..20_000_000).map(|place| (place % 251) as u8).collect());
        let mut state = worker.create();
        in_steps(&mut state, 0..1, |state, _, row| state.set(row, 0, &value)).unwrap();
        place.upload(tick(1, 1), &snapshot(&mut state)).await;
        let other = Worker::new(ROOMY);
        let mut restored = place.restore(tick(1, 1), &other).await.unwrap();
        in_steps(&mut restored, 0..1, |state, _, row| assert!(state.get(row, 0) == Some(&value))).unwrap();
    }
}

#[tokio::test]
async fn late_prunes_harm_neither_later_checkpoints_nor_those_that_use_an_abandoned_ones_files() {
    for place in Place::all() {
        let worker = Worker::new(ROOMY);
        let mut state = worker.create();
        for (span, keys) in [(1, 0..100), (3, 100..200), (5, 200..300), (7, 300..400)] {
            write(&mut state, keys, 1).unwrap();
            match span {
                3 | 7 => place.upload_in_vain(tick(1, span), &snapshot(&mut state)).await,
                _ => place.upload(tick(1, span), &snapshot(&mut state)).await,
            }
        }
        // Checkpoint 3 was abandoned, 7 is not complete yet, and a deposed coordinator prunes for 1.
        for span in [5, 1, 5] {
            place.prune(tick(1, span)).await;
        }
        place.verify(tick(1, 5), 300, 1).await;
        place.verify(tick(1, 7), 400, 1).await;
    }
}

#[tokio::test]
async fn a_primary_that_outlasts_an_epoch_stores_no_file_again() {
    for place in Place::all() {
        let worker = Worker::new(ROOMY);
        let snapshot = snapshot_of(&mut worker.create(), 400, 1);
        for now in [tick(1, 1), tick(2, 1), tick(3, 1)] {
            place.upload(now, &snapshot).await;
        }
        assert!(place.size_bytes().await < snapshot.size_bytes() + (32 << 10));
        place.prune(tick(2, 1)).await;
        place.verify(tick(3, 1), 400, 1).await;
    }
}

#[tokio::test]
async fn a_state_does_not_count_on_objects_of_an_epoch_before_another_primarys_checkpoint() {
    for prune_first in [true, false] {
        for place in Place::all() {
            let worker = Worker::new(ROOMY);
            place.upload(tick(1, 1), &snapshot_of(&mut worker.create(), 400, 1)).await;
            let mut standby = place.restore(tick(1, 1), &worker).await.unwrap();
            place.upload(tick(2, 1), &snapshot_of(&mut worker.create(), 400, 1)).await;
            if prune_first {
                place.prune(tick(2, 1)).await;
            }
            place.upload(tick(3, 1), &snapshot(&mut standby)).await;
            place.prune(tick(2, 1)).await;
            place.verify(tick(3, 1), 400, 1).await;
        }
    }
}

#[tokio::test]
async fn a_state_that_is_primary_for_a_second_time_does_not_count_on_what_it_uploaded_the_first() {
    for place in Place::all() {
        let worker = Worker::new(ROOMY);
        let mut state = worker.create();
        place.upload(tick(1, 1), &snapshot_of(&mut state, 400, 1)).await;
        place.upload(tick(2, 1), &snapshot_of(&mut worker.create(), 400, 1)).await;
        place.upload(tick(3, 1), &snapshot(&mut state)).await;
        place.prune(tick(2, 1)).await;
        place.verify(tick(3, 1), 400, 1).await;
    }
}

#[tokio::test]
async fn a_restored_state_neither_sends_its_files_again_nor_has_them_copied() {
    for place in Place::all() {
        let (worker, other) = (Worker::new(ROOMY), Worker::new(ROOMY));
        place.upload(tick(1, 1), &snapshot_of(&mut worker.create(), 400, 1)).await;
        let mut restored = place.restore(tick(1, 1), &other).await.unwrap();
        let snapshot = snapshot(&mut restored);
        files_under(other.disk.path()).iter().for_each(|path| remove(path));
        place.upload(tick(2, 1), &snapshot).await;
        assert!(place.size_bytes().await < snapshot.size_bytes() + (32 << 10));
        place.prune(tick(2, 1)).await;
        place.verify(tick(2, 1), 400, 1).await;
    }
}

#[tokio::test]
async fn what_a_zombie_uploads_does_no_harm_and_is_pruned() {
    for place in Place::all() {
        let worker = Worker::new(ROOMY);
        let (mut zombie, mut successor) = (worker.create(), worker.create());
        place.upload(tick(1, 1), &snapshot_of(&mut zombie, 400, 1)).await;
        place.upload(tick(2, 1), &snapshot_of(&mut successor, 400, 2)).await;
        place.prune(tick(2, 1)).await;
        let before = place.objects().await;
        let stale = snapshot_of(&mut zombie, 400, 3);
        tokio::join!(place.upload_in_vain(tick(1, 3), &stale), place.prune(tick(1, 1)));
        place.verify(tick(2, 1), 400, 2).await;
        place.prune(tick(2, 1)).await;
        assert_eq!(place.objects().await, before);
    }
}

#[tokio::test]
async fn damage_to_any_object_is_reported_by_its_name() {
    for damage in DAMAGES {
        for victim in ["files", "parts"] {
            let (place, worker) = (Place::folder(), Worker::new(ROOMY));
            place.upload(tick(1, 1), &snapshot_of(&mut worker.create(), 400, 1)).await;
            let files = files_under(place.folder.path());
            let path = files.iter().find(|path| path.iter().any(|folder| folder == victim)).unwrap();
            damage(path);
            let Err(Error::Checkpoint { file, .. }) = place.restore(tick(1, 1), &Worker::new(ROOMY)).await else {
                panic!("unseen")
            };
            assert!(file.ends_with(path.file_name().unwrap().to_str().unwrap()));
        }
    }
}

#[tokio::test]
async fn a_damaged_snapshot_makes_no_part() {
    for place in Place::all() {
        let worker = Worker::new(ROOMY);
        let mut state = worker.create();
        let snapshot = snapshot_of(&mut state, 400, 1);
        flip_middle(&files_under(worker.disk.path())[0]);
        assert!(matches!(
            place.checkpoints.upload(TASK, tick(1, 1), Tick::ZERO, &snapshot, META).await,
            Err(Error::Disk { .. })
        ));
        assert!(matches!(place.restore(tick(1, 1), &worker).await, Err(Error::Checkpoint { .. })));
    }
}

#[tokio::test]
async fn pruning_removes_what_a_dead_writer_left_half_written() {
    let (place, worker) = (Place::folder(), Worker::new(ROOMY));
    place.upload(tick(1, 1), &snapshot_of(&mut worker.create(), 1, 1)).await;
    let part = files_under(place.folder.path()).remove(0);
    std::fs::write(format!("{}#1", part.display()), "half").unwrap();
    place.upload(tick(2, 1), &snapshot_of(&mut worker.create(), 1, 1)).await;
    place.prune(tick(2, 1)).await;
    assert_eq!(files_under(place.folder.path()).len(), 1);
}

#[tokio::test]
async fn a_store_of_more_files_than_one_listing_has_is_inspected_and_pruned_by_folders() {
    let (place, worker) = (Place::folder(), Worker::new(ROOMY));
    let spread = SpreadCheckpoints::new(place.folder.path().to_str().unwrap(), "job", 1).unwrap();
    let (task, snapshot) = (TaskId(0), snapshot_of(&mut worker.create(), 100, 1));
    spread.of(task).upload(task, tick(2, 1), Tick::ZERO, &snapshot, META).await.unwrap();
    let needed = files_under(place.folder.path());
    for number in 0..1500 {
        // Earlier stored formats had no folders.
        let folder = needed[0].ancestors().nth(2).unwrap().join(["", "00000000", "80000000"][number % 3]);
        let name = format!("000001.00000001.0_0_{number:016x}{}", if number < 3 { "#1" } else { "" });
        std::fs::create_dir_all(&folder).and_then(|()| std::fs::write(folder.join(name), "old")).unwrap();
    }
    assert!(spread.flaws(tick(2, 1), 1).await.unwrap().is_empty());
    spread.prune(tick(2, 1), 1).await.unwrap();
    assert_eq!(files_under(place.folder.path()), needed);
}

#[tokio::test]
async fn a_store_that_is_away_is_told_apart_from_a_missing_checkpoint() {
    let away = Checkpoints::with_s3_settings("s3://bucket", "job", 1, s3_settings("http://127.0.0.1:1")).unwrap();
    let worker = Worker::new(ROOMY);
    assert!(matches!(away.download(TASK, tick(1, 1), &worker.folder).await, Err(Error::Unavailable(_))));
}

/// Google's XML interface is close enough to S3's for the same server to stand in, but for deletions.
#[tokio::test]
async fn a_google_bucket_holds_checkpoints() {
    let key = serde_json::json!({
        "gcs_base_url": format!("http://{}", s3_address()),
        "disable_oauth": true,
        "client_email": "",
        "private_key": "",
        "private_key_id": "",
    });
    let token = object_store::StaticCredentialProvider::new(object_store::gcp::GcpCredential { bearer: "test".into() });
    let settings = GoogleCloudStorageBuilder::new().with_service_account_key(key.to_string());
    let (mut place, worker) = (Place::s3(), Worker::new(ROOMY));
    let url = format!("gs://{BUCKET}/{}", place.folder.path().file_name().unwrap().display());
    let settings = settings.with_credentials(std::sync::Arc::new(token));
    place.checkpoints = Checkpoints::with_google_settings(&url, "a job", 1, settings).unwrap();
    for version in 1..=2 {
        let (now, snapshot) = (tick(1, version.into()), snapshot_of(&mut worker.create(), 400, version));
        place.upload(now, &snapshot).await;
        place.verify(now, 400, version).await;
    }
}

#[tokio::test]
async fn an_azure_container_is_asked_for_the_part_under_the_prefix() {
    let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let settings = MicrosoftAzureBuilder::new().with_endpoint(format!("http://{}", server.local_addr().unwrap()));
    let settings = settings.with_allow_http(true).with_account("test").with_access_key("dGVzdA==");
    let serving = std::thread::spawn(move || {
        let mut client = server.accept().unwrap().0;
        let lines = std::io::BufRead::lines(std::io::BufReader::new(&client)).map(Result::unwrap);
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        client
            .write_all(b"HTTP/1.1 404 \r\ncontent-length: 25\r\n\r\n<Code>BlobNotFound</Code>")
            .map(|()| head)
            .unwrap()
    });
    let store = Checkpoints::with_azure_settings("az://container/prefix", "job", 1, settings).unwrap();
    let part = "container/prefix/job/0000000000000001/parts/000001.00000001.0_7";
    let error = store.meta(TASK, tick(1, 1)).await.unwrap_err().to_string();
    assert!(error.contains(&format!("az://{part} is missing")), "{error}");
    assert_eq!(serving.join().unwrap()[0], format!("GET /{part} HTTP/1.1"));
}

#[test]
fn useless_addresses_are_refused() {
    for url in ["", "s3://", "s3:///prefix", "gs:///prefix", "az:///prefix", "ftp://host/folder"] {
        assert!(matches!(Checkpoints::new(url, "job", 1), Err(Error::Url { .. })), "{url}");
    }
    for url in ["../folder", "not/yet/there", "file:///folder/", "s3://bucket", "s3://bucket/prefix/"] {
        assert!(Checkpoints::new(url, "job", 1).is_ok(), "{url}");
    }
}

#[test]
fn transfers_can_be_spawned() {
    fn is_send(_: impl Send) {}
    let (place, worker) = (Place::folder(), Worker::new(ROOMY));
    is_send(place.checkpoints.upload(TASK, tick(1, 1), Tick::ZERO, &snapshot(&mut worker.create()), META));
    is_send(place.checkpoints.download(TASK, tick(1, 1), &worker.folder));
    is_send(place.checkpoints.prune(tick(1, 1), &[TASK]));
    is_send((worker.create().snapshot().ready(), worker.create(), worker.pool));
}

#[tokio::test]
async fn tasks_that_are_spread_over_two_stores_are_pruned_in_both() {
    let (places, worker) = ([Place::folder(), Place::folder()], Worker::new(ROOMY));
    let urls = places.each_ref().map(|place| place.folder.path().to_str().unwrap()).join(",");
    let (spread, snapshot) =
        (SpreadCheckpoints::new(&urls, "job", 1).unwrap(), snapshot_of(&mut worker.create(), 10, 1));
    for (task, span) in [(0, 1), (1, 1), (0, 2), (1, 2)] {
        spread.of(TaskId(task)).upload(TaskId(task), tick(1, span), Tick::ZERO, &snapshot, META).await.unwrap();
    }
    spread.prune(tick(1, 2), 2).await.unwrap();
    for place in places {
        assert_eq!(place.objects().await.len(), 1);
    }
}

#[tokio::test]
async fn a_store_that_is_named_twice_loses_no_file_of_the_last_checkpoint() {
    let (place, worker) = (Place::folder(), Worker::new(ROOMY));
    let spread = SpreadCheckpoints::new(&[place.folder.path().to_str().unwrap(); 2].join(","), "job", 1).unwrap();
    let tasks = [TaskId(0), TaskId(1)];
    for task in tasks {
        let snapshot = snapshot_of(&mut worker.create(), 100, 1);
        for (base, now) in [(Tick::ZERO, tick(1, 1)), (tick(1, 1), tick(1, 2))] {
            spread.of(task).upload(task, now, base, &snapshot, META).await.unwrap();
        }
    }
    spread.prune(tick(1, 2), 2).await.unwrap();
    for task in tasks {
        spread.of(task).download(task, tick(1, 2), &worker.folder).await.unwrap();
    }
}

#[tokio::test]
async fn a_file_whose_object_is_lost_or_cut_short_is_found_and_then_sent_again() {
    for damage in [remove, truncate] {
        let (place, worker) = (Place::folder(), Worker::new(ROOMY));
        let spread = SpreadCheckpoints::new(place.folder.path().to_str().unwrap(), "job", 1).unwrap();
        let (task, snapshot) = (TaskId(0), snapshot_of(&mut worker.create(), 100, 1));
        spread.of(task).upload(task, tick(1, 1), Tick::ZERO, &snapshot, META).await.unwrap();
        assert!(spread.flaws(tick(1, 1), 1).await.unwrap().is_empty());

        damage(&files_under(place.folder.path())[0]);
        let flaws = spread.flaws(tick(1, 1), 2).await.unwrap();
        assert!(flaws.iter().map(|flaw| (flaw.task.0, flaw.is_in_part)).eq([(0, false), (1, true)]), "{flaws:?}");
        spread.of(task).upload(task, tick(1, 2), tick(1, 1), &snapshot, META).await.unwrap();
        for mended in [tick(1, 1), tick(1, 2)] {
            spread.of(task).download(task, mended, &Worker::new(ROOMY).folder).await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_claim_is_replaced_only_at_its_present_version() {
    for place in Place::all() {
        let (store, claim) = (&place.checkpoints, |version| Claim { version, ..Claim::default() });
        assert_eq!(store.read_claim().await.unwrap(), (0, None));
        for version in 0..3 {
            assert!(store.swap_claim(version, claim(version)).await.unwrap());
        }
        for stale in 0..3 {
            assert!(!store.swap_claim(stale, claim(9)).await.unwrap());
        }
        assert_eq!(store.read_claim().await.unwrap(), (3, Some(claim(2))));
        assert_eq!(place.objects().await.len(), 1);
    }
}

/// Coordinators read every part, and a backlog puts megabytes of frames into each task's meta.
#[tokio::test]
async fn a_large_meta_stays_out_of_its_part_and_lasts_as_long() {
    for place in Place::all() {
        let worker = Worker::new(ROOMY);
        let (snapshot, store) = (snapshot_of(&mut worker.create(), 10, 1), &place.checkpoints);
        let meta = |span| Bytes::from(vec![span as u8; 1 << 20]);
        for (span, base) in [(1, Tick::ZERO), (2, tick(1, 1))] {
            store.upload(TASK, tick(1, span), base, &snapshot, meta(span)).await.unwrap();
        }
        place.prune(tick(1, 2)).await;
        let large = Vec::from_iter(place.objects().await.into_iter().filter(|(_, size_bytes)| *size_bytes > 64 << 10));
        assert!(matches!(&large[..], [(name, _)] if name.contains("/files/")), "{large:?}");
        assert!(store.meta(TASK, tick(1, 2)).await.unwrap() == meta(2));
        assert!(store.download(TASK, tick(1, 2), &worker.folder).await.unwrap().1 == meta(2));
    }
}

#[tokio::test]
async fn damage_to_a_large_meta_is_damage_to_its_part() {
    let (dir, worker, task) = (TempDir::new().unwrap(), Worker::new(ROOMY), TaskId(0));
    let stores = SpreadCheckpoints::new(dir.path().to_str().unwrap(), "job", 1).unwrap();
    let (snapshot, store) = (snapshot_of(&mut worker.create(), 10, 1), stores.of(task));
    store.upload(task, tick(1, 1), Tick::ZERO, &snapshot, vec![1; 1 << 20].into()).await.unwrap();
    let meta = files_under(dir.path()).into_iter().find(|path| path.to_string_lossy().ends_with("_META")).unwrap();
    for damage in [flip_middle, truncate, remove] {
        damage(&meta);
        assert!(matches!(store.meta(task, tick(1, 1)).await, Err(Error::Checkpoint { .. })));
    }
    let flaws = stores.flaws(tick(1, 1), 1).await.unwrap();
    assert!(matches!(&flaws[..], [flaw] if flaw.is_in_part), "{flaws:?}");
}
