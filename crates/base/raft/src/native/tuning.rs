//! How RocksDB is set up for names, small files and surges.

use rocksdb::{
    BlockBasedOptions, BottommostLevelCompaction, Cache, CompactOptions, DB, DBCompressionType,
    LogLevel, Options,
};
use shoal_proto::manager::Space;

/// A value of this size is kept out of the tree, so that compaction does not copy it, and the
/// blocks that lookups read are all names and inodes.
const BLOB_BYTES: u64 = 1000;
/// So many blob files may be small, however small the table is.
const SMALL_FILES: u64 = 64;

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
    options.set_memtable_prefix_bloom_ratio(0.03);
    options.set_memtable_whole_key_filtering(true);
    options.set_target_file_size_base(memtable_bytes);
    // A compaction frees nothing until it ends, so each must fit in what a full disk has left: twice
    // the reserve, which is four memtables or more. One from level 0 may rewrite all of the next.
    options.set_max_compaction_bytes(3 * memtable_bytes);
    options.set_max_bytes_for_level_base(3 * memtable_bytes);
    options.set_compression_type(DBCompressionType::Lz4);
    options.set_enable_blob_files(true);
    options.set_min_blob_size(BLOB_BYTES);
    options.set_blob_file_size(memtable_bytes);
    options.set_blob_gc_force_threshold(0.5);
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

fn memtable_bytes(disk_bytes: u64) -> u64 {
    (disk_bytes / 32).clamp(1 << 20, 64 << 20)
}

/// While RocksDB collects, each compaction copies the live blobs out of the oldest files, whether or
/// not those have dead ones. A file that is wholly dead goes either way.
#[derive(Default)]
pub struct BlobCollector {
    /// The share of the files that are copied.
    cutoff: f64,
}

impl BlobCollector {
    /// On a disk with room, copying pays only when there is much to gain.
    pub fn steer(&mut self, db: &DB) -> Result<(), rocksdb::Error> {
        let is_worthwhile = dead_bytes(db)? > property(db, "rocksdb.live-blob-file-size")? / 4;
        self.set_cutoff(db, if is_worthwhile { 0.25 } else { 0.0 })
    }

    /// Finds out what is dead, and frees some of it. Says whether more can be freed.
    ///
    /// Files that are wholly dead go first. That takes no room, and a copy that finds none frees nothing.
    pub fn force(&mut self, db: &DB, space: Space) -> Result<bool, rocksdb::Error> {
        let failures = || property(db, "rocksdb.background-errors");
        let failures_before = failures()?;
        self.compact(db, space, false)?;
        // Files that a reader held when their compaction ended would stay until the next. This looks for them.
        db.disable_file_deletions().and_then(|()| db.enable_file_deletions())?;
        let (dead, all) = (dead_bytes(db)?, property(db, "rocksdb.live-blob-file-size")?);
        let live_share = 1.0 - dead as f64 / all as f64;
        let file_bytes = memtable_bytes(space.total_bytes).min(all);
        if dead == 0 || file_bytes as f64 * live_share > space.free_bytes as f64 {
            return Ok(false);
        }
        self.compact(db, space, true)?;
        self.set_cutoff(db, 0.0)?;
        Ok(dead_bytes(db)? > 0 && failures()? == failures_before)
    }

    /// Each flush leaves a blob file, however small, which stays for as long as one of its rows
    /// does. So they are copied together once they are four times as many as the table needs.
    pub fn merge(&mut self, db: &DB, space: Space) -> Result<bool, rocksdb::Error> {
        let bytes = property(db, "rocksdb.live-blob-file-size")?
            + property(db, "rocksdb.live-sst-files-size")?;
        let needed = bytes / memtable_bytes(space.total_bytes);
        let is_due = property(db, "rocksdb.num-blob-files")? > SMALL_FILES + 4 * needed;
        if is_due {
            self.compact(db, space, true)?;
        }
        Ok(is_due)
    }

    /// Compacts the whole tree, and copies as many blob files as half the free space has room for.
    /// The copies are the youngest, so repeating this comes to every file.
    fn compact(&mut self, db: &DB, space: Space, is_copying: bool) -> Result<(), rocksdb::Error> {
        let (mut compaction, mut cutoff) = (CompactOptions::default(), 0.0);
        if is_copying {
            let files = (space.free_bytes / 2 / memtable_bytes(space.total_bytes)).max(1);
            // RocksDB rounds down.
            cutoff = (files as f64 + 0.5) / property(db, "rocksdb.num-blob-files")? as f64;
            if property(db, "rocksdb.live-blob-file-size")? < space.free_bytes / 2 {
                cutoff = 1.0;
            }
            compaction.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        }
        self.set_cutoff(db, cutoff.min(1.0))?;
        db.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &compaction);
        Ok(())
    }

    fn set_cutoff(&mut self, db: &DB, cutoff: f64) -> Result<(), rocksdb::Error> {
        if self.cutoff != cutoff {
            db.set_options(&[
                ("enable_blob_garbage_collection", &(cutoff > 0.0).to_string()),
                ("blob_garbage_collection_age_cutoff", &cutoff.to_string()),
            ])?;
            self.cutoff = cutoff;
        }
        Ok(())
    }
}

fn dead_bytes(db: &DB) -> Result<u64, rocksdb::Error> {
    property(db, "rocksdb.live-blob-file-garbage-size")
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
