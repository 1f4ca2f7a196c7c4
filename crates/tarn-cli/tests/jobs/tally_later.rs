//! The job `tally`, as a later release of Tarn would build it. The file's name says which of the release's numbers are
//! higher: only the link version if it ends in `link`, and otherwise the stored format too.

mod tally;

use tarn_plan::release::Release;
use tarn_protocol::wire::{LINK_VERSION, STORED_FORMAT};

fn main() -> std::process::ExitCode {
    let keeps_format = std::env::args().next().is_some_and(|name| name.ends_with("link"));
    Release { link_version: LINK_VERSION + 1, stored_format: STORED_FORMAT + u32::from(!keeps_format) }.impersonate();
    tally::main()
}
