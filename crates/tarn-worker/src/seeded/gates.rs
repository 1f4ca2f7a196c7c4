//! A bucket and a network that hold transfers up for as long as the test says.

use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetRange, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use std::net::SocketAddr;
use std::sync::Arc;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// No block of rows is this large, and no object is smaller.
const DOWNLOAD_BYTES_MIN: u64 = 16 << 10;

/// Which of a worker's reads of the bucket wait.
#[derive(Clone, Copy, Debug, Default)]
pub struct Held {
    pub parts: bool,
    pub downloads: bool,
    pub all: bool,
}

/// One worker's way to the bucket.
#[derive(Debug)]
pub struct Bucket(pub Arc<InMemory>, pub watch::Sender<Held>);

#[async_trait::async_trait]
impl ObjectStore for Bucket {
    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        let is_part = location.as_ref().starts_with("job/parts/");
        let is_download =
            matches!(&options.range, Some(GetRange::Bounded(it)) if it.end - it.start >= DOWNLOAD_BYTES_MIN);
        let may_pass = |held: &Held| !(held.all || if is_part { held.parts } else { is_download && held.downloads });
        drop(self.1.subscribe().wait_for(may_pass).await);
        self.0.get_opts(location, options).await
    }

    async fn put_opts(&self, location: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.0.put_opts(location, payload, options).await
    }

    async fn put_multipart_opts(&self, at: &Path, options: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        self.0.put_multipart_opts(at, options).await
    }

    fn delete_stream(&self, locations: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.0.delete_stream(locations)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.0.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.0.copy_opts(from, to, options).await
    }
}

impl std::fmt::Display for Bucket {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("bucket")
    }
}

/// What a worker's port lets out.
#[derive(Clone, Copy, Debug)]
pub struct Line {
    /// Each connection waits once it has sent this much.
    pub bytes_max: usize,
    /// Connections end when this changes.
    pub severed: u64,
}

pub async fn relay(front: TcpListener, back: SocketAddr, line: watch::Sender<Line>) {
    while let Ok((caller, _)) = front.accept().await {
        tokio::spawn(pass(caller, back, line.clone()));
    }
}

async fn pass(mut caller: TcpStream, back: SocketAddr, line: watch::Sender<Line>) -> std::io::Result<()> {
    let (mut limit, mut cut, severed) = (line.subscribe(), line.subscribe(), line.borrow().severed);
    let mut server = TcpStream::connect(back).await?;
    [&caller, &server].into_iter().try_for_each(|end| end.set_nodelay(true))?;
    let ((mut requests, mut to_caller), (mut answers, mut to_server)) = (caller.split(), server.split());
    let answer = async {
        let (mut buffer, mut sent_bytes) = (vec![0; 8 << 10], 0);
        while let count @ 1.. = answers.read(&mut buffer).await? {
            drop(limit.wait_for(|line| sent_bytes < line.bytes_max).await);
            to_caller.write_all(&buffer[..count]).await?;
            sent_bytes += count;
        }
        Ok(())
    };
    tokio::select! {
        ended = answer => ended,
        ended = tokio::io::copy(&mut requests, &mut to_server) => ended.map(drop),
        () = async { drop(cut.wait_for(|line| line.severed != severed).await) } => Ok(()),
    }
}
