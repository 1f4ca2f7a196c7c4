//! The arguments that the jobs in `bin/` share.

use tarn::Job;

/// A job of the audit's campaign
#[derive(clap::Parser)]
pub struct Arguments {
    /// Goes in front of the names of the job and its streams
    #[arg(long, default_value = "")]
    prefix: String,
    /// The job's version. Every third rewrites the state
    #[arg(long, default_value_t = 1)]
    pub level: u32,
}

impl Arguments {
    pub fn named(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    /// An empty job of this version.
    pub fn job(&self, name: &str) -> Job {
        let job = Job::new(self.named(name));
        job.version(self.level);
        job.rewrite_state(self.level / 3 * 3);
        job
    }
}
