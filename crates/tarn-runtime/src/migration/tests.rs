use super::*;
use tarn_fuzz::Fuzz;

/// A record of format 19 in which every field but the plan is zero or empty.
fn saved(format: u32, plan: &str, progress: &Progress) -> Stored {
    let assignment = wire::encode(&([0u8; 4], plan, [0u8; 20]));
    let assignment = [b"tarn", &wire::encode(&format)[..], &assignment].concat().into();
    let later_fields = postcard::to_stdvec(&(&progress.heir, progress.oldest_input)).unwrap();
    let progress = postcard::to_stdvec(progress).unwrap();
    let earlier_fields = progress.strip_suffix(&later_fields[..]).unwrap();
    Stored { version: 1, assignment, progress: tarn_protocol::wire::packet_of(earlier_fields).into() }
}

#[test]
fn only_a_stopped_job_may_go_on_and_any_other_is_told_the_step() {
    let check = |progress| require_stop(&preview(&saved(19, "{}", &progress)).unwrap()).map_err(|it| it.0);
    assert_eq!(check(Progress { phase: JobPhase::Stopped, ..Progress::default() }), Ok(()));
    for (progress, words) in [
        (Progress::default(), "ended without a stop"),
        (Progress { phase: JobPhase::Stopping, ..Progress::default() }, "ended without a stop"),
        (Progress { cancelled: true, ..Progress::default() }, "was cancelled"),
        (Progress { halt: Some("why".into()), ..Progress::default() }, "has failed"),
        (Progress { phase: JobPhase::Reshaping, halt: Some("why".into()), ..Progress::default() }, "has failed"),
    ] {
        let refusal = check(progress).unwrap_err();
        assert!(refusal.contains(words) && refusal.contains("run `tarn stop`"), "{refusal}");
    }
}

#[test]
fn a_plan_keeps_the_format_that_its_state_is_in() {
    let plan_of = |plan| preview(&saved(19, plan, &Progress::default())).unwrap().assignment.job.clone();
    assert_eq!(plan_of("{}"), r#"{"saved_in_format":19}"#);
    assert_eq!(plan_of(r#"{"saved_in_format":7}"#), r#"{"saved_in_format":7}"#);
}

#[test]
fn formats_that_are_too_old_or_too_new_are_refused() {
    let refusal = |format| preview(&saved(format, "{}", &Progress::default())).unwrap_err().to_string();
    assert!(refusal(OLDEST_FORMAT - 1).contains("no release migrates that format"));
    assert!(refusal(wire::STORED_FORMAT + 1).contains("cannot go back"));
}

#[test]
fn a_job_of_format_28_keeps_the_keys_of_its_named_writes_and_a_shadow_its_writes() {
    let (imports, shadow) = (vec![7u64], Some(tarn_protocol::Shadow::default()));
    let assignment = wire::encode(&([0u8; 5], "{}", [0u8; 20], (imports, Some(9u64), shadow), [0u8; 3], true));
    let assignment = [b"tarn", &wire::encode(&28u32)[..], &assignment].concat().into();
    let record = preview(&Stored { version: 1, assignment, progress: wire::encode(&Progress::default()) }).unwrap();
    let provenance = &record.assignment.provenance;
    assert_eq!((provenance.call_salt, provenance.salts_names, &provenance.writers), (Some(9), true, &None));
    assert!(provenance.shadow.is_some() && record.assignment.is_resumed);
}

fn present(progress: &Progress) -> Stored {
    let assignment = stored_record::encode_assignment(&Assignment::default());
    Stored { version: 1, assignment, progress: wire::encode(progress) }
}

#[test]
fn a_failure_that_was_stored_as_words_alone_may_be_waived_as_before() {
    let task = tarn_protocol::TaskId(12);
    for (message, cause, may_waive_while_reshaping) in [
        ("a store has lost what it had confirmed: topic \"a\" has been deleted", Cause::StoreLoss, true),
        ("cannot restore the state of task 12: a file is missing", Cause::Unrestorable(task), false),
        (
            "a store has lost what it had confirmed: cannot restore the state of task 12: a file is missing",
            Cause::UnrestorableAfterMigration(task),
            true,
        ),
        ("the ledger has lost decisions that it confirmed: task 3 consumed more", Cause::LedgerLoss, false),
        (
            "the job may have missed deletions in input \"cards\": partition 0 changed leaders",
            Cause::MissedDeletions("cards".into()),
            false,
        ),
        ("stage \"a\" failed: cannot restore the state of task 12: so says a record", Cause::Stage, false),
        ("stage \"a\" is not repeatable", Cause::Other, false),
    ] {
        let halt = Some(Halt::new(Cause::Unrecorded, message));
        let progress = Progress { halt, started: true, phase: JobPhase::Reshaping, ..Progress::default() };
        for record in
            [stored_record::decode(&present(&progress)).unwrap(), preview(&saved(19, "{}", &progress)).unwrap()]
        {
            assert_eq!(record.progress.halt, Some(Halt::new(cause.clone(), message)));
            assert_eq!(record.progress.allows_waiver(), may_waive_while_reshaping, "{message}");
        }
    }
}

#[test]
fn a_stored_cause_counts_and_the_words_beside_it_do_not() {
    let halt = Some(Halt::from("a store has lost what it had confirmed: so says a record"));
    let progress = Progress { halt, ..Progress::default() };
    assert_eq!(stored_record::decode(&present(&progress)).unwrap().progress.halt, progress.halt);
}

mod fuzz {
    use super::*;

    #[test]
    fn records_of_format_19() {
        let example = saved(19, "{}", &Progress::default());
        let (header, packet) = example.assignment.split_at(b"tarn".len() + wire::encode(&19u32).len());
        Fuzz::new("records of format 19").examples([&packet[wire::HEADER_BYTES..]]).run(|contents| {
            let assignment = [header, &tarn_protocol::wire::packet_of(contents)].concat().into();
            preview(&Stored { assignment, ..example.clone() }).is_ok()
        });
    }
}
