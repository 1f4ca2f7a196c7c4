//! The etcd control store, against real servers.

mod conformance;
#[path = "servers/guarded_etcd.rs"]
mod guarded_etcd;
#[path = "servers/saboteur.rs"]
mod saboteur;
mod servers;

use bytes::Bytes;
use guarded_etcd::{GuardedEtcd, PASSWORD};
use serde_json::json;
use servers::{PORT, Servers, assert_fatal, eventually, unique};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use tarn_connectors::etcd::{self, Access, Etcd, SWAPS_PER_COMPACTION};
use tarn_connectors::{ControlStore, Error};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};

static SHARED: LazyLock<Servers> = LazyLock::new(|| Servers::start("etcd", &[]));

struct Job(&'static Servers, String);

impl conformance::Controls for Job {
    fn connect(&self) -> Arc<dyn ControlStore> {
        Arc::new(connect(self.0, &self.1))
    }
}

async fn new_job() -> Job {
    Job(&SHARED, unique("job"))
}

conformance::control_tests!(new_job);

fn connect(servers: &Servers, job: &str) -> Etcd {
    Etcd::new(&servers.endpoints, Access::default(), job).unwrap()
}

/// Calls etcd behind the store's back.
async fn post(servers: &Servers, path: &str, body: &'static str) -> String {
    let request =
        reqwest::Client::builder().no_proxy().build().unwrap().post(format!("http://{}/v3/{path}", servers.endpoints));
    request.body(body).send().await.unwrap().text().await.unwrap()
}

#[tokio::test]
async fn a_reader_notices_an_assignment_that_someone_else_changed() {
    let job = unique("job");
    let (reader, writer) = (connect(&SHARED, &job), connect(&SHARED, &job));
    for (version, (given, expected)) in (0..).zip([(None, ""), (Some("a"), "a"), (None, "a"), (Some("b"), "b")]) {
        assert_eq!(writer.swap(version, given.map(Bytes::from), Bytes::new()).await, Ok(true));
        let stored = reader.read().await.unwrap();
        assert_eq!((stored.version, stored.assignment), (version + 1, expected.into()));
    }
}

/// Only the expected assignment has this tail, so getting it shows that etcd did not send its own.
#[tokio::test]
async fn an_assignment_is_sent_unless_the_reader_expects_one_with_its_head() {
    let (store, with) = (connect(&SHARED, &unique("job")), |last: u8, tail| [&[7; 63][..], &[last, tail]].concat());
    assert_eq!(store.read_expecting(&with(5, 0).into()).await, Ok(Default::default()));
    assert_eq!(store.swap(0, Some(with(5, 9).into()), "p".into()).await, Ok(true));
    for (expected, given) in [(with(5, 0), with(5, 0)), (with(4, 0), with(5, 9)), (with(6, 0), with(5, 9))] {
        let stored = store.read_expecting(&expected.into()).await.unwrap();
        assert_eq!((stored.version, stored.assignment, stored.progress), (1, given.into(), "p".into()));
    }
    assert_eq!(store.read().await.unwrap().assignment, with(5, 9));
}

#[tokio::test]
async fn a_call_is_answered_by_the_next_member_while_the_first_is_still_silent() {
    let (silent, job) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), unique("job"));
    let endpoints = format!("{},{}", silent.local_addr().unwrap(), SHARED.endpoints);
    let store = || Etcd::new(&endpoints, Access::default(), &job).unwrap();
    assert_eq!(store().swap(0, None, "a".into()).await, Ok(true));
    assert_eq!(store().read().await.unwrap().version, 1);
    let contested = store().swap(0, None, "b".into()).await;
    assert!(matches!(contested, Err(Error::Unavailable(_))), "the silent member may have been the one to make it");
}

/// While the leader is silent, a follower passes writes on to it and never hears of them again. It refuses the reads that
/// were waiting once another has been elected. A call that only waited for those first answers could not succeed.
#[tokio::test]
async fn a_call_that_is_lost_in_an_election_is_made_again_while_the_old_leader_is_still_silent() {
    let (old_leader, job) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), unique("job"));
    let store = async |refuses: bool| {
        let (follower, etcd) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), SHARED.endpoints.clone());
        let endpoints = format!("{},{}", follower.local_addr().unwrap(), old_leader.local_addr().unwrap());
        tokio::spawn(async move {
            let _lost = Some(follower.accept().await.unwrap()).filter(|_| !refuses);
            loop {
                let (mut caller, mut server) =
                    (follower.accept().await.unwrap().0, TcpStream::connect(&etcd).await.unwrap());
                tokio::spawn(async move { tokio::io::copy_bidirectional(&mut caller, &mut server).await });
            }
        });
        Etcd::new(&endpoints, Access::default(), &job).unwrap()
    };
    // Each try has a new follower, which loses it too. So the tries only allow for a machine that stands still.
    let direct = connect(&SHARED, &job);
    eventually("a swap is made", async || {
        let version = direct.read().await.ok()?.version;
        store(false).await.swap(version, None, "a".into()).await.ok().filter(|swapped| *swapped)
    })
    .await;
    assert_eq!(eventually("the record is read", async || store(true).await.read().await.ok()).await.progress, "a");
}

/// The member's answer to the first try waits until its answer to a second has been read.
#[tokio::test]
async fn a_swap_that_a_slow_member_is_sent_twice_is_still_confirmed() {
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let attempt = async || {
        let (slow, etcd) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), SHARED.endpoints.clone());
        let endpoints = format!("{},{}", slow.local_addr().unwrap(), silent.local_addr().unwrap());
        tokio::spawn(async move {
            let mut tries = Vec::new();
            for _ in 0..2 {
                let (mut from_caller, to_caller) = slow.accept().await.unwrap().0.into_split();
                let (mut from_server, mut to_server) = TcpStream::connect(&etcd).await.unwrap().into_split();
                tokio::spawn(async move { tokio::io::copy(&mut from_caller, &mut to_server).await });
                _ = from_server.peek(&mut [0]).await;
                tries.push((from_server, to_caller));
            }
            for (mut from_server, mut to_caller) in tries.into_iter().rev() {
                tokio::spawn(async move { tokio::io::copy(&mut from_server, &mut to_caller).await });
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            std::future::pending::<()>().await
        });
        Etcd::new(&endpoints, Access::default(), &unique("job")).unwrap().swap(0, None, "a".into()).await.ok()
    };
    assert!(eventually("a swap has an answer", attempt).await);
}

/// A store whose first call is never answered, by a follower that passes it on or not, while the old leader is silent.
async fn losing_first_answer(job: &str, is_passed_on: bool) -> Etcd {
    let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (follower, old_leader, etcd) = (bind().await, bind().await, SHARED.endpoints.clone());
    let endpoints = format!("{},{}", follower.local_addr().unwrap(), old_leader.local_addr().unwrap());
    tokio::spawn(async move {
        let (_silent, (mut from_caller, _unanswered)) = (old_leader, follower.accept().await.unwrap().0.into_split());
        if is_passed_on {
            let (mut from_server, mut to_server) = TcpStream::connect(&etcd).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from_caller, &mut to_server).await });
            _ = from_server.peek(&mut [0]).await;
        }
        loop {
            let (mut caller, mut server) =
                (follower.accept().await.unwrap().0, TcpStream::connect(&etcd).await.unwrap());
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut caller, &mut server).await });
        }
    });
    Etcd::new(&endpoints, Access::default(), job).unwrap()
}

/// A call that waited for that answer could only fail. The repeats allow for a machine that stands still.
#[tokio::test]
async fn a_swap_whose_yes_is_lost_is_confirmed_by_the_no_to_its_next_try() {
    for (had, given) in [(None, None), (None, Some("new")), (Some("old"), None), (Some("old"), Some("new"))] {
        let attempt = async || {
            let job = unique("job");
            connect(&SHARED, &job).swap(0, had.map(Bytes::from), "a".into()).await.ok()?;
            losing_first_answer(&job, true).await.swap(1, given.map(Bytes::from), "b".into()).await.ok()
        };
        assert!(eventually("a swap has an answer", attempt).await);
    }
}

/// A follower that loses the first try and refuses the others at once. It runs on the test's thread and needs no etcd, so
/// only a stall of that thread can make it late.
async fn refuse_all_but_the_first(follower: TcpListener) {
    let mut callers = vec![follower.accept().await.unwrap().0];
    loop {
        let caller = callers.push_mut(follower.accept().await.unwrap().0);
        _ = caller.peek(&mut [0]).await;
        _ = caller.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\nconnection: close\r\n\r\n{}").await;
    }
}

/// The work's outcome, and by how much this thread overslept meanwhile.
async fn with_time_lost<T>(work: impl Future<Output = T>) -> (T, Duration) {
    const NAP: Duration = Duration::from_millis(50);
    let (began, mut naps, mut work) = (Instant::now(), 0, std::pin::pin!(work));
    loop {
        match tokio::time::timeout(NAP, &mut work).await {
            Ok(outcome) => return (outcome, began.elapsed().saturating_sub(NAP * naps)),
            Err(_) => naps += 1,
        }
    }
}

/// A call that waited for the lost try could only time out. Any other is refused 1.6 s before that, so a wrong answer is
/// excused only if the thread has lost much of that time.
#[tokio::test]
async fn a_swap_that_is_refused_after_an_election_does_not_wait_for_the_tries_that_were_lost() {
    let old_leader = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let attempt = async || {
        let follower = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoints = format!("{},{}", follower.local_addr().unwrap(), old_leader.local_addr().unwrap());
        tokio::spawn(refuse_all_but_the_first(follower));
        let store = Etcd::new(&endpoints, Access::default(), "job").unwrap();
        let (outcome, lost) = with_time_lost(store.swap(7, None, "stale".into())).await;
        assert_ne!(outcome, Ok(true));
        let is_refused =
            matches!(&outcome, Err(Error::Unavailable(why)) if why.contains("may have made this very swap"));
        assert!(is_refused || lost >= Duration::from_millis(800), "only {lost:?} were lost, and it gave {outcome:?}");
        is_refused.then_some(())
    };
    for _ in 0..3 {
        eventually("a try meets no stall", attempt).await;
    }
}

#[tokio::test]
async fn a_swap_that_is_in_doubt_is_not_confirmed_by_a_rivals_that_differs_in_any_way() {
    type Swap = (Option<&'static str>, &'static str);
    let cases: [(&[Swap], Swap); 6] = [
        (&[(None, "b")], (None, "a")),
        (&[(Some("rival"), "a")], (None, "a")),
        (&[(Some("rival"), "a")], (Some("own"), "a")),
        (&[(Some("own"), "b")], (Some("own"), "a")),
        (&[(None, "a")], (Some("own"), "a")),
        (&[(Some("rival"), "a"), (None, "a")], (None, "a")),
    ];
    let contest = async |(rivals, own): (&[Swap], Swap)| {
        let job = unique("job");
        let direct = connect(&SHARED, &job);
        for (version, (assignment, progress)) in (0..).zip(rivals) {
            let swap = async || direct.swap(version, assignment.map(Bytes::from), (*progress).into()).await.ok();
            eventually("the rival's swap is made", swap).await;
        }
        let outcome = losing_first_answer(&job, false).await.swap(0, own.0.map(Bytes::from), own.1.into()).await;
        assert_ne!(outcome, Ok(true), "{rivals:?} passed for {own:?}");
    };
    futures::future::join_all(cases.map(contest)).await;
}

#[tokio::test]
async fn the_tries_of_a_swap_are_bounded_and_change_nothing_if_they_come_after_a_newer_one() {
    use std::io::{Read, Write};
    let (members, job) = ([(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap()), unique("job"));
    let endpoints = members.each_ref().map(|member| member.local_addr().unwrap().to_string()).join(",");
    let unanswered = Etcd::new(&endpoints, Access::default(), &job).unwrap().swap(0, None, "old".into()).await;
    assert!(matches!(unanswered, Err(Error::Unavailable(_))));
    let direct = connect(&SHARED, &job);
    eventually("a newer swap is made", async || direct.swap(0, None, "new".into()).await.ok()).await;
    let deliver = move || {
        members.iter().for_each(|member| member.set_nonblocking(true).unwrap());
        let tries = Vec::from_iter(members.iter().flat_map(|member| member.incoming().map_while(Result::ok)));
        assert!(tries.len() <= 25, "it was tried {} times", tries.len());
        for mut late in tries {
            let mut request = Vec::new();
            if late.read_to_end(&mut request).is_ok() && request.ends_with(b"}") {
                let mut server = std::net::TcpStream::connect(&SHARED.endpoints).unwrap();
                server.write_all(&request).and_then(|()| server.read_exact(&mut [0])).unwrap();
            }
        }
    };
    tokio::task::spawn_blocking(deliver).await.unwrap();
    let stored = eventually("the record is read", async || direct.read().await.ok()).await;
    assert_eq!((stored.version, stored.progress), (1, "new".into()));
}

#[tokio::test]
async fn no_confirmed_swap_is_lost_and_no_refused_one_is_made_while_members_fail_in_turn() {
    let servers = Servers::start("etcd", &["--count", "3"]);
    let store = connect(&servers, "job");
    let mut version = 0;
    for (member, fault, cure) in
        [("etcd-1", "kill", "start"), ("etcd-2", "pause", "resume"), ("etcd-3", "kill", "start")]
    {
        servers.order(fault, member).await;
        for _ in 0..5 {
            let progress = Bytes::from(version.to_string());
            let mut in_doubt = false;
            eventually("a swap is made", async || match store.swap(version, None, progress.clone()).await {
                Ok(swapped) => {
                    assert!(swapped || in_doubt, "a swap that nobody contested was refused");
                    Some(())
                }
                Err(error) => {
                    assert!(matches!(error, Error::Unavailable(_)), "{error}");
                    in_doubt = true;
                    None
                }
            })
            .await;
            version += 1;
            let stored = eventually("the record is read", async || store.read().await.ok()).await;
            assert_eq!((stored.version, stored.progress), (version, progress));
        }
        servers.order(cure, member).await;
    }
    servers.order("kill", "etcd").await;
    assert!(matches!(store.read().await, Err(Error::Unavailable(_))));
    servers.order("start", "etcd").await;
    assert_eq!(eventually("etcd is back", async || store.read().await.ok()).await.version, version);
}

#[tokio::test]
async fn old_history_is_compacted_and_recent_history_is_kept() {
    let servers = Servers::start("etcd", &[]);
    let is_kept = async |body| !post(&servers, "kv/range", body).await.contains("compacted");
    for stretch in 0..2 {
        assert!(is_kept(r#"{"key": "AA==", "revision": 1}"#).await);
        // A new coordinator each time.
        let store = connect(&servers, "job");
        for swap in 0..SWAPS_PER_COMPACTION {
            assert_eq!(store.swap(stretch * SWAPS_PER_COMPACTION + swap, None, "cut".into()).await, Ok(true));
        }
    }
    eventually("history is compacted", async || (!is_kept(r#"{"key": "AA==", "revision": 1}"#).await).then_some(()))
        .await;
    assert!(is_kept(r#"{"key": "AA==", "revision": 2500}"#).await);
}

#[tokio::test]
async fn a_user_logs_in_again_when_a_restart_has_voided_its_token() {
    let servers = Servers::start("etcd", &[]);
    post(&servers, "auth/user/add", r#"{"name": "root", "password": "root-secret"}"#).await;
    post(&servers, "auth/role/add", r#"{"name": "root"}"#).await;
    post(&servers, "auth/user/grant", r#"{"user": "root", "role": "root"}"#).await;
    post(&servers, "auth/enable", "{}").await;
    let as_root = |password: &str| {
        let access = Access { user: Some(("root".into(), password.into())), ..Access::default() };
        Etcd::new(&servers.endpoints, access, "job").unwrap()
    };
    assert_fatal(connect(&servers, "job").read().await, "user name is empty");
    assert_fatal(as_root("guess").read().await, "authentication failed");

    let store = as_root("root-secret");
    assert_eq!(store.swap(0, None, "cut".into()).await, Ok(true));
    servers.order("restart", "etcd").await;
    assert_eq!(eventually("it has logged in again", async || store.read().await.ok()).await.version, 1);
}

fn connect_as_user(etcd: &GuardedEtcd, workers: u32) -> Etcd {
    let access = Access { user: Some(("tarn".into(), PASSWORD.into())), workers, ..Access::default() };
    Etcd::new(&etcd.0.endpoints, access, "job").unwrap()
}

/// So many that a worker's turn to log in does not come within a test.
const COUNTLESS_WORKERS: u32 = u32::MAX;

mod current_release {
    use super::*;

    static CURRENT: LazyLock<Servers> = LazyLock::new(|| Servers::start("etcd", &["--current"]));

    async fn new_job() -> Job {
        Job(&CURRENT, unique("job"))
    }

    conformance::control_tests!(new_job);
}

#[tokio::test]
async fn a_process_logs_in_once_however_many_calls_need_that_and_however_soon_they_give_up() {
    let etcd = GuardedEtcd::start("job", &["--set", "bcrypt-cost=13"]);
    let store = connect_as_user(&etcd, COUNTLESS_WORKERS);
    let impatient = async || tokio::time::timeout(Duration::from_millis(200), store.read()).await.ok()?.ok();
    futures::future::join_all((0..8).map(|_| eventually("it has logged in", impatient))).await;
    assert_eq!(etcd.logins(), 1);
}

#[tokio::test]
async fn workers_that_start_together_each_log_in_once() {
    const WORKERS: u32 = 30;
    let etcd = GuardedEtcd::start("job", &[]);
    let stores = Vec::from_iter((0..WORKERS).map(|_| connect_as_user(&etcd, WORKERS)));
    let join = async |store: &Etcd| eventually("it has logged in", async || store.notices().await.ok()).await;
    futures::future::join_all(stores.iter().map(join)).await;
    assert_eq!(etcd.logins(), u64::from(WORKERS));
}

/// Prints how long the leader's swaps take meanwhile. To give etcd one core, run it under `taskset`.
#[tokio::test]
#[ignore = "takes minutes"]
async fn six_hundred_workers_log_in_once_at_their_start_and_once_after_a_restart() {
    const WORKERS: u32 = 600;
    let etcd = GuardedEtcd::start("job", &[]);
    let leader = connect_as_user(&etcd, WORKERS);
    for store in (0..WORKERS).map(|_| connect_as_user(&etcd, WORKERS)) {
        tokio::spawn(async move {
            loop {
                _ = store.notices().await;
                tokio::time::sleep(Duration::from_secs(2)).await;
            }
        });
    }
    for event in ["the start", "a restart"] {
        let (began, mut waits) = (Instant::now(), Vec::new());
        while began.elapsed() < Duration::from_secs(80) {
            let (asked, version) = (Instant::now(), async || Some(leader.read().await.ok()?.version));
            eventually("a swap is made", async || leader.swap(version().await?, None, "cut".into()).await.ok()).await;
            waits.push(asked.elapsed());
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        waits.sort();
        println!("after {event}: median {:?}, worst {:?}", waits[waits.len() / 2], waits.last().unwrap());
        assert_eq!(etcd.logins(), u64::from(WORKERS) + 1);
        etcd.0.order("restart", "etcd").await;
    }
}

#[tokio::test]
async fn a_worker_whose_token_is_void_waits_its_turn_unless_it_needs_the_record() {
    let etcd = GuardedEtcd::start("job", &[]);
    let store = connect_as_user(&etcd, COUNTLESS_WORKERS);
    eventually("a notice is posted", async || store.announce("one", "here".into()).await.ok()).await;
    assert_eq!(eventually("it is read", async || store.notices().await.ok()).await, ["here"]);
    etcd.0.order("stop", "etcd").await;
    assert!(matches!(store.notices().await, Err(Error::Unavailable(_))), "old notices hid that etcd is away");

    etcd.0.order("start", "etcd").await;
    assert_eq!(eventually("etcd is back", async || store.notices().await.ok()).await, ["here"]);
    assert_eq!(etcd.logins(), 0);
    eventually("the record is read", async || store.read().await.ok()).await;
    assert_eq!(etcd.logins(), 1);
}

#[tokio::test]
async fn a_token_that_one_member_has_forgotten_serves_at_the_others() {
    let etcd = GuardedEtcd::start("job", &["--count", "3"]);
    let (worker, leader) = (connect_as_user(&etcd, COUNTLESS_WORKERS), connect_as_user(&etcd, 1));
    eventually("it has logged in", async || worker.read().await.ok()).await;
    etcd.0.order("restart", "etcd-1").await;
    eventually("a notice is posted", async || leader.announce("one", "here".into()).await.ok()).await;
    eventually("it is read", async || worker.notices().await.ok().filter(|notices| *notices == ["here"])).await;
}

#[tokio::test]
async fn a_wrong_password_is_reported_and_is_not_tried_with_every_call() {
    let etcd = GuardedEtcd::start("job", &[]);
    let access = Access { user: Some(("tarn".into(), "guess".into())), ..Access::default() };
    let (store, began) = (Etcd::new(&etcd.0.endpoints, access, "job").unwrap(), Instant::now());
    for _ in 0..50 {
        assert_fatal(servers::settled(async || store.notices().await).await, "authentication failed");
    }
    assert!(etcd.logins() <= 4 + began.elapsed().as_secs() / 2, "it was tried {} times", etcd.logins());
}

#[tokio::test]
async fn a_refused_compaction_is_a_warning_until_somebody_else_compacts() {
    let etcd = GuardedEtcd::start("job", &["--set", "unsafe-no-fsync"]);
    let store = connect_as_user(&etcd, 1);
    eventually("it has logged in", async || store.read().await.ok()).await;
    let swap_for_a_stretch = async |stretch: u64| {
        for swap in 0..SWAPS_PER_COMPACTION {
            assert_eq!(store.swap(stretch * SWAPS_PER_COMPACTION + swap, None, "cut".into()).await, Ok(true));
        }
    };
    swap_for_a_stretch(0).await;
    swap_for_a_stretch(1).await;
    let warning = eventually("it warns", async || etcd::warning()).await;
    assert!(warning.contains("--auto-compaction-retention") && warning.contains("permission denied"), "{warning}");

    etcd.as_root("kv/compaction", json!({ "revision": SWAPS_PER_COMPACTION }));
    swap_for_a_stretch(2).await;
    eventually("the warning is over", async || etcd::warning().is_none().then_some(())).await;
}

#[tokio::test]
async fn both_ends_check_certificates_over_tls() {
    let servers = Servers::start("etcd", &["--secure"]);
    let pem = |name: &str| servers.dir.join("etcd-tls").join(name);
    let endpoint = format!("https://{}:{}", servers.address, PORT + 6);
    let read = async |access| Etcd::new(&endpoint, access, "job").unwrap().read().await;
    let identity = Some((pem("server.crt"), pem("server.key")));
    let access = Access { authorities: Some(pem("ca.pem")), identity, ..Access::default() };
    assert!(read(access.clone()).await.is_ok());
    assert!(read(Access { identity: None, ..access.clone() }).await.is_err());

    assert!(
        read(Access { authorities: Some(pem("server.crt")), ..access })
            .await
            .unwrap_err()
            .to_string()
            .contains("certificate")
    );
}

#[tokio::test]
async fn a_renewed_client_certificate_is_used_with_no_restart() {
    let (servers, own) = (Servers::start("etcd", &["--secure"]), tempfile::tempdir().unwrap());
    let (certificate, key) = (own.path().join("own.crt"), own.path().join("own.key"));
    let self_signed = "req -x509 -newkey rsa:2048 -nodes -subj /O=stranger -out own.crt -keyout own.key";
    let made = std::process::Command::new("openssl").args(self_signed.split(' ')).current_dir(&own).output().unwrap();
    assert!(made.status.success(), "{made:?}");
    let pem = |name: &str| servers.dir.join("etcd-tls").join(name);
    let identity = Some((certificate.clone(), key.clone()));
    let access = Access { authorities: Some(pem("ca.pem")), identity, ..Access::default() };
    let etcd = Etcd::new(&format!("https://{}:{}", servers.address, PORT + 6), access, "job").unwrap();
    assert!(etcd.read().await.is_err());
    std::fs::copy(pem("server.crt"), certificate).unwrap();
    std::fs::copy(pem("server.key"), key).unwrap();
    servers::eventually("etcd lets it in", async || etcd.read().await.ok()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_one_fault_at_any_request_is_overcome() {
    use saboteur::{Fault, Target};
    let refusals = [(408, 1), (500, 2), (504, 4), (429, 8), (500, 13), (503, 14)];
    let refusals =
        refusals.map(|(status, code)| Fault::http(status, &json!({"code": code, "message": "no"}).to_string()));
    let errors = refusals.into_iter().chain([200, 404, 502].map(|status| Fault::http(status, "<html>")));
    let scenario = async |_, proxy: std::net::SocketAddr| {
        let store = Etcd::new(&proxy.to_string(), Access::default(), &unique("job")).unwrap();
        conformance::persistence::swap_and_announce(&store).await
    };
    let servers = Servers::start("etcd", &[]);
    Target::at(&servers.endpoints).sweep(errors, scenario).await;
}

/// A member that gives every call the same error.
async fn refusing_member(code: u32, message: &str) -> String {
    let (member, body) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), json!({ "code": code, "message": message }));
    let (address, body) = (member.local_addr().unwrap().to_string(), body.to_string());
    let answer = format!("HTTP/1.1 403 Forbidden\r\ncontent-length: {}\r\nconnection: close\r\n\r\n{body}", body.len());
    tokio::spawn(async move {
        let mut callers = Vec::new();
        loop {
            let caller = callers.push_mut(member.accept().await.unwrap().0);
            _ = caller.peek(&mut [0]).await;
            _ = caller.write_all(answer.as_bytes()).await;
        }
    });
    address
}

#[tokio::test]
async fn a_refusal_is_believed_only_if_every_member_that_answers_gives_one() {
    let (denying, job) = (refusing_member(7, "etcdserver: permission denied").await, unique("job"));
    let beside = |other: &str| Etcd::new(&format!("{denying},{other}"), Access::default(), &job).unwrap();
    // A machine that stands still can make any member seem silent, so each outcome is awaited.
    let swap = async || beside(&SHARED.endpoints).swap(0, None, "a".into()).await.ok();
    assert!(eventually("the sound member makes a swap", swap).await);
    assert_eq!(eventually("it is read", async || beside(&SHARED.endpoints).read().await.ok()).await.version, 1);
    let stale = beside(&SHARED.endpoints).swap(0, None, "b".into()).await;
    assert_ne!(stale, Ok(true), "a failed comparison is final");

    let leaderless = refusing_member(14, "etcdserver: no leader").await;
    let is_put_off = async || matches!(beside(&leaderless).read().await, Err(Error::Unavailable(_))).then_some(());
    eventually("a member that disagrees leaves the call open", is_put_off).await;
    for other in [&denying, "127.0.0.1:1"] {
        let is_denied =
            |outcome| matches!(outcome, Some(Error::Fatal(why)) if why.message.contains("permission denied"));
        let are_denied = async || {
            let (read, swap) = (beside(other).read().await, beside(other).swap(1, None, "b".into()).await);
            (is_denied(read.err()) && is_denied(swap.err())).then_some(())
        };
        eventually("the refusal is believed", are_denied).await;
    }
}

/// A call that only waited for its own connection could not succeed.
#[tokio::test]
async fn a_call_on_a_dead_connection_is_made_again_once_its_member_has_answered_a_later_one() {
    let attempt = async || {
        let (member, etcd) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), SHARED.endpoints.clone());
        let store = Etcd::new(&member.local_addr().unwrap().to_string(), Access::default(), "job").unwrap();
        let later = async {
            let dead = member.accept().await.unwrap();
            tokio::spawn(async move {
                let _dead = dead;
                loop {
                    let (mut caller, mut server) =
                        (member.accept().await.unwrap().0, TcpStream::connect(&etcd).await.unwrap());
                    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut caller, &mut server).await });
                }
            });
            store.notices().await
        };
        tokio::join!(store.read(), later).0.ok()
    };
    eventually("the first call is answered", attempt).await;
}

#[tokio::test]
async fn the_connections_of_a_burst_of_calls_are_closed() {
    const CALLS: usize = 20;
    let (member, etcd) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), SHARED.endpoints.clone());
    let store = Etcd::new(&member.local_addr().unwrap().to_string(), Access::default(), "job").unwrap();
    // Each connection holds a clone, and none is answered until all calls have one.
    let open = Arc::new(());
    let pass_on = async {
        let mut callers = Vec::new();
        for _ in 0..CALLS {
            callers.push((member.accept().await.unwrap().0, open.clone()));
        }
        for (mut caller, open) in callers {
            let mut server = TcpStream::connect(&etcd).await.unwrap();
            tokio::spawn(async move { (tokio::io::copy_bidirectional(&mut caller, &mut server).await, open).0 });
        }
    };
    // Reads of one record would share a request.
    let records = Vec::from_iter((0..CALLS).map(|number| store.subrecord(&number.to_string())));
    tokio::join!(futures::future::join_all(records.iter().map(|record| record.read())), pass_on);
    eventually("few are left", async || (Arc::strong_count(&open) <= 5).then_some(())).await;
}
