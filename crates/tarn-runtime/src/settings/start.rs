//! The settings with which a job starts from a savepoint or from files, and runs under other names than its code gives.

use clap::builder::NonEmptyStringValueParser;
use std::num::NonZeroU32;
use std::path::PathBuf;
use tarn_connectors::StartingOffsets;

/// Where a job's first state comes from, and what the job and its streams are called.
#[derive(Clone, Debug, clap::Args)]
pub struct Start {
    /// Start from the savepoint in this folder or bucket; a job that has done so already simply resumes
    #[arg(id = "start_from", long = "from", value_name = "URL", value_parser = NonEmptyStringValueParser::new())]
    pub from: Option<String>,

    /// Start with these Parquet files as a stage's values, or as its table STAGE/TABLE; repeat the flag for each
    #[arg(id = "start_import", long = "import", value_name = "STAGE=FILES", value_parser = pair, value_delimiter = '\n')]
    pub imports: Vec<(String, String)>,

    /// Leave --from and --import to this many machines, which each run the job's `import-share`, and wait for them
    #[arg(id = "start_import_shares", long = "import-shares", value_name = "COUNT")]
    pub import_shares: Option<NonZeroU32>,

    /// With --from, where to read input that is not the savepoint's: earliest, latest, a time, group:NAME, saved or previous
    #[arg(id = "start_inputs_at", long = "start-at", value_name = "[STREAM=]WHERE")]
    #[arg(value_parser = start_at, value_delimiter = '\n')]
    pub start_at: Vec<(Option<String>, StartAt)>,

    /// Consents to repeat output by going back to a savepoint; the job's refusal gives the id
    #[arg(id = "start_go_back", long = "go-back", value_name = "ID", value_parser = NonEmptyStringValueParser::new())]
    pub go_back: Option<String>,

    /// Consents to start from a savepoint that has read further than this job, whose output for that input is then missing
    #[arg(id = "start_allow_gap", long = "allow-gap", value_name = "BOOL", action = clap::ArgAction::Set)]
    #[arg(num_args = 0..=1, require_equals = true, default_value = "false", default_missing_value = "true")]
    #[arg(value_parser = clap::builder::BoolishValueParser::new(), hide_possible_values = true, hide_default_value = true)]
    pub allow_gap: bool,

    /// Go back to replaced code, or from a higher Job::version that has not migrated, discarded or added any state
    #[arg(id = "start_downgrade", long = "downgrade", value_name = "BOOL", action = clap::ArgAction::Set)]
    #[arg(num_args = 0..=1, require_equals = true, default_value = "false", default_missing_value = "true")]
    #[arg(value_parser = clap::builder::BoolishValueParser::new(), hide_possible_values = true, hide_default_value = true)]
    pub downgrade: bool,

    /// Run under this name in place of the one in the job's code, as a shadow must
    #[arg(id = "start_job_name", long = "job-name", value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    pub job_name: Option<String>,

    /// Use the stream or table NEW wherever the job's code says OLD; repeat the flag for each
    #[arg(id = "start_stream", long = "stream", value_name = "OLD=NEW", value_parser = pair, value_delimiter = '\n')]
    pub streams: Vec<(String, String)>,

    /// Let a shadow make this lookup's calls that may write, which the original makes too; repeat the flag for each
    #[arg(id = "start_allow_writes", long = "allow-writes", value_name = "LOOKUP", value_delimiter = '\n')]
    #[arg(value_parser = NonEmptyStringValueParser::new())]
    pub writers: Vec<String>,

    /// The `tarn` command, which a coordinator runs in order to read a savepoint
    #[arg(id = "start_command", long = "tarn-command", value_name = "PATH", default_value = "tarn")]
    #[arg(value_parser = super::path_parser())]
    pub command: PathBuf,
}

/// Where a source of a job that starts from a savepoint begins to read.
#[derive(Clone, Debug, PartialEq)]
pub enum StartAt {
    /// At the savepoint's offsets, even in the embedded log of another folder.
    Saved,
    /// Where `latest` was for the import before this one, which the job failed to take on.
    Previous,
    /// As a new source would.
    Afresh(StartingOffsets),
}

impl Start {
    /// The flags that a job's own arguments may have too. In that job's binary, Tarn's then have `tarn-` in front.
    pub const YIELDING_FLAGS: [&str; 9] =
        ["downgrade", "from", "import", "start-at", "go-back", "allow-gap", "job-name", "stream", "allow-writes"];

    /// Whether the job is to start with any state.
    pub fn has_state(&self) -> bool {
        self.from.is_some() || !self.imports.is_empty()
    }

    /// What was said of the stream that has this name after any renaming.
    pub fn start_of(&self, stream: &str) -> Option<&StartAt> {
        let said_of = |name: Option<&str>| self.start_at.iter().rfind(|(it, _)| it.as_deref() == name);
        said_of(Some(stream)).or(said_of(None)).map(|(_, start)| start)
    }

    /// Whether the operator has said that the job is to use the stream or table of this name, whoever else does.
    pub(crate) fn means(&self, name: &str) -> bool {
        self.streams.iter().any(|(old, new)| old == name && new == name)
    }

    /// What the job's code calls the stream or table that has this name.
    pub(crate) fn name_in_code<'a>(&'a self, name: &'a str) -> &'a str {
        self.streams.iter().find(|(old, new)| new == name && old != name).map_or(name, |(old, _)| old)
    }
}

/// Parses `LEFT=RIGHT`.
pub fn pair(text: &str) -> Result<(String, String), String> {
    let pair = text.split_once('=').filter(|(left, right)| !left.is_empty() && !right.is_empty());
    pair.map(|(left, right)| (left.into(), right.into()))
        .ok_or_else(|| "it needs two parts, with = between them".into())
}

fn start_at(text: &str) -> Result<(Option<String>, StartAt), String> {
    let (stream, place) = text.split_once('=').map_or((None, text), |(stream, place)| (Some(stream.into()), place));
    let start = match place {
        "saved" => StartAt::Saved,
        "previous" => StartAt::Previous,
        _ => StartAt::Afresh(place.parse()?),
    };
    Ok((stream, start))
}
