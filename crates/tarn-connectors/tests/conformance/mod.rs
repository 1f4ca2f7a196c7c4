//! What the connector traits promise, as scenarios that every kind of store must pass.
//!
//! A connector's tests implement [`Streams`] or [`Controls`], and name the constructor in
//! `conformance::stream_tests!` or `conformance::control_tests!`. Each scenario gets a subject of its own.

// Each test binary takes only the scenarios for the traits that its connector has.
#![allow(dead_code, unused_imports, unused_macros)]

pub mod control;
pub mod persistence;
pub mod streams;

use std::sync::Arc;
use tarn_connectors::{ControlStore, Input, JobIdentity, Ledger, Output};

/// A store of streams and ledgers.
pub trait Streams {
    /// A job that has never run, with at least three tasks and two output streams, which exist and are empty.
    fn job(&self) -> JobIdentity;

    /// New clients for that job or another instance of it, as another process would have.
    fn connect(&self, job: JobIdentity) -> Clients;
}

/// One process's clients.
pub struct Clients {
    pub input: Arc<dyn Input>,
    pub output: Arc<dyn Output>,
    pub ledger: Arc<dyn Ledger>,
}

/// A control store.
pub trait Controls {
    /// A new client for one job, which had never run when this subject was made.
    fn connect(&self) -> Arc<dyn ControlStore>;
}

/// Makes a test of each scenario, with a subject from the async function `$start`.
macro_rules! tests {
    ($start:path, $module:ident: $($scenario:ident),+) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        async fn $scenario() {
            let subject = $start().await;
            let scenario = $crate::conformance::$module::$scenario(&subject);
            tokio::time::timeout(std::time::Duration::from_secs(120), scenario).await.expect("the scenario hung");
        }
    )+};
}

macro_rules! stream_tests {
    ($start:path) => {
        $crate::conformance::tests!($start, streams:
            committed_messages_come_back_unchanged_from_their_keys_partition,
            a_reader_gives_the_same_messages_from_any_offset,
            a_waiting_reader_is_woken_by_a_commit,
            a_reader_says_that_there_is_nothing_more_only_at_the_end,
            a_new_incarnation_fences_the_old_and_learns_its_position,
            an_open_that_begins_once_another_has_its_number_wins,
            opening_again_voids_the_same_incarnations_earlier_writer,
            a_commit_that_races_an_open_is_in_the_position_or_never_happens,
            a_settled_frontier_is_in_the_next_position_and_a_fenced_writer_settles_none,
            sinks_and_instances_do_not_share_positions,
            a_new_instance_is_refused_once_another_has_the_output,
            a_job_whose_claim_is_gone_is_refused,
            the_ledger_gives_each_task_its_own_confirmed_entries,
            one_scan_gives_several_tasks_their_entries_whether_or_not_they_share_a_group,
            the_ledger_takes_an_entry_that_holds_the_largest_message,
            a_trim_keeps_everything_after_its_mark
        );
    };
}

macro_rules! control_tests {
    ($start:path) => {
        $crate::conformance::tests!($start, control:
            a_swap_needs_the_present_version,
            a_swap_without_an_assignment_keeps_the_last_one,
            of_racing_swaps_exactly_one_wins,
            a_subrecord_is_apart_from_the_record_and_from_other_subrecords,
            notices_replace_their_namesakes_and_come_in_order_of_name,
            withdrawing_a_notice_removes_no_other
        );
    };
}

pub(crate) use {control_tests, stream_tests, tests};
