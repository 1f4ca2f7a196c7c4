//! The spool, against a plain queue and a bad disk.

use crate::support::{DAMAGES, eventually, files_under};
use bytes::Bytes;
use proptest::prelude::*;
use std::collections::VecDeque;
use tarn_state::{Error, Spool};
use tempfile::TempDir;

proptest! {
    #[test]
    fn a_spool_is_a_queue(memory_bytes in 0..3000usize, pushes in prop::collection::vec(prop::option::of(0..1000usize), 0..80)) {
        let disk = TempDir::new().unwrap();
        let (mut spool, mut queue) = (Spool::new(disk.path().join("spool"), memory_bytes), VecDeque::new());
        for (number, push) in pushes.into_iter().enumerate() {
            match push.map(|length| Bytes::from(vec![number as u8; length])) {
                Some(chunk) => {
                    spool.push(chunk.clone()).unwrap();
                    queue.push_back(chunk);
                }
                None => prop_assert_eq!(spool.pop().unwrap(), queue.pop_front()),
            }
            prop_assert_eq!(spool.is_empty(), queue.is_empty());
            prop_assert_eq!(spool.size_bytes(), queue.iter().map(|chunk| chunk.len() as u64).sum::<u64>());
        }
    }
}

#[test]
fn a_long_spool_gives_its_disk_back_as_it_is_read() {
    let disk = TempDir::new().unwrap();
    let mut spool = Spool::new(disk.path().join("spool"), 0);
    (0..40).try_for_each(|number| spool.push(vec![number; 1 << 20].into())).unwrap();
    assert_eq!(files_under(disk.path()).len(), 3);
    assert!((0..33).all(|number| spool.pop().unwrap().unwrap() == vec![number; 1 << 20]));
    assert_eq!(files_under(disk.path()).len(), 1);
    drop(spool);
    eventually(|| files_under(disk.path()).is_empty().then_some(()));
}

#[test]
fn a_damaged_spool_gives_an_error_and_no_wrong_chunk() {
    for damage in DAMAGES {
        let disk = TempDir::new().unwrap();
        let mut spool = Spool::new(disk.path().join("spool"), 0);
        (0..10).try_for_each(|number| spool.push(vec![number; 100].into())).unwrap();
        damage(&files_under(disk.path())[0]);
        let read =
            (0..10).try_for_each(|number| spool.pop().map(|chunk| assert_eq!(chunk.unwrap(), vec![number; 100])));
        assert!(matches!(read, Err(Error::Disk { .. })));
    }
}
