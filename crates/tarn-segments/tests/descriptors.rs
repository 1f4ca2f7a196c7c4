//! This lowers a limit of the whole process, so it is a binary of its own.

use rustix::process::{Resource, Rlimit, setrlimit};
use tarn_segments::{Folder, Store, record};

#[test]
fn a_process_may_have_far_more_segments_than_descriptors() {
    setrlimit(Resource::Nofile, Rlimit { current: Some(64), maximum: Some(64) }).unwrap();
    let dir = tempfile::tempdir().unwrap();
    let (folder, keys) = (Folder::new(dir.path().into()), Vec::from_iter((0..30).map(|number| [number])));
    let stores = Vec::from_iter((0..20).map(|_| Store::new(&folder)));
    for store in &stores {
        for key in &keys {
            let mut batch = Vec::new();
            record::write_whole(&mut batch, key, key);
            store.append(&batch).unwrap();
        }
        let bodies = store.view().read(&keys).unwrap();
        assert!(keys.iter().enumerate().all(|(place, key)| bodies.get(place) == Some(key)));
        assert_eq!(store.view().scan().page(usize::MAX).unwrap().len(), keys.len() * 4);
    }
}
