//! What only S3 does: it keeps unfinished uploads, and refuses requests.

use crate::checkpoints::{BUCKET, META, TASK, s3_address, s3_settings, snapshot_of, tick};
use crate::support::*;
use futures::TryStreamExt;
use object_store::aws::AmazonS3;
use object_store::multipart::MultipartStore;
use object_store::path::Path as ObjectPath;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use tarn_protocol::Tick;
use tarn_state::{Checkpoints, Error, Result, Scrub, Snapshot};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

const KEYS: u32 = 4000;
const DENIED: (u16, &str) = (403, "<Error><Code>AccessDenied</Code></Error>");
const SLOW_DOWN: (u16, &str) = (503, "<Error><Code>SlowDown</Code></Error>");

/// Given a request's first line, gives the status and the body with which to answer in the server's place.
type Rule = Box<dyn FnMut(&str) -> Option<(u16, String)> + Send>;

/// A task with one complete checkpoint, in a real server behind a proxy.
struct Task {
    store: Checkpoints,
    rule: Arc<Mutex<Rule>>,
    /// Bypasses the proxy.
    outside: AmazonS3,
    prefix: String,
    snapshot: Snapshot,
    _worker: Worker,
}

impl Task {
    async fn new() -> Task {
        let (server, proxy) = (s3_address(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let prefix = format!("{:x}", fastrand::u64(..));
        let settings = s3_settings(&format!("http://{}", proxy.local_addr().unwrap()));
        let store = Checkpoints::with_s3_settings(&format!("s3://{BUCKET}/{prefix}"), "a job", 1, settings).unwrap();
        let rule = Arc::new(Mutex::new(Box::new(|_: &str| None) as Rule));
        let shared = rule.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = proxy.accept().await {
                tokio::spawn(relay(client, server, shared.clone()));
            }
        });
        let outside = s3_settings(&format!("http://{server}")).with_bucket_name(BUCKET).with_allow_http(true);
        let worker = Worker::new(ROOMY);
        let snapshot = snapshot_of(&mut worker.create(), KEYS, 1);
        store.upload(TASK, tick(1, 1), Tick::ZERO, &snapshot, META).await.unwrap();
        Task { store, rule, outside: outside.build().unwrap(), prefix, snapshot, _worker: worker }
    }

    fn answer(&self, rule: impl FnMut(&str) -> Option<(u16, String)> + Send + 'static) {
        *self.rule.lock() = Box::new(rule);
    }

    fn refuse(&self, (status, body): (u16, &'static str), mut is_refused: impl FnMut(&str) -> bool + Send + 'static) {
        self.answer(move |request| is_refused(request).then(|| (status, body.to_owned())));
    }

    /// Makes the checkpoint at this span, and prunes for it.
    async fn checkpoint(&self, span: u32) -> Result<()> {
        self.store.upload(TASK, tick(1, span), tick(1, span - 1), &self.snapshot, META).await.unwrap();
        self.store.prune(tick(1, span), &[TASK]).await
    }

    async fn objects(&self, kind: &str) -> Vec<ObjectPath> {
        let listed = self.outside.list(Some(&self.path("a job", 1, kind)));
        listed.map_ok(|object| object.location).try_collect().await.unwrap()
    }

    fn path(&self, job: &str, instance: u64, rest: &str) -> ObjectPath {
        ObjectPath::parse(format!("{}/{job}/{instance:016x}/{rest}", self.prefix)).unwrap()
    }

    async fn begin_upload(&self, object: ObjectPath) -> (ObjectPath, String) {
        let id = self.outside.create_multipart(&object).await.unwrap();
        (object, id)
    }

    /// One that a dead worker has left, for a checkpoint that was given up.
    async fn leave_upload(&self) -> (ObjectPath, String) {
        self.begin_upload(self.path("a job", 1, &old_file())).await
    }

    async fn is_open(&self, (object, id): &(ObjectPath, String)) -> bool {
        let mut server = TcpStream::connect(s3_address()).await.unwrap();
        let request = format!("GET /{BUCKET}?uploads HTTP/1.0\r\nHost: {}\r\n", s3_address());
        server.write_all(format!("{request}Authorization: AWS test:test\r\n\r\n").as_bytes()).await.unwrap();
        let mut listing = String::new();
        server.read_to_string(&mut listing).await.unwrap();
        assert!(listing.contains("ListMultipartUploadsResult"), "{listing}");
        listing.contains(object.as_ref()) && listing.contains(id)
    }
}

fn old_file() -> String {
    format!("files/e0000000/000001.00000000.0_7_{:016x}", fastrand::u64(..))
}

/// Serves one request.
async fn relay(client: TcpStream, server: &str, rule: Arc<Mutex<Rule>>) -> std::io::Result<()> {
    let (mut client, mut head) = (BufReader::new(client), String::new());
    while client.read_line(&mut head).await? > "\r\n".len() {}
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
    client.read_exact(&mut body).await?;
    let answer = rule.lock()(head.lines().next().unwrap_or_default());
    if let Some((status, body)) = answer {
        let answer = format!(
            "HTTP/1.1 {status} \r\nconnection: close\r\netag: 1\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        );
        return client.write_all(answer.as_bytes()).await;
    }
    let mut server = TcpStream::connect(server).await?;
    server.write_all(&[head.trim_end().as_bytes(), b"\r\nconnection: close\r\n\r\n", &body].concat()).await?;
    tokio::io::copy(&mut server, &mut client).await.map(drop)
}

fn lists_uploads(request: &str) -> bool {
    request.starts_with("GET") && request.contains("uploads=")
}

#[tokio::test]
async fn pruning_aborts_the_uploads_that_no_checkpoint_can_need_and_no_others() {
    let task = Task::new().await;
    let left = [task.leave_upload().await, task.leave_upload().await];
    let mut kept = Vec::new();
    for object in [
        // It is being sent again.
        task.objects("files").await.remove(0),
        task.path("a job", 1, "files/e0000000/000001.00000002.0_7_0123456789abcdef"),
        task.path("a job", 1, "files/e0000000/000001.00000003.0_7_0123456789abcdef"),
        task.path("a job", 1, "files/notes"),
        task.path("a job", 1, &format!("files/another job/0000000000000001/{}", old_file())),
        task.path("a job", 2, &old_file()),
        task.path("a job too", 1, &old_file()),
    ] {
        kept.push(task.begin_upload(object).await);
    }
    task.checkpoint(2).await.unwrap();
    for upload in &left {
        assert!(!task.is_open(upload).await, "{upload:?} is left");
    }
    for upload in &kept {
        assert!(task.is_open(upload).await, "{upload:?} was aborted");
    }
}

#[tokio::test]
async fn uploads_on_every_page_are_aborted_though_one_has_ended_since() {
    let task = Task::new().await;
    let (ended, left) = ((task.path("a job", 1, &old_file()), "ended".to_owned()), task.leave_upload().await);
    let pages = [vec![ended], vec![left.clone(), (task.path("b job", 1, &old_file()), "foreign".to_owned())]];
    task.answer(move |request| {
        if request.starts_with("DELETE") && request.contains("uploadId=ended") {
            return Some((404, "<Error><Code>NoSuchUpload</Code></Error>".to_owned()));
        }
        assert!(!request.contains("upload-id-marker=foreign"), "it lists on past the job's folder");
        let page = &pages[usize::from(request.contains("upload-id-marker=ended"))];
        let upload = |(key, id): &(_, _)| format!("<Upload><Key>{key}</Key><UploadId>{id}</UploadId></Upload>");
        let uploads = String::from_iter(page.iter().map(upload));
        lists_uploads(request).then(|| (200, format!("<Page><IsTruncated>true</IsTruncated>{uploads}</Page>")))
    });
    task.checkpoint(2).await.unwrap();
    assert!(!task.is_open(&left).await);
}

#[tokio::test]
async fn a_bucket_that_refuses_to_list_or_abort_uploads_is_still_pruned_and_the_right_is_named() {
    let task = Task::new().await;
    let left = task.leave_upload().await;
    let aborts: fn(&str) -> bool = |request| request.starts_with("DELETE") && request.contains("uploadId=");
    for (span, is_refused, right) in
        [(2, aborts, "s3:AbortMultipartUpload"), (3, lists_uploads, "s3:ListBucketMultipartUploads")]
    {
        task.refuse(DENIED, is_refused);
        let error = task.checkpoint(span).await.unwrap_err().to_string();
        assert!(error.contains(right) && error.contains("AccessDenied") && !error.contains("X-Amz"), "{error}");
        assert_eq!(task.objects("parts").await.len(), 1);
    }
    task.answer(|_| None);
    task.checkpoint(4).await.unwrap();
    assert!(!task.is_open(&left).await);
}

#[tokio::test]
async fn a_checkpoint_takes_no_more_requests_for_many_files_than_for_few() {
    let (task, worker) = (Task::new().await, Worker::new(ROOMY));
    let (mut state, mut span) = (worker.create(), 1);
    let mut count_with = async |files: u32| {
        for file in 0..files {
            write(&mut state, 400 * file..400 * (file + 1), files as u8).unwrap();
            snapshot(&mut state);
        }
        let (snapshot, requests) = (snapshot(&mut state), Arc::new(Mutex::new(0)));
        assert!(snapshot.list().files().len() >= files as usize);
        // The first sends the files, and the second is counted.
        for counted in [Arc::default(), requests.clone()] {
            task.refuse(DENIED, move |_| {
                *counted.lock() += 1;
                false
            });
            span += 1;
            task.store.upload(TASK, tick(1, span), tick(1, span - 1), &snapshot, META).await.unwrap();
            task.store.prune(tick(1, span), &[TASK]).await.unwrap();
        }
        *requests.lock()
    };
    assert_eq!(count_with(1).await, count_with(20).await);
}

fn reads_a_file(request: &str) -> bool {
    request.starts_with("GET") && request.contains("/files/")
}

#[tokio::test]
async fn a_refused_reading_is_not_taken_for_damage() {
    let task = Task::new().await;
    let store = task.store.clone().with_full_scrub();
    let upload = || store.upload(TASK, tick(1, 2), tick(1, 1), &task.snapshot, META);
    task.refuse(DENIED, reads_a_file);
    let (object, error) = (task.objects("files").await.remove(0), upload().await.unwrap_err());
    assert!(matches!(&error, Error::Unavailable(why) if why.contains(object.as_ref())), "{error}");

    task.refuse(DENIED, |request| request.starts_with("PUT") && request.contains("/files/"));
    upload().await.expect("no file is sent again");

    // The remedy that the error gives. The store refuses only the old object, and the new one must be read back.
    let is_replaced = Mutex::new(false);
    task.refuse(DENIED, move |request| {
        *is_replaced.lock() |= request.starts_with("PUT") && request.contains("/files/");
        reads_a_file(request) && !*is_replaced.lock()
    });
    task.outside.delete(&object).await.unwrap();
    upload().await.unwrap();
    assert_eq!(task.objects("files").await, [object]);
}

#[tokio::test]
async fn an_object_that_goes_missing_as_it_is_read_back_is_sent_again() {
    let task = Task::new().await;
    let (store, sent) = (task.store.clone().with_full_scrub(), Arc::new(Mutex::new(false)));
    let shared = sent.clone();
    task.refuse((404, "<Error><Code>NoSuchKey</Code></Error>"), move |request| {
        *shared.lock() |= request.starts_with("PUT") && request.contains("/files/");
        reads_a_file(request) && !*shared.lock()
    });
    store.upload(TASK, tick(1, 2), tick(1, 1), &task.snapshot, META).await.unwrap();
    assert!(*sent.lock());
}

#[tokio::test]
async fn a_busy_store_may_refuse_one_piece_again_and_again_and_no_work_starts_over() {
    const REFUSALS: u32 = 4;
    let (task, worker) = (Task::new().await, Worker::new(ROOMY));
    let (mut state, value) = (worker.create(), Vec::from_iter((0..10_000_000).map(|place| (place % 251) as u8)));
    in_steps(&mut state, 0..1, |state, _, row| state.set(row, 0, &value)).unwrap();
    let snapshot = snapshot(&mut state);
    let counts = Arc::new(Mutex::new(HashMap::<&str, u32>::new()));
    let shared = counts.clone();
    task.refuse(SLOW_DOWN, move |request| {
        let kinds = [
            ("PUT", "partNumber=2"),
            ("HEAD", "/files/"),
            ("GET", "/files/e"),
            ("GET", "list-type"),
            ("GET", "uploads="),
        ];
        let kind = kinds.into_iter().find(|(method, word)| request.starts_with(method) && request.contains(word));
        kind.is_some_and(|(_, word)| {
            *shared.lock().entry(word).and_modify(|count| *count += 1).or_insert(1) <= REFUSALS
        })
    });
    task.store.upload(TASK, tick(2, 1), tick(1, 1), &snapshot, META).await.unwrap();
    task.store.prune(tick(2, 1), &[TASK]).await.unwrap();
    let other = Worker::new(ROOMY);
    let (snapshot, _) = task.store.download(TASK, tick(2, 1), &other.folder).await.unwrap();
    in_steps(&mut tarn_state::State::open(&other.pool, &snapshot).unwrap(), 0..1, |state, _, row| {
        assert!(state.get(row, 0) == Some(&value))
    })
    .unwrap();
    let counts = counts.lock();
    assert_eq!(counts.values().filter(|count| **count > REFUSALS).count(), 5, "{counts:?}");
}

#[test]
fn a_download_never_uses_a_connection_that_was_opened_at_low_priority() {
    use std::io::{BufRead, Write};
    let (server, (note, askers)) = (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), std::sync::mpsc::channel());
    let settings = s3_settings(&format!("http://{}", server.local_addr().unwrap()));
    let store = Checkpoints::with_s3_settings("s3://bucket", "a job", 1, settings).unwrap();
    std::thread::spawn(move || {
        for (client, note) in server.incoming().flatten().zip(std::iter::repeat(note)) {
            std::thread::spawn(move || {
                for _ in std::io::BufReader::new(&client).lines().map_while(|line| line.ok()).filter(String::is_empty) {
                    note.send(client.peer_addr().unwrap()).unwrap();
                    (&client).write_all(b"HTTP/1.1 404 \r\ncontent-length: 22\r\n\r\n<Code>NoSuchKey</Code>").unwrap();
                }
            });
        }
    });
    // Each runtime is kept, and so are its connections.
    let _runtimes = [tarn_threads::give_way, || ()].map(|start| {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let (runtime, store) =
            (builder.worker_threads(1).enable_all().on_thread_start(start).build().unwrap(), store.clone());
        let read = runtime.block_on(runtime.spawn(async move { store.meta(TASK, tick(1, 1)).await }));
        assert!(matches!(read, Ok(Err(Error::Checkpoint { .. }))), "{read:?}");
        runtime
    });
    assert_ne!(askers.recv().unwrap(), askers.recv().unwrap());
}

#[tokio::test]
async fn a_full_scrub_writes_again_each_new_object_that_the_store_confirmed_and_did_not_keep() {
    let (task, mut written) = (Task::new().await, std::collections::HashSet::new());
    task.refuse((200, ""), move |it| it.starts_with("PUT") && it.contains("/files/") && written.insert(it.to_owned()));
    let (worker, store, scrub) = (Worker::new(ROOMY), task.store.clone().with_full_scrub(), Scrub::default());
    let (snapshot, meta) = (snapshot_of(&mut worker.create(), KEYS, 2), bytes::Bytes::from(vec![7; 1 << 20]));
    let upload = || store.upload_files(TASK, tick(1, 2), tick(1, 1), &snapshot, meta.clone(), &scrub);
    for what in ["the file", "the meta"] {
        assert!(matches!(upload().await, Err(Error::Unavailable(_))), "{what} was not read back");
    }
    store.upload_part(&upload().await.unwrap()).await.unwrap();
    assert_eq!(store.download(TASK, tick(1, 2), &Worker::new(ROOMY).folder).await.unwrap().1, meta);
}

#[tokio::test]
async fn nor_does_a_claim_start_over_in_a_busy_store() {
    let (task, mut requests) = (Task::new().await, 0..);
    task.refuse(SLOW_DOWN, move |_| matches!(requests.next(), Some(1..=4)));
    assert!(task.store.swap_claim(0, Default::default()).await.unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_one_fault_at_any_request_is_overcome() {
    use crate::saboteur::{Fault, Target};
    async fn persist<T>(call: impl AsyncFn() -> Result<T>) -> T {
        loop {
            match call().await {
                Err(Error::Unavailable(_)) => tokio::time::sleep(std::time::Duration::from_millis(50)).await,
                outcome => return outcome.unwrap(),
            }
        }
    }
    let worker = Worker::new(ROOMY);
    let snapshot = snapshot_of(&mut worker.create(), KEYS, 1);
    let refusals = [DENIED, SLOW_DOWN, (400, "<Error><Code>ExpiredToken</Code></Error>"), (500, ""), (502, "<html>")];
    let scenario = async |_, proxy| {
        let url = format!("s3://{BUCKET}/{:x}", fastrand::u64(..));
        let store = Checkpoints::with_s3_settings(&url, "a job", 1, s3_settings(&format!("http://{proxy}"))).unwrap();
        while !persist(async || store.swap_claim(store.read_claim().await?.0, Default::default()).await).await {}
        for (span, base) in [(1, Tick::ZERO), (2, tick(1, 1))] {
            persist(async || store.upload(TASK, tick(1, span), base, &snapshot, META).await).await;
        }
        persist(async || store.prune(tick(1, 2), &[TASK]).await).await;
        let other = Worker::new(ROOMY);
        assert_eq!(persist(async || store.download(TASK, tick(1, 2), &other.folder).await).await.1, META);
    };
    Target::at(s3_address()).sweep(refusals.map(|(status, body)| Fault::http(status, body)), scenario).await;
}
