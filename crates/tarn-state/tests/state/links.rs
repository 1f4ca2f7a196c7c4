//! The way to a bucket may be slow, silent, or lead to a proxy that has lost its route.

use crate::scripted::*;
use bytes::Bytes;
use object_store::ClientConfigKey;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use std::io::{Read, Write};
use std::thread::sleep;
use std::time::Duration;
use tarn_protocol::Epoch;
use tarn_state::{Checkpoints, Error, Result};

const SILENCE: Duration = Duration::from_millis(200);

fn store(settings: AmazonS3Builder) -> Checkpoints {
    Checkpoints::with_s3_settings("s3://bucket", "job", 1, settings).unwrap()
}

fn impatient(settings: AmazonS3Builder) -> Checkpoints {
    store(settings.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), format!("{SILENCE:?}")))
}

async fn read(store: &Checkpoints) -> Result<Option<Bytes>> {
    store.read_exchanged(Epoch(1), "rows", None).await
}

async fn write(store: &Checkpoints) -> Result<()> {
    store.write_exchanged(Epoch(1), "rows", &[vec![7; 100_000].into()]).await
}

/// A busy machine may be silent for too long by itself. A limit on whole requests fails every try.
async fn persist<T>(call: impl AsyncFn() -> Result<T>) -> T {
    for _ in 0..20 {
        if let Ok(outcome) = call().await {
            return outcome;
        }
    }
    panic!("no try ended");
}

#[tokio::test]
async fn a_download_may_take_any_time_while_bytes_keep_coming() {
    let store = impatient(scripted(|_, mut client| {
        begin_answer(client, 200, "", 60)?;
        (0..60).try_for_each(|_| client.write_all(b"x").map(|()| sleep(SILENCE / 20)))
    }));
    assert_eq!(persist(async || read(&store).await).await.unwrap().len(), 60);
}

#[tokio::test]
async fn an_upload_that_runs_out_of_time_is_given_more() {
    let store = impatient(scripted(|_, client| {
        sleep(3 * SILENCE);
        answer(client, 200, "")
    }));
    persist(async || write(&store).await).await;
}

#[tokio::test]
async fn a_silent_store_fails_both() {
    let store = impatient(scripted(|_, mut client| client.read(&mut [0]).map(drop)));
    let (read, written) = tokio::join!(read(&store), write(&store));
    assert!(
        matches!((&read, &written), (Err(Error::Unavailable(_)), Err(Error::Unavailable(_)))),
        "{read:?} {written:?}"
    );
}

#[tokio::test]
async fn a_404_means_that_an_object_is_missing_only_if_the_store_says_so_or_lists_without_it() {
    const OBJECT: &str = "job/0000000000000001/exchange/1_rows";
    let (no_key, no_route) = ("<Error><Code>NoSuchKey</Code></Error>", "no route");
    for (body, list_status, list, is_missing) in [
        (no_key, 404, no_route.to_owned(), true),
        (no_route, 200, listing(&[]), true),
        (no_route, 200, listing(&[(OBJECT, 5)]), false),
        (no_route, 404, no_route.to_owned(), false),
    ] {
        let settings = scripted(move |request, client| match request.contains("list-type") {
            true => answer(client, list_status, &list),
            false => answer(client, 404, body),
        });
        match read(&store(settings)).await {
            Ok(None) => assert!(is_missing),
            Err(Error::Unavailable(why)) => assert!(!is_missing && why.contains("proxy"), "{why}"),
            other => panic!("{other:?}"),
        }
    }
}

#[tokio::test]
async fn a_bucket_that_is_said_to_be_missing_is_only_away() {
    let settings = scripted(|_, client| answer(client, 404, "<Error><Code>NoSuchBucket</Code></Error>"));
    let outcome = read(&store(settings)).await;
    assert!(matches!(&outcome, Err(Error::Unavailable(why)) if why.contains("create it again")), "{outcome:?}");
}
