//! What a lender serves.

use crate::support::*;
use tarn_segments::{Name, Shelf};

fn name(digit: char) -> Name {
    digit.to_string().repeat(32).parse().unwrap()
}

#[test]
fn a_range_is_served_only_if_one_piece_has_all_of_it() {
    let (mut subject, [one, other]) = (Subject::new(1, SMALL), ['1', '2'].map(name));
    let (shelf, bytes) = (Shelf::new(&subject.folder), subject.bytes(3000));
    // They overlap, and come in any order.
    shelf.put(one, 2000, &bytes[2000..]).unwrap();
    shelf.settle(shelf.put(one, 1000, &bytes[1000..2100]).unwrap()).unwrap();
    let served = [1000..1001, 1999..2100, 2000..3000];
    let refused = [0..10, 999..1001, 1999..2101, 2999..3001, 1500..1500, std::ops::Range { start: 2500, end: 5 }];
    let ranges = refused.iter().chain(&served).map(|range| (one, range.clone())).chain([(other, 1000..1001)]);
    let served = served.iter().map(|range| Some(bytes[range.start as usize..range.end as usize].to_vec().into()));
    let expected = refused.iter().map(|_| None).chain(served).chain([None]);
    assert_eq!(shelf.read(&Vec::from_iter(ranges)).unwrap(), Vec::from_iter(expected));
    assert_eq!(std::fs::read_dir(subject.folder.path()).unwrap().count(), 0, "its pieces would outlive the process");
}

#[test]
fn the_folders_own_files_are_served_for_as_long_as_it_has_them() {
    let subject = Subject::mixed(SMALL);
    let (shelf, file) = (Shelf::new(&subject.folder), subject.store.view().segments().remove(0));
    let (name, size_bytes) = (file.info().name, file.info().size_bytes);
    let ranges = [(name, 7..size_bytes), (name, 7..size_bytes + 1)];
    assert!(shelf.has_whole(name));
    assert_eq!(shelf.read(&ranges).unwrap(), [Some(file.read(7..size_bytes).unwrap()), None]);

    drop(file);
    subject.store.clear();
    assert!(!shelf.has_whole(name));
    assert_eq!(shelf.read(&ranges).unwrap(), [None, None]);
}
