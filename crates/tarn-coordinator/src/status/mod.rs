//! What the leader shows of the job, and the HTTP that serves it.

mod excerpts;
pub(crate) mod history;
pub(crate) mod http;
pub(crate) mod timeline;
pub(crate) mod view;
