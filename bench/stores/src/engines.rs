//! The three stores. Each merges in the background.

use crate::Flags;
use rayon::prelude::*;
use rocksdb::{BlockBasedOptions, DB, MergeOperands, Options, ReadOptions, SstFileWriter};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use tarn_segments::{Budget, Folder, Record, Store};
use tarn_state::{Pool, probe::Probe};

pub trait Engine {
    fn append(&self, batch: &[u8]);
    fn read(&self, keys: &[Vec<u8>], found: &mut dyn FnMut(usize, &[u8]));
    fn scan(&self, visit: &mut dyn FnMut(&[u8], &[u8]));
    /// Ends the first load with all rows in one sorted run, if the store has a way to.
    fn compact(&self) {}
    fn is_settled(&self) -> bool;
    fn files(&self) -> Vec<(String, u64)>;
    fn memory_bytes(&self) -> u64;
}

pub fn open(flags: &Flags, dir: &Path, state_bytes: u64, has_patches: bool) -> Box<dyn Engine> {
    let memory_bytes = (state_bytes * 6 / 100).max(24 << 20);
    match flags.engine.as_str() {
        "segments" | "threads" => Box::new(Segments::open(flags, dir, memory_bytes)),
        "patched" => Box::new(Patched::open(flags, dir, state_bytes, memory_bytes, has_patches)),
        "whole" => {
            // Its block cache is 8% of the budget, so this gives it the same memory as the others.
            let pool = Pool::new(memory_bytes as usize * 100 / 8).unwrap();
            Box::new(Whole(Probe::create(&pool, dir), pool, Crowd::new(flags)))
        }
        other => panic!("no store is called {other}"),
    }
}

struct Segments(Store, mpsc::Sender<()>, Arc<Mutex<()>>);

impl Segments {
    fn open(flags: &Flags, dir: &Path, memory_bytes: u64) -> Segments {
        let folder = Folder::new(dir.into());
        if flags.engine == "threads" {
            folder.read_by_threads();
        }
        let (store, (call, calls), merging) = (Store::new(&folder), mpsc::channel(), Arc::new(Mutex::new(())));
        let page_cache_bytes = if flags.cached { u64::MAX } else { 0 };
        store.set_budget(Budget { memory_bytes, page_cache_bytes, ..Budget::default() });
        store.load().unwrap();
        let segments = Segments(store.clone(), call, merging.clone());
        std::thread::spawn(move || {
            for () in calls {
                let _merging = merging.lock().unwrap();
                std::iter::from_fn(|| store.next_merge()).for_each(|merge| merge.commit().unwrap());
            }
        });
        segments
    }
}

impl Engine for Segments {
    fn append(&self, batch: &[u8]) {
        while self.0.is_behind() {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        self.0.append(batch).unwrap();
        self.1.send(()).unwrap();
    }

    fn read(&self, keys: &[Vec<u8>], found: &mut dyn FnMut(usize, &[u8])) {
        let bodies = self.0.view().read(keys).unwrap();
        (0..keys.len()).for_each(|place| found(place, bodies.get(place).unwrap_or_default()));
    }

    fn scan(&self, visit: &mut dyn FnMut(&[u8], &[u8])) {
        let mut scan = self.0.view().scan();
        while let Some((key, body)) = scan.next_row().unwrap() {
            visit(key, body);
        }
    }

    fn compact(&self) {
        let _merging = self.2.lock().unwrap();
        self.0.fold_all().unwrap();
    }

    fn is_settled(&self) -> bool {
        let _merging = self.2.lock().unwrap();
        self.0.next_merge().is_none()
    }

    fn files(&self) -> Vec<(String, u64)> {
        self.0.view().segments().iter().map(|it| (it.info().name.to_string(), it.info().size_bytes)).collect()
    }

    fn memory_bytes(&self) -> u64 {
        self.0.view().stats().memory_bytes
    }
}

/// RocksDB waits for each read, so threads share a batch, with 16 keys or more each. From the page cache one is enough.
struct Crowd(rayon::ThreadPool, bool);

impl Crowd {
    fn new(flags: &Flags) -> Crowd {
        Crowd(rayon::ThreadPoolBuilder::new().num_threads(8).build().unwrap(), flags.cached)
    }

    fn map<T: Send>(&self, keys: &[Vec<u8>], read: impl Fn(&[Vec<u8>]) -> Vec<T> + Sync + Send) -> Vec<T> {
        if self.1 || keys.len() < 48 {
            return read(keys);
        }
        self.0.install(|| keys.par_chunks(keys.len().div_ceil(8).max(16)).flat_map_iter(read).collect())
    }
}

fn tables(db: &DB) -> Vec<(String, u64)> {
    db.live_files().unwrap().into_iter().map(|file| (file.name, file.size as u64)).collect()
}

fn number(db: &DB, property: &str) -> u64 {
    db.property_int_value(property).unwrap().unwrap_or(0)
}

/// The store of the release: whole rows in RocksDB.
struct Whole(Probe, Pool, Crowd);

impl Engine for Whole {
    fn append(&self, batch: &[u8]) {
        self.0.append(batch);
    }

    fn read(&self, keys: &[Vec<u8>], found: &mut dyn FnMut(usize, &[u8])) {
        let bodies = self.2.map(keys, |keys| keys.iter().map(|key| self.0.get(key)).collect());
        bodies.iter().enumerate().for_each(|(place, body)| found(place, body.as_deref().unwrap_or_default()));
    }

    fn scan(&self, visit: &mut dyn FnMut(&[u8], &[u8])) {
        self.0.scan(visit);
    }

    fn is_settled(&self) -> bool {
        self.0.is_settled()
    }

    fn files(&self) -> Vec<(String, u64)> {
        tables(self.0.db())
    }

    fn memory_bytes(&self) -> u64 {
        self.1.block_bytes() as u64 + number(self.0.db(), "rocksdb.estimate-table-readers-mem")
    }
}

/// RocksDB with patches as merge operands. Batches go in as tables, which costs less than the memtable.
struct Patched {
    db: DB,
    options: Options,
    incoming: PathBuf,
    crowd: Crowd,
}

fn operand(mut bytes: &[u8]) -> Record<'_> {
    Record::take(&mut bytes).unwrap()
}

fn onto_row(_: &[u8], row: Option<&[u8]>, patches: &MergeOperands) -> Option<Vec<u8>> {
    let mut row = row?.to_vec();
    patches.iter().all(|patch| operand(patch).apply(&mut row)).then_some(row)
}

fn onto_patch(_: &[u8], _: Option<&[u8]>, patches: &MergeOperands) -> Option<Vec<u8>> {
    let (mut joined, mut data) = (patches.iter().next()?.to_vec(), Vec::new());
    for newer in patches.iter().skip(1).map(operand) {
        assert!(newer.join(&operand(&joined), &mut data));
        joined.clear();
        Record { data: &data, ..newer }.write(&mut joined);
    }
    Some(joined)
}

impl Patched {
    fn open(flags: &Flags, dir: &Path, state_bytes: u64, memory_bytes: u64, has_patches: bool) -> Patched {
        let (mut options, mut tables) = (Options::default(), BlockBasedOptions::default());
        // Indexes and filters stay in memory beside the cache, which is left for the patches.
        tables.set_block_cache(&rocksdb::Cache::new_hyper_clock_cache(memory_bytes as usize, 0));
        tables.set_bloom_filter(12.0, false);
        tables.set_block_size(2048);
        tables.set_index_block_restart_interval(16);
        options.set_block_based_table_factory(&tables);
        options.create_if_missing(true);
        options.set_compression_type(rocksdb::DBCompressionType::None);
        options.set_use_direct_reads(!flags.cached);
        options.set_use_direct_io_for_flush_and_compaction(!flags.cached);
        options.set_compaction_readahead_size(1 << 20);
        options.set_log_level(rocksdb::LogLevel::Error);
        options.set_manifest_preallocation_size(0);
        options.set_level_zero_file_num_compaction_trigger(6);
        options.set_merge_operator("patches", onto_row, onto_patch);
        options.set_num_levels(4);
        if has_patches {
            // Levels 0 to 2 have patches, up to 4% of the state, and level 3 the rows.
            options.set_level_compaction_dynamic_level_bytes(false);
            options.set_max_bytes_for_level_base(state_bytes * 4 / 100 / 6);
            options.set_max_bytes_for_level_multiplier(5.0);
            options.set_target_file_size_base(state_bytes / 128 / 40);
            options.set_max_compaction_bytes(state_bytes / 8);
            options.set_target_file_size_multiplier(7);
            options.set_optimize_filters_for_hits(true);
        } else {
            // Newer rows may take a quarter of the oldest, as in the other two.
            options.set_max_bytes_for_level_base(state_bytes / 16);
            options.set_max_bytes_for_level_multiplier(5.0);
            options.set_target_file_size_base(state_bytes / 64);
        }
        options.set_disable_auto_compactions(true);
        let db = DB::open(&options, dir).unwrap();
        Patched { db, options, incoming: dir.join("incoming"), crowd: Crowd::new(flags) }
    }
}

impl Engine for Patched {
    fn append(&self, mut batch: &[u8]) {
        let prefix = |key: &[u8]| u128::from_be_bytes(std::array::from_fn(|at| key.get(at).copied().unwrap_or(0)));
        let mut records =
            Vec::from_iter(std::iter::from_fn(|| Record::take(&mut batch)).map(|it| (prefix(it.key), it)));
        records.sort_unstable_by_key(|(prefix, record)| (*prefix, record.key));
        let (mut table, mut patch) = (SstFileWriter::create(&self.options), Vec::new());
        table.open(&self.incoming).unwrap();
        for (_, record) in records {
            if record.is_patch {
                patch.clear();
                Record { key: &[], ..record }.write(&mut patch);
                table.merge(record.key, &patch).unwrap();
            } else if record.is_deletion() {
                table.delete(record.key).unwrap();
            } else {
                table.put(record.key, record.data).unwrap();
            }
        }
        table.finish().unwrap();
        let mut how = rocksdb::IngestExternalFileOptions::default();
        how.set_move_files(true);
        self.db.ingest_external_file_opts(&how, vec![&self.incoming]).unwrap();
    }

    fn read(&self, keys: &[Vec<u8>], found: &mut dyn FnMut(usize, &[u8])) {
        let bodies = self.crowd.map(keys, |keys| self.db.multi_get(keys));
        for (place, body) in bodies.into_iter().enumerate() {
            found(place, body.unwrap().as_deref().unwrap_or_default());
        }
    }

    fn scan(&self, visit: &mut dyn FnMut(&[u8], &[u8])) {
        let mut once_through = ReadOptions::default();
        once_through.fill_cache(false);
        once_through.set_readahead_size(1 << 20);
        let mut rows = self.db.raw_iterator_opt(once_through);
        rows.seek_to_first();
        while let Some((key, body)) = rows.item() {
            visit(key, body);
            rows.next();
        }
        rows.status().unwrap();
    }

    fn compact(&self) {
        let mut how = rocksdb::CompactOptions::default();
        how.set_change_level(true);
        how.set_target_level(3);
        self.db.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &how);
        // Once more, for tables of the bottom level's size.
        how.set_bottommost_level_compaction(rocksdb::BottommostLevelCompaction::Force);
        self.db.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &how);
        self.db.set_options(&[("disable_auto_compactions", "false")]).unwrap();
    }

    fn is_settled(&self) -> bool {
        number(&self.db, "rocksdb.compaction-pending") + number(&self.db, "rocksdb.num-running-compactions") == 0
    }

    fn files(&self) -> Vec<(String, u64)> {
        tables(&self.db)
    }

    fn memory_bytes(&self) -> u64 {
        number(&self.db, "rocksdb.block-cache-usage") + number(&self.db, "rocksdb.estimate-table-readers-mem")
    }
}
