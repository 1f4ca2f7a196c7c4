//! Several stores with the same files.

use crate::support::{self, SMALL, Source, Subject};
use std::sync::Arc;
use tarn_segments::{Error, Folder, Record};

const KEYS: u32 = 200;

#[test]
fn a_copy_can_be_read_and_folded_before_its_files_have_come() {
    let (original, mut copy) = (Subject::mixed(SMALL), Subject::new(0, SMALL));
    copy.folder.set_remote(Arc::new(Source(original.store.view())));
    copy.store.switch(copy.folder.view(&original.store.view().list()).unwrap()).unwrap();
    copy.rows = original.rows.clone();
    copy.check(KEYS);
    assert_eq!(copy.files_on_disk(), 0);

    copy.change(100, KEYS, 600);
    copy.check(KEYS);
    copy.store.fold_all().unwrap();
    assert!(copy.store.view().missing().is_empty());
    copy.check(KEYS);
}

#[test]
fn a_standby_fetches_only_new_files_and_keeps_its_own_later_runs() {
    let (mut primary, mut standby) = (Subject::mixed(SMALL), Subject::new(0, SMALL));
    let first = standby.folder.view(&primary.store.view().list()).unwrap();
    Source(primary.store.view()).fill(&first);
    standby.store.switch(first).unwrap();

    primary.put(0..5, 100);
    standby.rows = primary.rows.clone();
    standby.change(50, KEYS, 600);
    let second = standby.folder.view(&primary.store.view().list()).unwrap();
    assert_eq!(second.missing().len(), 1);
    Source(primary.store.view()).fill(&second);
    standby.store.switch(second.with_newest_runs_of(&standby.store.view(), 1)).unwrap();
    standby.check(KEYS);
}

#[test]
fn two_copies_of_one_file_may_arrive_at_once() {
    let (original, copy) = (Subject::mixed(SMALL), Subject::new(0, SMALL));
    let segment = copy.folder.view(&original.store.view().list()).unwrap().missing().remove(0);
    for mut incoming in [segment.receive().unwrap(), segment.receive().unwrap()] {
        incoming.write(&Source(original.store.view()).whole(segment.info())).unwrap();
        incoming.finish().unwrap();
        segment.check().unwrap();
    }
    assert_eq!(copy.files_on_disk(), 1);
}

#[test]
fn a_file_that_is_held_again_before_it_is_removed_stays() {
    let subject = Subject::mixed(SMALL);
    let list = subject.store.view().list();
    subject.store.clear();
    subject.store.switch(subject.folder.view(&list).unwrap()).unwrap();
    subject.folder.remove_unused().unwrap();
    assert_eq!(subject.files_on_disk(), list.files().len());
    subject.store.clear();
    subject.folder.remove_released().unwrap();
    assert_eq!(subject.files_on_disk(), 0);
}

#[test]
fn keeping_a_share_writes_nothing_and_folds_then_free_the_rest() {
    let mut subject = Subject::new(0, SMALL);
    subject.put((0..6000).step_by(3), 100);
    subject.store.fold_all().unwrap();
    let before = subject.store.view().list();
    subject.keep(2);
    let kept = subject.store.view().list();
    assert_eq!(kept.files(), before.files());
    assert_eq!(kept.row_bytes(), before.row_bytes() / 2);
    assert!(matches!(Folder::new(subject.dir.path().into()).view(&kept), Err(Error::Invalid(_))));
    subject.check(6000);
    subject.settle();
    assert!(subject.store.view().stats().stored_bytes < before.stored_bytes() / 10 * 6);
    subject.check(6000);
}

#[test]
fn pages_of_several_scans_have_each_row_once() {
    let (subject, mut rows) = (Subject::mixed(SMALL), support::Rows::new());
    for mut scan in subject.store.view().scans(3) {
        for page in std::iter::from_fn(|| Some(scan.page(1000).unwrap()).filter(|page| !page.is_empty())) {
            let mut records = &page[..];
            while let Some(record) = Record::take(&mut records) {
                assert!(rows.insert(record.key.to_vec(), record.data.to_vec()).is_none());
            }
        }
    }
    assert!(rows == subject.rows);
}

#[test]
fn one_thread_may_append_and_read_while_another_merges() {
    let mut subject = Subject::new(0, SMALL);
    let (store, (call, calls)) = (subject.store.clone(), std::sync::mpsc::sync_channel(4));
    let merger = std::thread::spawn(move || {
        for () in calls {
            std::iter::from_fn(|| store.next_merge()).for_each(|merge| merge.commit().unwrap());
        }
    });
    for _ in 0..200 {
        subject.change(20, KEYS, 600);
        call.send(()).unwrap();
        subject.check(KEYS);
    }
    drop(call);
    merger.join().unwrap();
    subject.check(KEYS);
}
