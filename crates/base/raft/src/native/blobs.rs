//! RocksDB's blob files, in which a table keeps its large values up to level 5.
//!
//! From level 6 on a [sweep](super::sweep) moves the values of bulk rows out of them. Then none is written any more, and
//! a compaction takes the rest into the tree. A release that serves no level 5 needs only the compaction that frees deleted rows.

use rocksdb::{BottommostLevelCompaction, CompactOptions, DB, Options};
use shoal_proto::manager::Space;

use super::tuning::{memtable_bytes, property};
use super::values::LARGE_BYTES;

/// So many blob files may be small, however small the table is.
const SMALL_FILES: u64 = 64;

pub fn configure(options: &mut Options, disk_bytes: u64, writes_blobs: bool) {
    options.set_enable_blob_files(writes_blobs);
    options.set_min_blob_size(LARGE_BYTES as u64);
    options.set_blob_file_size(memtable_bytes(disk_bytes));
    options.set_blob_gc_force_threshold(0.5);
}

pub fn stop_writing(db: &DB) -> Result<(), rocksdb::Error> {
    db.set_options(&[("enable_blob_files", "false")])
}

/// While RocksDB collects, each compaction copies the live blobs out of the oldest files, whether or
/// not those have dead ones. A file that is wholly dead goes either way.
#[derive(Default)]
pub struct BlobCollector {
    /// The share of the files that are copied.
    cutoff: f64,
    /// No bulk row's value is a blob, or will be one.
    pub is_converted: bool,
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
    /// does. So they are copied together once they are four times as many as the table needs. A converted
    /// table needs none.
    pub fn merge(&mut self, db: &DB, space: Space) -> Result<bool, rocksdb::Error> {
        let bytes = property(db, "rocksdb.live-blob-file-size")?
            + property(db, "rocksdb.live-sst-files-size")?;
        let needed = bytes / memtable_bytes(space.total_bytes);
        let most = if self.is_converted { 0 } else { SMALL_FILES + 4 * needed };
        let is_due = property(db, "rocksdb.num-blob-files")? > most;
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

#[cfg(test)]
mod tests {
    use super::super::tuning::options;
    use super::*;

    #[test]
    fn live_blobs_are_copied_only_to_free_the_dead_among_them() {
        let folder = tempfile::tempdir().unwrap();
        let mut options = options(0);
        configure(&mut options, 0, true);
        let db = DB::open(&options, folder.path()).unwrap();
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
