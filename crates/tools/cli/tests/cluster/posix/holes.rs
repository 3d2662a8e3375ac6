//! `SEEK_DATA` and `SEEK_HOLE`.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::Command;

use memmap2::MmapMut;
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use shoal_proto::data::SEGMENT_BYTES;
use shoal_testkit::{cluster, open, run};

use super::on_both;
use super::page_cache::punch;

const PETABYTE: u64 = 1 << 50;

/// Where each run of data starts and ends.
fn data_of(file: &File) -> Vec<(u64, u64)> {
    let (mut runs, mut end) = (Vec::new(), 0);
    loop {
        let start = match seek(file, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => return runs,
            start => start.unwrap(),
        };
        end = seek(file, SeekFrom::Hole(start)).unwrap();
        runs.push((start, end));
    }
}

#[test]
fn seeks_find_the_holes_of_a_huge_file_whoever_has_written_and_flushed_it() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    let (writer, other) = (open(&here), open(&there));
    writer.set_len(PETABYTE).unwrap();
    assert_eq!(data_of(&writer), []);

    let (across, far) = (SEGMENT_BYTES - 10, PETABYTE / 2);
    writer.write_all_at(&[1; 300_000], across).unwrap();
    writer.write_all_at(b"far", far).unwrap();
    assert!(writer.metadata().unwrap().blocks() > 0);
    let mut runs = vec![(across, across + 300_000), (far, far + 3)];
    assert_eq!([data_of(&writer), data_of(&other)], [runs.clone(), runs.clone()]);

    punch(&other, across as i64, 200_000).unwrap();
    other.write_all_at(b"end", PETABYTE).unwrap();
    runs[0].0 += 200_000;
    runs.push((PETABYTE, PETABYTE + 3));
    assert_eq!([data_of(&other), data_of(&writer)], [runs.clone(), runs.clone()]);
    assert_eq!(data_of(&File::open(&here).unwrap()), runs);
    assert_eq!(seek(&writer, SeekFrom::Hole(7)), Ok(7));
    assert_eq!(seek(&writer, SeekFrom::Hole(PETABYTE + 3)), Err(Errno::NXIO));
}

#[test]
fn a_store_through_a_mapping_is_no_hole() {
    if !super::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let file = open(cluster.mount(0).join("file"));
    file.set_len(1 << 20).unwrap();
    // SAFETY: the file keeps its size, and is changed only through the mapping.
    let mut mapping = unsafe { MmapMut::map_mut(&file) }.unwrap();
    mapping[8192] = 1;
    assert_eq!(data_of(&file), [(8192, 12288)]);
}

#[test]
fn tar_packs_a_sparse_terabyte() {
    let cluster = cluster!(mounts: 2);
    let sparse = open(cluster.mount(1).join("sparse"));
    sparse.write_all_at(b"end", 1 << 40).unwrap();
    fs::create_dir(cluster.mount(0).join("copy")).unwrap();
    let script = "timeout 600 tar -Sc sparse | tar -xC copy && tail -c 3 copy/sparse";
    assert_eq!(run(Command::new("sh").args(["-c", script]).current_dir(cluster.mount(0))), "end");
}
