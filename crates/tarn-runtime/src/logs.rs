//! A process's log. Its warnings and errors are also kept for the leader, so that the console has them in one place.

use crate::settings::LogFormat;
use std::fmt::Debug;
use std::fs::File;
use std::io::{self, IsTerminal};
use std::os::fd::AsFd;
use std::sync::LazyLock;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use tarn_threads::Mutex;
use tracing::field::Field;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;
use tracing_subscriber::{EnvFilter, fmt};

/// More than this between two collections are only in the log.
const ERRORS_KEPT: usize = 4;
const ERROR_CHARS_MAX: usize = 500;

/// Any thread may log, so none takes a lock to do so.
static ERRORS: LazyLock<(SyncSender<String>, Mutex<Receiver<String>>)> = LazyLock::new(|| {
    let (sender, receiver) = sync_channel(ERRORS_KEPT);
    (sender, receiver.into())
});

/// Sends logs to standard error, as filtered by `TARN_LOG`.
pub(crate) fn start(format: LogFormat) {
    let filter = EnvFilter::try_from_env("TARN_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    // `Stderr` would hold a lock while it writes.
    let Ok(stderr) = io::stderr().as_fd().try_clone_to_owned() else { return };
    let lines = fmt::layer().with_writer(File::from(stderr)).log_internal_errors(false);
    let lines = match format {
        LogFormat::Text => lines.with_ansi(io::stderr().is_terminal()).boxed(),
        LogFormat::Json => lines.json().flatten_event(true).boxed(),
    };
    // A job that has set up its own logging keeps it.
    let _ = tracing_subscriber::registry().with(filter).with(lines).with(KeepErrors).try_init();
}

/// The warnings and errors since the last call.
pub fn take_errors() -> Vec<String> {
    ERRORS.1.lock().try_iter().take(ERRORS_KEPT).collect()
}

struct KeepErrors;

impl<S: Subscriber> Layer<S> for KeepErrors {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        if *event.metadata().level() > Level::WARN {
            return;
        }
        event.record(&mut |field: &Field, value: &dyn Debug| {
            if field.name() == "message" {
                let message = format!("{value:?}").chars().take(ERROR_CHARS_MAX).collect();
                let _ = ERRORS.0.try_send(message);
            }
        });
    }
}
