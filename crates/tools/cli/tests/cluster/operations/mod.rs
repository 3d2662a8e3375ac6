//! What an operator does and sees: `docs/admin/`, on real processes.

mod changelog;
mod install;
mod jobs;
mod levels;
mod limits;
mod managers;
mod monitoring;
mod networks;
mod old_disks;
mod pools;
mod removal;
mod replicas;
mod searches;
mod servers;
mod space;
mod trees;
mod usage;
mod verbs;

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use serde_json::Value;
use shoal_testkit::TestCluster;

const TIMEOUT: Duration = Duration::from_secs(180);
const PACKAGING: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../packaging");

/// Runs `disturb` while a program keeps saving files on mount 0, each under a draft's name first.
/// None of its calls may fail, and mount 1 must then have exactly those files.
fn under_load(cluster: &TestCluster, name: &str, disturb: impl FnOnce()) {
    /// Also stops the program if `disturb` panics.
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }

    let (dir, is_stopped) = (cluster.mount(0).join(name), AtomicBool::new(false));
    fs::create_dir(&dir).unwrap();
    let saved = thread::scope(|scope| {
        let program = scope.spawn(|| {
            let numbers = (0..).take_while(|&number| number < 10 || !is_stopped.load(Relaxed));
            numbers.map(|number| save(&dir, number).unwrap()).count()
        });
        let stop = Stop(&is_stopped);
        disturb();
        drop(stop);
        program.join().unwrap()
    });
    check_saved(&cluster.mount(1).join(name), saved);
}

fn save(dir: &Path, number: usize) -> io::Result<()> {
    let draft = dir.join(format!("{number}.draft"));
    let mut file = File::create_new(&draft)?;
    file.write_all(&contents(number))?;
    file.sync_all()?;
    thread::sleep(Duration::from_millis(50));
    fs::rename(draft, dir.join(number.to_string()))
}

fn check_saved(dir: &Path, count: usize) {
    assert_eq!(fs::read_dir(dir).unwrap().count(), count);
    for number in 0..count {
        assert!(fs::read(dir.join(number.to_string())).unwrap() == contents(number), "{number}");
    }
}

/// Every fourth file is too large to live with its inode.
fn contents(number: usize) -> Vec<u8> {
    number.to_le_bytes().repeat(if number.is_multiple_of(4) { 10_000 } else { 10 })
}

/// One field of each element of a JSON array.
fn column<'a>(rows: &'a Value, field: &str) -> Vec<&'a Value> {
    rows.as_array().unwrap().iter().map(|row| &row[field]).collect()
}

/// A server's row of `shoal status`.
fn server(cluster: &TestCluster, name: &str) -> Value {
    let status = cluster.json("status");
    let row = status["servers"].as_array().unwrap().iter().find(|row| row["name"] == name);
    row.cloned().unwrap_or_default()
}

/// What a command that must fail says.
fn complaint(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(!output.status.success(), "{command:?} succeeded");
    String::from_utf8(output.stderr).unwrap()
}
