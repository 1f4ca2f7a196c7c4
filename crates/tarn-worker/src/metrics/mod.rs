//! What a worker counts and measures for those who watch the job.

pub(crate) mod forecasts;
pub(crate) mod gauges;
pub(crate) mod http;
pub(crate) mod readings;
pub(crate) mod stages;
