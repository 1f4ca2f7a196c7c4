//! How far a replica is on its way to running the job's stages.

use crate::task::TaskRunner;
use bytes::Bytes;

#[derive(Default)]
pub(crate) enum Startup {
    /// A standby, a state that was set aside, or a primary that is still being restored.
    #[default]
    Passive,
    /// A primary that will start from this meta, once it has all its files and has applied the changes that it held as a standby.
    Applying(Bytes),
    /// Its stages are loading what they keep in memory.
    Loading(TaskRunner),
    Running(TaskRunner),
}

impl Startup {
    pub fn running(&self) -> Option<&TaskRunner> {
        if let Startup::Running(runner) = self { Some(runner) } else { None }
    }

    pub fn running_mut(&mut self) -> Option<&mut TaskRunner> {
        if let Startup::Running(runner) = self { Some(runner) } else { None }
    }

    pub fn is_running(&self) -> bool {
        self.running().is_some()
    }

    /// The stages, loaded or not.
    pub fn into_runner(self) -> Option<TaskRunner> {
        match self {
            Startup::Passive | Startup::Applying(_) => None,
            Startup::Loading(runner) | Startup::Running(runner) => Some(runner),
        }
    }
}
