//! A checkpoint counts only if it is whole and this history's own, and damage to one task costs no other its state.

use crate::histories::{assert_turned_away, copy_of};
use crate::*;
use std::collections::BTreeMap;
use std::fs;

const PAGES: usize = 60;
const SPILLING_PAGES: usize = 4000;
/// Tasks 0 and 1 read, and 2 and 3 count. A checkpoint comes only when a test asks for one.
const FLAGS: &str = "--parallelism 2 --checkpoint-interval 1h --memory 128MiB";
/// Flipping these bits, anywhere, leaves a CRC-32C as it was.
const POLYNOMIAL: u128 = 0x1_05ec_76f1;
const BAD_BLOCK: &str = "matches its checksums, but cannot be opened: the file is damaged: the block";

fn command(dir: &TempDir, flags: &str) -> Command {
    tarn_run_job(dir.path(), &format!("{FLAGS} {flags}"), &example("template"), "")
}

fn start(dir: &TempDir, flags: &str) -> Launcher {
    Launcher::start_as(dir, &mut command(dir, flags))
}

impl Launcher {
    /// Visits each page once, and gives how many pages then have each count. Their names are so long that each
    /// task's state needs a file beside its part.
    fn visit_pages(&self) -> BTreeMap<u64, usize> {
        self.visit(PAGES)
    }

    fn visit(&self, pages: usize) -> BTreeMap<u64, usize> {
        self.await_state("running");
        let read = || outcome(&mut self.tarn("tail counts --no-follow"), "").unwrap_or_default();
        let before = read().lines().count();
        self.send_visits(pages);
        latest_counts(&eventually("they are counted", || {
            Some(read()).filter(|it| it.lines().count() >= before + pages)
        }))
    }

    fn send_visits(&self, pages: usize) {
        let name = |page| format!("{page:02000}");
        let line = |page| format!("{{\"key\": {page}, \"value\": {{\"page\": \"{}\"}}}}\n", name(page));
        outcome(&mut self.tarn("send visits"), &(0..pages).map(line).collect::<String>()).unwrap();
    }

    /// Gives what the operator is told, once the job has failed for this `cause`.
    fn recover_from(&self, cause: &str) -> String {
        let error = self.await_state("failed")["error"].to_string();
        assert!(error.contains(cause) && error.contains("`tarn recover`"), "{error}");
        outcome(&mut self.tarn("recover --yes"), "").unwrap()
    }
}

fn latest_counts(output: &str) -> BTreeMap<u64, usize> {
    let values = output.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()["value"].take());
    let by_page = BTreeMap::from_iter(values.map(|it| (it["page"].to_string(), it["visits"].as_u64().unwrap())));
    let mut pages = BTreeMap::new();
    by_page.into_values().for_each(|count| *pages.entry(count).or_default() += 1);
    pages
}

/// The job's `parts` or `files` that were stored for `task`.
fn objects(dir: &TempDir, kind: &str, task: u32) -> Vec<PathBuf> {
    let inside = |path: PathBuf| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let all = inside(dir.path().join("checkpoints")).flat_map(inside).flat_map(|instance| inside(instance.join(kind)));
    let all = all.flat_map(|path| if path.is_dir() { inside(path).collect() } else { vec![path] });
    let is_own =
        |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().split('_').nth(1) == Some(&task.to_string());
    let own = Vec::from_iter(all.filter(is_own));
    assert!(!own.is_empty(), "task {task} has no {kind}");
    own
}

fn remove(objects: Vec<PathBuf>) {
    objects.into_iter().for_each(|path| fs::remove_file(path).unwrap());
}

fn wipe_workers(dir: &TempDir) {
    ["worker-1", "worker-2"].into_iter().for_each(|name| fs::remove_dir_all(dir.path().join(name)).unwrap());
}

/// A job that has counted one visit to each page, and has nothing but its stopping point.
fn stopped_job() -> TempDir {
    let dir = TempDir::new().unwrap();
    let launcher = start(&dir, "");
    assert_eq!(launcher.visit_pages(), [(1, PAGES)].into());
    launcher.end("stop");
    wipe_workers(&dir);
    dir
}

/// One task's pages are counted afresh and the other's are not, and from then on nothing is lost or repeated.
fn assert_only_one_task_starts_afresh(dir: &TempDir, launcher: Launcher) {
    let pages = launcher.visit_pages();
    assert!(pages.keys().eq(&[1, 2]), "{pages:?}");
    launcher.end("cancel");
    assert_eq!(start(dir, "").visit_pages(), [(2, pages[&1]), (3, pages[&2])].into());
}

#[test]
fn a_file_that_the_store_has_lost_is_uploaded_again_before_the_job_stops() {
    let dir = TempDir::new().unwrap();
    let launcher = start(&dir, "");
    launcher.visit_pages();
    outcome(&mut launcher.tarn("checkpoint"), "").unwrap();
    remove(objects(&dir, "files", 2));
    launcher.end("stop");
    wipe_workers(&dir);
    let launcher = start(&dir, "");
    assert_eq!(launcher.visit_pages(), [(2, PAGES)].into());
}

/// Flips a bit in each of the task's files, and gives them as they are then.
fn damage_files(dir: &TempDir, task: u32, hides_the_change: bool) -> Vec<(PathBuf, Vec<u8>)> {
    let damage = |path: PathBuf| {
        let (mut bytes, modified_at) = (fs::read(&path).unwrap(), path.metadata().unwrap().modified().unwrap());
        bytes[0] ^= 1;
        fs::write(&path, &bytes).unwrap();
        if hides_the_change {
            fs::File::open(&path).unwrap().set_modified(modified_at).unwrap();
        }
        (path, bytes)
    };
    objects(dir, "files", task).into_iter().map(damage).collect()
}

#[test]
fn a_stop_without_verifying_reads_back_only_the_files_that_the_store_says_have_changed() {
    let dir = TempDir::new().unwrap();
    let launcher = start(&dir, "--workers 1 --tolerate 0 --silence 2s");
    launcher.visit_pages();
    // The second reads the files back, so their next turn is an hour away.
    (0..2).for_each(|_| _ = outcome(&mut launcher.tarn("checkpoint"), "").unwrap());
    let damaged = [damage_files(&dir, 2, false), damage_files(&dir, 3, true)];
    launcher.end("stop --no-verify");
    let is_left = |(path, bytes): &(PathBuf, Vec<u8>)| fs::read(path).is_ok_and(|now| now == *bytes);
    assert_eq!(damaged.map(|files| files.iter().any(is_left)), [false, true]);
}

#[test]
fn a_file_whose_bytes_have_changed_in_the_store_is_uploaded_again_before_a_stop_ends() {
    // With one worker no task moves, which would upload other files.
    let (dir, flags) = (TempDir::new().unwrap(), "--workers 1 --tolerate 0 --silence 2s");
    let launcher = start(&dir, flags);
    launcher.visit_pages();
    // The second reads the files back, so that only the stop does so again.
    (0..2).for_each(|_| _ = outcome(&mut launcher.tarn("checkpoint"), "").unwrap());
    damage_files(&dir, 2, false);
    damage_files(&dir, 3, true);
    launcher.end("stop");
    fs::remove_dir_all(dir.path().join("worker-1")).unwrap();
    let launcher = start(&dir, flags);
    let is_settled = |status: &Value| status["state"] == "running" || status["state"] == "failed";
    let status = eventually("it runs or has failed", || Some(launcher.status()).filter(is_settled));
    assert!(status["state"] == "running", "the stopping point cannot be restored: {}", status["error"]);
    assert_eq!(launcher.visit_pages(), [(2, PAGES)].into());
}

#[test]
fn a_worker_that_alone_cannot_download_does_not_hold_a_rollback_up_for_ever() {
    let silence = Duration::from_millis(200);
    let dir = stopped_job();
    let script = dir.path().join("job");
    let astray = "export TARN_CHECKPOINTS=http://127.0.0.1:1/bucket AWS_ACCESS_KEY_ID=a AWS_SECRET_ACCESS_KEY=b";
    let run = format!("exec {} \"$@\"", example("template").display());
    fs::write(&script, format!("if [ \"$TARN_NAME\" = worker-2 ]; then {astray}; fi\n{run}\n")).unwrap();
    // Only as a last resort is a task's only copy given up, which takes 75 to 100 silences.
    let (flags, patience) = (format!("{FLAGS} --workers 3 --silence {}ms", silence.as_millis()), 300 * silence);
    let launcher =
        Launcher::start_as(&dir, &mut tarn_run_job(dir.path(), &flags, Path::new("sh"), script.to_str().unwrap()));
    let began = Instant::now();
    while launcher.status()["state"] != "running" {
        assert!(began.elapsed() < patience, "the rollback is still held up after 300 silences");
        std::thread::sleep(Duration::from_millis(200));
    }
    assert_eq!(launcher.visit_pages(), [(2, PAGES)].into());
}

#[test]
fn a_missing_file_costs_only_its_own_tasks_state() {
    let dir = stopped_job();
    remove(objects(&dir, "files", 2));
    let launcher = start(&dir, "");
    let said = launcher.recover_from("is missing");
    assert!(said.contains("task 2 (") && !said.contains("task 3 ("), "{said}");
    assert_only_one_task_starts_afresh(&dir, launcher);
}

#[test]
fn a_missing_part_costs_only_its_own_tasks_state() {
    let dir = stopped_job();
    remove(objects(&dir, "parts", 3));
    let launcher = start(&dir, "");
    let said = launcher.recover_from("is missing");
    assert!(said.contains("task 3 (") && !said.contains("task 2 ("), "{said}");
    assert_only_one_task_starts_afresh(&dir, launcher);
}

#[test]
fn a_stopping_point_that_an_upgrade_finds_damaged_can_be_recovered_by_the_old_tasks() {
    let dir = stopped_job();
    remove(objects(&dir, "files", 2));
    let wider = FLAGS.replace("--parallelism 2", "--parallelism 3");
    let upgraded = Launcher::start_as(&dir, &mut tarn_run_job(dir.path(), &wider, &example("template"), ""));
    upgraded.await_state("failed");
    assert_refused(&mut upgraded.tarn("recover --yes"), "start the code that was stopped");
    drop(upgraded);

    let launcher = start(&dir, "");
    eventually("the old tasks are back", || (launcher.status()["vertices"][0]["parallelism"] == 2).then_some(()));
    let said = launcher.recover_from("is missing");
    assert!(said.contains("task 2 (") && !said.contains("has lost output"), "{said}");
    assert_only_one_task_starts_afresh(&dir, launcher);
}

#[test]
fn mended_code_that_resumes_a_job_can_give_up_a_damaged_task_too() {
    let dir = TempDir::new().unwrap();
    let first = start(&dir, "");
    first.visit_pages();
    outcome(&mut first.tarn("checkpoint"), "").unwrap();
    first.end("cancel");
    wipe_workers(&dir);
    remove(objects(&dir, "files", 2));

    let mut mended = tarn_run_job(dir.path(), FLAGS, &example("fragile"), "--release 2 --dead-letters");
    let launcher = Launcher::start_as(&dir, &mut mended);
    let said = launcher.recover_from("is missing");
    assert!(said.contains("task 2 (") && !said.contains("task 3 ("), "{said}");
    let pages = launcher.visit_pages();
    assert!(pages.keys().eq(&[1, 2]), "{pages:?}");
}

#[test]
fn a_source_that_has_lost_its_part_reads_its_input_again_as_the_operator_was_told() {
    let dir = stopped_job();
    remove(objects(&dir, "parts", 0));
    let launcher = start(&dir, "");
    let said = launcher.recover_from("is missing");
    assert!(said.contains("task 0 (") && said.contains("a second time"), "{said}");
    let read = || outcome(&mut launcher.tarn("tail counts --no-follow"), "").unwrap();
    eventually("its pages have been counted twice", || latest_counts(&read()).keys().eq(&[1, 2]).then_some(()));
}

#[test]
fn a_checkpoint_that_matches_its_checksums_but_cannot_be_opened_fails_the_job_by_name() {
    let dir = stopped_job();
    let path = objects(&dir, "files", 2).into_iter().max().unwrap();
    let mut bytes = fs::read(&path).unwrap();
    // No length is written with so many bytes that are all ones.
    let head: &mut [u8; 16] = bytes.first_chunk_mut().unwrap();
    let set = |word: u128, bit: u32| if word >> bit & 1 == 0 { word ^ POLYNOMIAL << bit } else { word };
    *head = (0..96).fold(u128::from_le_bytes(*head), set).to_le_bytes();
    fs::write(path, bytes).unwrap();

    let launcher = start(&dir, "");
    let said = launcher.recover_from("matches its checksums, but cannot be opened");
    assert!(said.contains("task 2 (") && !said.contains("task 3 ("), "{said}");
    assert_only_one_task_starts_afresh(&dir, launcher);
}

/// A job that has just met a bad block in task 2's files, which match their checksums.
fn meet_a_bad_block(pages: usize) -> (TempDir, Launcher) {
    // With so many pages, and so little memory, the rows stay on disk.
    let (dir, flags) =
        (TempDir::new().unwrap(), FLAGS.replace("128MiB", "16MiB") + " --workers 1 --tolerate 0 --silence 2s");
    let start = || Launcher::start_as(&dir, &mut tarn_run_job(dir.path(), &flags, &example("template"), ""));
    let launcher = start();
    launcher.visit(pages);
    launcher.end("stop");
    fs::remove_dir_all(dir.path().join("worker-1")).unwrap();
    for path in objects(&dir, "files", 2) {
        let mut bytes = fs::read(&path).unwrap();
        // A file begins with its blocks of rows. A block's own checksum notices only the flips that cross its end.
        for start in (0..bytes.len() / 2).step_by(3) {
            bytes[start..].iter_mut().zip(POLYNOMIAL.to_le_bytes()).for_each(|(byte, bits)| *byte ^= bits);
        }
        fs::write(path, bytes).unwrap();
    }

    let launcher = start();
    launcher.send_visits(pages);
    (dir, launcher)
}

#[test]
fn a_bad_block_that_its_files_checksum_vouches_for_fails_the_job_by_name() {
    let (_dir, launcher) = meet_a_bad_block(SPILLING_PAGES);
    let said = launcher.recover_from(BAD_BLOCK);
    assert!(said.contains("task 2 (") && !said.contains("task 3 ("), "{said}");
    launcher.await_state("running");
}

#[test]
fn its_task_is_given_up_also_by_a_worker_that_has_never_met_the_block() {
    // Rows that fit in memory are all read as they are opened, and these never fit.
    const PAGES: usize = 3 * SPILLING_PAGES;
    let (dir, launcher) = meet_a_bad_block(PAGES);
    let worker = launcher.await_state("failed")["workers"][0]["pid"].as_u64().unwrap() as u32;
    // As when the worker that has noticed it is replaced, or has tidied up and is then restarted.
    signal(worker, Signal::STOP);
    let _ = fs::remove_file(dir.path().join("worker-1/state/suspect"));
    // The consent comes first, since a new worker would start the job again, which ends the failure that it is for.
    let proposal: Value = serde_json::from_slice(&launcher.post_to_leader("/admin/recover").1).unwrap();
    assert!(proposal["message"].as_str().unwrap().contains(BAD_BLOCK), "{proposal}");
    assert!(launcher.post_to_leader(proposal["again"].as_str().unwrap()).0 < 300);
    signal(worker, Signal::KILL);
    launcher.await_state("running");
    // Each page has been visited twice, but task 2 has given up the first visits to its own.
    let counts = eventually("every page is counted again", || {
        let status = launcher.status();
        assert_ne!(status["state"], "failed", "{}", status["error"]);
        let output = outcome(&mut launcher.tarn("tail counts --no-follow"), "").unwrap();
        (output.lines().count() >= 2 * PAGES).then(|| latest_counts(&output))
    });
    assert!(counts.keys().eq(&[1, 2]), "{counts:?}");
}

#[test]
fn a_copy_of_the_folder_is_kept_from_the_originals_checkpoints_but_a_folder_may_move() {
    let (dir, store) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let flags = format!("--checkpoints {}", store.path().display());
    let first = start(&dir, &flags);
    first.visit_pages();
    first.end("stop");
    let (copy, original) = (copy_of(&dir), start(&dir, &flags));
    assert_eq!(original.visit_pages(), [(2, PAGES)].into());
    assert_turned_away(&mut command(&copy, &flags), "has used its --checkpoints");
    original.end("cancel");

    let moved = copy_of(&dir);
    wipe_workers(&moved);
    assert_eq!(start(&moved, &flags).visit_pages(), [(3, PAGES)].into());
}
