//! How RocksDB is set up for names, small files and bursts.

use rocksdb::{BlockBasedOptions, Cache, DB, DBCompressionType, LogLevel, Options};

/// A value of this size is kept out of the tree, so that compaction does not copy it, and the
/// blocks that lookups read are all names and inodes.
const BLOB_BYTES: u64 = 1000;

/// Memory is bounded by the memtables and the cache, 768 MiB together, and about two bytes of
/// filter and index for each key.
pub fn options(disk_bytes: u64) -> Options {
    let memtable_bytes = (disk_bytes / 32).clamp(1 << 20, 64 << 20);
    let mut blocks = BlockBasedOptions::default();
    blocks.set_block_cache(&Cache::new_lru_cache(512 << 20));
    // Most reads are of a name that is about to be created, and should touch no block.
    blocks.set_bloom_filter(10.0, false);

    let mut options = Options::default();
    options.create_if_missing(true);
    options.set_block_based_table_factory(&blocks);
    options.set_write_buffer_size(memtable_bytes as usize);
    options.set_max_write_buffer_number(4);
    options.set_memtable_prefix_bloom_ratio(0.03);
    options.set_memtable_whole_key_filtering(true);
    options.set_target_file_size_base(memtable_bytes);
    options.set_max_bytes_for_level_base(8 * memtable_bytes);
    options.set_compression_type(DBCompressionType::Lz4);
    options.set_enable_blob_files(true);
    options.set_min_blob_size(BLOB_BYTES);
    options.set_blob_file_size(memtable_bytes);
    options.set_blob_gc_force_threshold(0.5);
    options.set_max_background_jobs(4);
    // Compaction should follow a burst, not slow it.
    options.set_level_zero_slowdown_writes_trigger(48);
    options.set_level_zero_stop_writes_trigger(64);
    // A scan of what has been deleted should not wade through tombstones for long.
    options.add_compact_on_deletion_collector_factory(1 << 16, 1 << 15, 0.5);
    // A flush written out all at once would hold up the log's sync behind it.
    options.set_bytes_per_sync(1 << 20);
    options.set_enable_write_thread_adaptive_yield(false);
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_manifest_preallocation_size(64 << 10);
    // A start replays it, and one that takes too long is taken for damage. By default it would grow
    // to 1 GiB over a long run.
    options.set_max_manifest_file_size(8 << 20);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options.set_stats_dump_period_sec(0);
    options
}

/// While RocksDB collects, each compaction copies the oldest quarter of the blobs, dead or not. So
/// it does only when there is much to gain. A file that is wholly dead goes either way.
#[derive(Default)]
pub struct BlobCollector {
    is_on: bool,
}

impl BlobCollector {
    pub fn steer(&mut self, db: &DB) -> Result<(), rocksdb::Error> {
        let dead = db.property_int_value("rocksdb.live-blob-file-garbage-size")?;
        let all = db.property_int_value("rocksdb.live-blob-file-size")?;
        let is_worthwhile = dead > all.map(|all| all / 4);
        if self.is_on != is_worthwhile {
            db.set_options(&[("enable_blob_garbage_collection", &is_worthwhile.to_string())])?;
            self.is_on = is_worthwhile;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn live_blobs_are_copied_only_to_free_the_dead_among_them() {
        let folder = tempfile::tempdir().unwrap();
        let db = DB::open(&options(0), folder.path()).unwrap();
        let mut collector = BlobCollector::default();
        let keys = || (0..4000u32).map(u32::to_be_bytes);
        let mut compact = || {
            collector.steer(&db).unwrap();
            // Without something new among them, the files would be left as they are.
            keys().step_by(100).for_each(|key| db.put([&key[..], b"+"].concat(), []).unwrap());
            db.compact_range(None::<&[u8]>, None::<&[u8]>);
            let names = std::fs::read_dir(folder.path()).unwrap().map(|file| file.unwrap().path());
            let blobs = names.filter(|path| path.extension().is_some_and(|kind| kind == "blob"));
            (blobs.min(), db.property_int_value("rocksdb.live-blob-file-size").unwrap().unwrap())
        };
        keys().for_each(|key| db.put(key, [0; 4096]).unwrap());
        let (oldest, bytes) = compact();
        assert_eq!(compact(), (oldest, bytes));

        keys().step_by(2).for_each(|key| db.delete(key).unwrap());
        assert!((0..10).any(|_| compact().1 < bytes * 3 / 4));
    }
}
