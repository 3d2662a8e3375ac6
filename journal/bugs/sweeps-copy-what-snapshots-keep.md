# Deleting small files filled the metadata disks

Rank 4. Breaks P67. Fixed. No release had it.

**How it showed.** Three servers had disks of 1,000 MiB, with 535 MiB of small files. A large directory was listed every 10 s while it grew, and every other file was deleted.
The value files then grew to 785 MiB, all three disks became short of room, and 35 of 80 creates gave `ENOSPC`. In a second run the disks were short for some seconds. With no listing they never were.

**Cause.** A listing's snapshot kept every [value file](../../docs/design/values.md) for a minute, though a listing reads none. A sweep moved the live values out of thin files, which it could then not delete.
The next sweep took a quarter of the room that was left, and so on. A backup's snapshot did the same for as long as it lasted.

**Fix.** A listing's snapshot keeps no value file. A sweep moves nothing out of a file that is kept by a snapshot which already keeps an earlier sweep's files. Another sweep follows when those snapshots have ended.
The same run then had no short disk and no error.

**Test.** `a_listing_keeps_no_value_file` and `sweeps_do_not_fill_the_disk_with_copies_of_what_a_backup_keeps`.

**Cost.** The first sweep under a long snapshot still copies for nothing, up to a quarter of the free space, or half on a disk that is short of room. A sweep that left alone whatever any snapshot keeps could starve, since consistency checks take one every 2 s.

**Left, by reading.** A copy in `discarded/` keeps value files by hard links, and sweeps do not notice that.
