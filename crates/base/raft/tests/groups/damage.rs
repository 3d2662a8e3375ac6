//! Damages a real folder at random. It must open, and show an earlier state or an empty one.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::task::Waker;

use fastrand::Rng;
use shoal_raft::disk::{Applied, Discard, Entry, LogHead, LogWrite, Position};
use shoal_raft::{GroupId, Platform};
use tempfile::TempDir;

use crate::ledger;
use crate::native::{eventually, open, wait_until_closed};
use crate::seeded::seeds;

const GROUP: GroupId = GroupId(1);
const LINES: u64 = 40;
/// Set for the process that opens a damaged folder, which may have to restart itself.
const FOLDER: &str = "SHOAL_DAMAGED_FOLDER";

fn text(index: u64) -> Vec<u8> {
    format!("line {index}").into_bytes()
}

fn fill(path: &Path) {
    let disk = open(path, "ours", 1).unwrap().disk();
    let (mut log, mut table) = (disk.log(GROUP, Waker::noop().clone()), disk.table(GROUP));
    for index in 1..=LINES {
        let head = LogHead { term: 1, committed: index, ..LogHead::default() };
        let entries = vec![Entry { term: 1, index, data: text(index).into(), ..Entry::default() }];
        log.write(LogWrite { head, discard: Discard::Nothing, entries });
        eventually(|| (log.synced() == index).then_some(()));
        table.put(&(index - 1).to_be_bytes(), &text(index));
        table.advance(&Applied { position: Position { term: 1, index }, ..Applied::default() });
        table.checkpoint();
        if index % 15 == 0 {
            // Installing a snapshot of any group flushes them all.
            disk.table(GroupId(2)).install(&Applied::default());
        }
    }
    drop((log, table, disk));
    wait_until_closed(path);
}

fn read_back(path: &Path) {
    let disk = open(path, "ours", 1).unwrap().disk();
    let (log, table) = (disk.log(GROUP, Waker::noop().clone()), disk.table(GROUP));
    for index in log.recover().1 {
        assert_eq!(log.read(index..index + 1, 0)[0].data, text(index));
    }
    let applied = table.recover().position.index;
    assert_eq!(ledger::lines(&*table), Vec::from_iter((1..=applied).map(text)));
    drop((log, table, disk));
    wait_until_closed(path);
}

/// Copies a folder, and returns its files that have anything in them.
fn copy(from: &Path, to: &Path) -> Vec<PathBuf> {
    fs::create_dir_all(to).unwrap();
    let mut files = Vec::new();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let target = to.join(entry.file_name());
        if entry.path().is_dir() {
            files.extend(copy(&entry.path(), &target));
        } else if entry.file_name() != "reserve" && fs::copy(entry.path(), &target).unwrap() > 0 {
            files.push(target);
        }
    }
    files.sort();
    files
}

fn damage(file: &Path, rng: &mut Rng) {
    let mut bytes = fs::read(file).unwrap();
    let reach = bytes.len().min(1 << rng.u8(4..20));
    let at = rng.usize(..reach);
    match rng.u8(..8) {
        0 => return fs::remove_file(file).unwrap(),
        1 => bytes.truncate(at),
        2 => bytes.iter_mut().skip(at).take(512).for_each(|byte| *byte = 0),
        3 => bytes.iter_mut().skip(at).take(16).for_each(|byte| *byte = rng.u8(..)),
        _ => bytes[at] ^= 1 << rng.u8(..8),
    }
    fs::write(file, bytes).unwrap();
}

#[test]
fn a_damaged_folder_opens_and_tells_no_lie() {
    if let Some(folder) = std::env::var_os(FOLDER) {
        return read_back(folder.as_ref());
    }
    let original = TempDir::new().unwrap();
    fill(original.path());
    for seed in seeds() {
        let (folder, mut rng) = (TempDir::new().unwrap(), Rng::with_seed(seed));
        let file = rng.choice(copy(original.path(), folder.path())).unwrap();
        damage(&file, &mut rng);
        println!("seed {seed}");
        let mut reader = Command::new(std::env::current_exe().unwrap());
        reader.arg("a_damaged_folder_opens").env(FOLDER, folder.path());
        let output = reader.output().unwrap();
        assert!(output.status.success(), "seed {seed}, {file:?}: {output:?}");
    }
}

#[test]
fn damage_is_found_in_a_value_that_nobody_reads() {
    if let Some(folder) = std::env::var_os(FOLDER) {
        let disk = open(folder.as_ref(), "ours", 1).unwrap().disk();
        eventually(|| disk.has_replaced_damage().then_some(()));
        drop(disk);
        return wait_until_closed(folder.as_ref());
    }
    let (original, folder) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let mut table = open(original.path(), "ours", 1).unwrap().disk().table(GROUP);
    table.stage(&[("a".into(), "short".into()), ("b".into(), vec![7; 4096].into())]);
    table.install(&Applied::default());
    drop(table);
    wait_until_closed(original.path());

    let files = copy(original.path(), folder.path());
    let blob = files.iter().find(|file| file.extension() == Some("blob".as_ref())).unwrap();
    let mut bytes = fs::read(blob).unwrap();
    bytes[2048] ^= 1;
    fs::write(blob, bytes).unwrap();

    let mut server = Command::new(std::env::current_exe().unwrap());
    let output = server.arg("damage_is_found").env(FOLDER, folder.path()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}
