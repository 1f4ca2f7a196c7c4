//! The two numbers that say which builds of Tarn can work together, and which saved jobs a build can open.

use serde::{Deserialize, Serialize};
use std::sync::OnceLock;
use tarn_protocol::wire;

static THIS: OnceLock<Release> = OnceLock::new();

/// What a build of Tarn sends and stores. The default stands for any build from before the two were told apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// See [`wire::LINK_VERSION`].
    pub link_version: u32,
    /// See [`wire::STORED_FORMAT`].
    pub stored_format: u32,
}

impl Release {
    /// That of this process.
    pub fn this() -> Release {
        *THIS.get_or_init(|| Release { link_version: wire::LINK_VERSION, stored_format: wire::STORED_FORMAT })
    }

    /// Gives this process other numbers than its build's, so that a test can have two releases without compiling the
    /// engine twice. It must come first in `main`.
    #[doc(hidden)]
    pub fn impersonate(self) {
        THIS.set(self).expect("the release has not been used yet");
    }

    /// Whether its processes know the handshake by which those of another release replace them while the job runs.
    pub fn can_hand_over(self) -> bool {
        self != Release::default()
    }
}
