//! How RocksDB is set up for names and surges.

use rocksdb::{BlockBasedOptions, Cache, DB, DBCompressionType, LogLevel, Options};

/// Memory is bounded by the memtables and the cache, 768 MiB together, and about two bytes of
/// filter and index for each key.
pub fn options(disk_bytes: u64) -> Options {
    let memtable_bytes = memtable_bytes(disk_bytes);
    let mut blocks = BlockBasedOptions::default();
    blocks.set_block_cache(&Cache::new_lru_cache(512 << 20));
    // Most reads are of a name that is about to be created, and should touch no block.
    blocks.set_bloom_filter(10.0, false);

    let mut options = Options::default();
    options.create_if_missing(true);
    options.set_max_open_files((shoal_rpc::reserved_files() / 2) as i32);
    options.set_table_cache_num_shard_bits(2);
    options.set_block_based_table_factory(&blocks);
    options.set_write_buffer_size(memtable_bytes as usize);
    options.set_max_write_buffer_number(4);
    options.set_memtable_prefix_bloom_ratio(0.01);
    options.set_memtable_whole_key_filtering(true);
    options.set_target_file_size_base(memtable_bytes);
    // A compaction frees nothing until it ends, so each must fit in what a full disk has left: twice
    // the reserve, which is four memtables or more. One from level 0 may rewrite all of the next.
    options.set_max_compaction_bytes(compaction_bytes(disk_bytes));
    options.set_max_bytes_for_level_base(compaction_bytes(disk_bytes));
    options.set_compression_type(DBCompressionType::Lz4);
    options.set_max_background_jobs(4);
    // Compaction should follow a surge, not slow it.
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
    // A file's blocks leave the cache with it. Dead ones would fill it however small the table is,
    // and lie scattered over the allocator's heaps, which then go on growing.
    options
        .get_options_from_string("uncache_aggressiveness=10000")
        .expect("RocksDB has that option")
}

pub fn memtable_bytes(disk_bytes: u64) -> u64 {
    (disk_bytes / 32).clamp(1 << 20, 64 << 20)
}

pub fn compaction_bytes(disk_bytes: u64) -> u64 {
    3 * memtable_bytes(disk_bytes)
}

pub fn property(db: &DB, name: &str) -> Result<u64, rocksdb::Error> {
    Ok(db.property_int_value(name)?.unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_deleted_leaves_the_cache() {
        let folder = tempfile::tempdir().unwrap();
        let db = DB::open(&options(0), folder.path()).unwrap();
        let keys = || (0..4000u32).map(u32::to_be_bytes);
        let cached = || property(&db, "rocksdb.block-cache-usage").unwrap();
        keys().for_each(|key| db.put(key, [0; 100]).unwrap());
        db.flush().unwrap();
        keys().for_each(|key| assert!(db.get(key).unwrap().is_some()));
        assert!(cached() > 400_000);

        keys().for_each(|key| db.delete(key).unwrap());
        db.compact_range(None::<&[u8]>, None::<&[u8]>);
        // Files are closed in the background.
        let is_freed = |_| {
            std::thread::sleep(std::time::Duration::from_millis(10));
            cached() < 40_000
        };
        assert!((0..3000).any(is_freed), "{} bytes are cached", cached());
    }
}
