//! Holds back input that a source which has yet to find its starting offsets would skip, though it had been confirmed.

use super::Leader;
use std::sync::Arc;
use std::time::Duration;
use tarn_plan::program::Plan;
use tarn_runtime::status::JobState;
use tokio::sync::watch;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(5);

/// The sources of one version of the job that are not known to have their offsets, each with its stream.
#[derive(Clone)]
pub struct Intake(watch::Receiver<Vec<(String, String)>>);

impl Intake {
    /// `leader` must be that of the version which has this `plan`.
    pub fn watch(plan: &Plan, skipping_sources: &[String], leader: Arc<Leader>) -> Intake {
        let sources = plan.vertices.iter().filter_map(|it| Some((it.stages.first()?.clone(), it.source.clone()?)));
        let (telling, awaited) = watch::channel(Vec::from_iter(sources.filter(|it| skipping_sources.contains(&it.0))));
        tokio::spawn(async move {
            while !telling.is_closed() && !telling.borrow().is_empty() {
                // In any other state, the status may be the last one of the version before.
                let status = Some(leader.status().await).filter(|status| status.state == JobState::Running);
                // A source's offsets are stored all at once, before any of its tasks shows a partition.
                for begun in status.iter().flat_map(|it| &it.vertices).filter(|it| !it.partitions.is_empty()) {
                    telling.send_modify(|awaited| awaited.retain(|(stage, _)| !begun.stages.contains(stage)));
                }
                tokio::time::sleep(LOOK_INTERVAL).await;
            }
        });
        Intake(awaited)
    }

    /// Waits a while for the job to be sure to read what is now appended to `stream`, and otherwise says why it is not.
    pub async fn admit(mut self, stream: &str) -> Result<(), String> {
        let is_open = self.0.wait_for(|awaited| awaited.iter().all(|(_, its_stream)| its_stream != stream));
        match tokio::time::timeout(PATIENCE, is_open).await {
            Ok(Ok(_)) => Ok(()),
            _ => Err(format!(
                "the job has not yet found where it starts in stream {stream:?}, and might skip these messages; send them \
                 again once it runs"
            )),
        }
    }
}
