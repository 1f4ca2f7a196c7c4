//! Starting a call to a store on the caller's own thread.
//!
//! On a light worker, waking a thread costs more than sending a request. A call that is begun this way has sent its request
//! by the time that its caller goes on, and becomes a task only when it has more to do.

use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use tokio::runtime::Handle;

/// Like [`Handle::spawn`], but `work` runs on this thread until it first has to wait.
pub fn spawn_eagerly(runtime: &Handle, mut work: BoxFuture<'static, ()>) {
    let handover = Arc::new(Handover { runtime: runtime.clone(), phase: Mutex::new(Phase::Starting) });
    let _inside = runtime.enter();
    if work.as_mut().poll(&mut Context::from_waker(&Waker::from(handover.clone()))).is_pending() {
        let was_woken = matches!(std::mem::replace(&mut *handover.phase.lock(), Phase::Waiting(work)), Phase::Woken);
        if was_woken {
            handover.wake();
        }
    }
}

/// The work's first waker, which makes it a task of the runtime.
struct Handover {
    runtime: Handle,
    phase: Mutex<Phase>,
}

enum Phase {
    Starting,
    Waiting(BoxFuture<'static, ()>),
    Woken,
}

impl Wake for Handover {
    fn wake(self: Arc<Handover>) {
        let phase = std::mem::replace(&mut *self.phase.lock(), Phase::Woken);
        if let Phase::Waiting(work) = phase {
            self.runtime.spawn(work);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc;
    use std::thread;
    use tokio::sync::oneshot;

    #[test]
    fn work_begins_here_and_ends_on_the_runtime_whether_it_is_woken_during_its_first_poll_or_later() {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        for wakes_itself in [true, false] {
            let ((tell, threads), (answer, answered)) = (mpsc::channel(), oneshot::channel());
            let work = async move {
                tell.send(thread::current().id()).unwrap();
                if wakes_itself {
                    tokio::task::yield_now().await;
                }
                answered.await.unwrap();
                tell.send(thread::current().id()).unwrap();
            };
            spawn_eagerly(runtime.handle(), Box::pin(work));
            assert_eq!(threads.try_recv(), Ok(thread::current().id()));
            answer.send(()).unwrap();
            assert_ne!(threads.recv().unwrap(), thread::current().id());
        }
    }
}
