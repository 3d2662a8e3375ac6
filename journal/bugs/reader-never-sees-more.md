# A reader on another node never saw new bytes

Rank 2. Breaks P30 and P36. Fixed, but for [asynchronous reads past the old end](asynchronous-read-misses-growth.md).

**How it showed.** A program that only called `read` had the old bytes and the old end 40 s after another node's `fsync` and `close`. A live HDF5 (SWMR) reader and a netCDF reader that called `nc_sync` saw no record at all.

**Cause.** A descriptor that was open only to read kept the version of its client's last `open`, `stat`, `fsync` or lock.

**Fix.** Each read goes by the inode's cache lock, which every grant of a write lock and every commit recalls. Without that lock it asks the shard, which first has live writers commit what they have written in the read's bytes. [Fresh reads](../fresh-reads.md) tells why commits alone were not enough. Below level 4 a read sees all commits, and asks no writer.

**Test.** `hdf5_and_netcdf_readers_follow_a_file_that_another_mount_is_writing`, and the stories in `testing/sim/src/readers.rs`. The judge of shared files holds every read to it, and `read-past-commits` is the planted bug.

**Cost.** In the simulator, 100 reads in 10 s of a file that nobody writes take no request, but a renewal of the lease twice a second. A read after a pause of over a second takes one. While another client holds a write lock, 100 reads take 100 requests, and no commit if they meet no unflushed bytes.
On a busy machine, in dev builds, the median read of 4 KiB took 14 µs (13 in release 0.3), and 143 µs beside a writer (14).
A read now waits while its file's shard has no leader, and 1.5 s once for a silent writer.
