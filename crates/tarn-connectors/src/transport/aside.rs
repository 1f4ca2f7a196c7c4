//! The thread for the handshakes of callers.
//!
//! Any stranger can have a port agree on a key and sign, which takes far longer than accepting a connection does. The thread
//! that accepts may have a deadline, as a coordinator's has its ticks.

use std::io;
use std::sync::LazyLock;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

/// One thread, so that a flood takes no more than one core. The sockets and timers stay with their own runtime.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("tarn:handshakes")
        .build()
        .expect("a thread can be started")
});

/// Dropping the future ends the handshake, and so closes its connection.
pub(super) async fn run<T: Send + 'static>(
    shake: impl Future<Output = io::Result<T>> + Send + 'static,
) -> io::Result<T> {
    let mut task = JoinSet::new();
    task.spawn_on(shake, RUNTIME.handle());
    task.join_next().await.expect("it has a task")?
}
