//! Warning while there is still time that retention will delete the input which a rollback would read again.

use crate::Process;
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::Compaction;
use tarn_protocol::{Progress, Tick};
use tarn_runtime::job::Instance;
use tokio::time::{Instant, sleep};

const INTERVAL: Duration = Duration::from_secs(1);
/// A topic's settings seldom change.
const SETTINGS_INTERVAL: Duration = Duration::from_secs(60);

/// When the last complete checkpoint was cut. A new leader knows only that it was before it led.
struct Age {
    complete: (Tick, Instant),
    uploading: (Tick, Instant),
}

impl Age {
    fn new(now: Instant) -> Age {
        Age { complete: (Tick::ZERO, now), uploading: (Tick::ZERO, now) }
    }

    fn follow(&mut self, now: Instant, progress: &Progress) -> Duration {
        if progress.checkpoint != self.complete.0 {
            let was_seen = self.uploading.0 == progress.checkpoint;
            self.complete = if was_seen { self.uploading } else { (progress.checkpoint, now) };
        }
        if progress.uploading != self.uploading.0 {
            self.uploading = (progress.uploading, now);
        }
        now - self.complete.1
    }
}

/// The embedded log deletes nothing that a checkpoint needs.
pub(crate) async fn watch(process: Arc<Process>, instance: Instance) {
    if instance.stores.kafka.is_none() {
        return;
    }
    let shortest = tokio::sync::watch::Sender::new(None);
    let read_settings = async {
        loop {
            if let Ok(found) = shortest_retention(&process, &instance).await {
                shortest.send_replace(found);
            }
            sleep(SETTINGS_INTERVAL).await;
        }
    };
    let mut age = Age::new(Instant::now());
    let find = || {
        let age =
            process.led.borrow().as_ref().map(|led| age.follow(Instant::now(), &led.progress)).unwrap_or_default();
        let found = shortest.borrow().as_ref().and_then(|(retention, stream)| warning(age, *retention, stream));
        std::future::ready(Ok(Vec::from_iter(found)))
    };
    tokio::join!(read_settings, super::show(INTERVAL, find));
}

/// Of the inputs that lose messages by their age alone.
async fn shortest_retention(
    process: &Process,
    instance: &Instance,
) -> tarn_connectors::Result<Option<(Duration, String)>> {
    let (input, mut found) = (&instance.stores.input, Vec::new());
    for stream in process.job.plan.inputs().map(str::to_owned).collect::<Vec<_>>() {
        let retention = input.retention(&stream).await?;
        if !retention.is_zero() && input.compaction(&stream).await? == Compaction::Off {
            found.push((retention, stream));
        }
    }
    Ok(found.into_iter().min())
}

fn warning(age: Duration, retention: Duration, stream: &str) -> Option<String> {
    (age > retention / 2).then(|| {
        format!(
            "the last checkpoint is older than half of the {retention:?} for which input {stream:?} is kept, so a rollback may \
             soon find its input deleted; raise that topic's retention.ms, and see why checkpoints are so rare or slow"
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoints_age_counts_from_its_cut_and_is_warned_of_at_half_the_retention() {
        let (began, cut) = (Instant::now(), |span| Tick { span, ..Tick::ZERO });
        let mut age = Age::new(began);
        let story = [(0, 1, 0), (10, 1, 3), (16, 3, 0), (20, 3, 5), (26, 3, 7), (31, 3, 9), (37, 9, 0)];
        let ages = story.map(|(seconds, checkpoint, uploading)| {
            let progress = Progress { checkpoint: cut(checkpoint), uploading: cut(uploading), ..Progress::default() };
            age.follow(began + Duration::from_secs(seconds), &progress)
        });
        assert_eq!(ages.map(|age| age.as_secs()), [0, 10, 6, 10, 16, 21, 6]);
        let are_warned = ages.map(|age| warning(age, Duration::from_secs(35), "payments").is_some());
        assert_eq!(are_warned, [false, false, false, false, false, true, false]);
    }
}
