//! A listing that is resumed through another descriptor, as an NFS gateway does for each request.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{Seek, SeekFrom};
use std::mem::MaybeUninit;
use std::path::Path;

use rustix::fs::RawDir;
use shoal_testkit::{TestCluster, cluster};

/// Up to 100 names after `cookie`, which is moved past them.
pub fn resume(dir: &Path, cookie: &mut u64) -> Vec<String> {
    let (mut dir, mut buffer) = (File::open(dir).unwrap(), [MaybeUninit::uninit(); 4096]);
    dir.seek(SeekFrom::Start(*cookie)).unwrap();
    let (mut entries, mut names) = (RawDir::new(dir, &mut buffer), Vec::new());
    while let Some(entry) = entries.next().filter(|_| names.len() < 100) {
        let entry = entry.unwrap();
        names.push(entry.file_name().to_str().unwrap().into());
        *cookie = entry.next_entry_cookie();
    }
    names
}

#[test]
fn a_listing_that_is_opened_again_and_resumed_shows_each_lasting_name_once() {
    resume_beside_changes(&cluster!(mounts: 2));
}

pub fn resume_beside_changes(cluster: &TestCluster) {
    let dirs = [0, 1].map(|number| cluster.mount(number));
    let lasting = BTreeSet::from_iter((0..1500).map(|number| format!("rank{number}")));
    lasting.iter().for_each(|name| drop(File::create(dirs[0].join(name)).unwrap()));

    let (mut cookie, mut seen) = (0, Vec::new());
    for request in 0.. {
        let names = resume(&dirs[request % 2], &mut cookie);
        let Some(last) = names.last() else { break };
        match request % 3 {
            0 => fs::remove_file(dirs[1].join(last)).unwrap(),
            _ => (0..9)
                .for_each(|it| fs::write(dirs[1].join(format!("{it}.{request}")), "").unwrap()),
        }
        seen.extend(names.into_iter().filter(|name| lasting.contains(name)));
    }
    let distinct = BTreeSet::from_iter(&seen).len();
    assert_eq!([seen.len(), distinct], [lasting.len(); 2]);
}

/// Its C library ends a listing at the first cookie that does not fit.
#[cfg(target_arch = "x86_64")]
#[test]
fn a_32_bit_program_gets_cookies_that_fit_its_offsets() {
    list_in_a_32_bit_program(&cluster!(mounts: 1));
}

#[cfg(target_arch = "x86_64")]
pub fn list_in_a_32_bit_program(cluster: &TestCluster) {
    use std::process::Command;

    (0..20).for_each(|name| fs::write(cluster.mount(0).join(name.to_string()), "").unwrap());
    let (program, source) = (cluster.scratch("list32"), crate::posix::fixture("names/list32.c"));
    let flags = ["-m32", "-static", "-nostdlib", "-fno-pic", "-o"];
    shoal_testkit::run(Command::new("cc").args(flags).args([&program, &source]));
    let output = Command::new(program).stdin(File::open(cluster.mount(0)).unwrap()).output();
    // With such short names an entry takes 24 bytes.
    let cookie = |entry: &[u8]| u64::from_le_bytes(entry[8..16].try_into().unwrap());
    let cookies = BTreeSet::from_iter(output.unwrap().stdout.chunks(24).map(cookie));
    assert_eq!(cookies.range(..1 << 31).count(), 22, "{cookies:?}");
}
