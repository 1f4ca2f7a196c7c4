//! The store of whole rows by itself, for the comparison of stores.
#![allow(missing_docs)]

use crate::Pool;
use crate::store::Rocks;
use std::path::Path;

pub struct Probe(Rocks);

impl Probe {
    pub fn create(pool: &Pool, dir: &Path) -> Probe {
        Probe(Rocks::create(pool, dir).unwrap())
    }

    pub fn append(&self, batch: &[u8]) {
        self.0.ingest(batch, || Ok(())).unwrap();
    }

    pub fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(key).unwrap()
    }

    pub fn scan(&self, visit: &mut dyn FnMut(&[u8], &[u8])) {
        let mut scan = self.0.scan();
        while let Some((key, body)) = scan.row().unwrap() {
            visit(key, body);
            scan.advance();
        }
    }

    pub fn is_settled(&self) -> bool {
        self.0.ranges().unwrap().next_merge().is_none()
    }

    pub fn db(&self) -> &rocksdb::DB {
        &self.0.db
    }
}
