use std::path::Path;
use std::process::Command;

use shoal_proto::NodeId;

use super::*;
use crate::{DataDir, Stamp};

#[derive(Clone, Copy)]
struct Disk {
    progress: Option<Progress>,
    birth: u64,
    formation: Option<u64>,
}

impl Disk {
    fn empty(birth: u64, formation: u64) -> Self {
        Self { progress: Some(Progress::default()), birth, formation: Some(formation) }
    }

    /// Starts a manager, which syncs a few times.
    fn start(&mut self, host: &MemoryMark) -> Mark {
        let formation = self.formation;
        let store = host.beside(Role::Manager, Birth(self.birth), move || formation);
        let mark = Mark::open(store, self.progress, |_| true);
        for _ in 0..3 {
            self.progress = Some(mark.next());
            mark.note(mark.next());
        }
        mark
    }
}

fn settled() -> (MemoryMark, Disk) {
    let (host, mut disk) = (MemoryMark::default(), Disk::empty(1, 7));
    disk.start(&host).note_caught_up();
    (host, disk)
}

#[test]
fn a_snapshot_stays_old_however_far_it_counts_and_the_latest_disk_stays_trusted() {
    let (host, mut latest) = settled();
    let mut snapshot = latest;
    assert_eq!(latest.start(&host).verdict(), Verdict::Trusted);
    assert!((0..40).all(|_| snapshot.start(&host).verdict() == Verdict::Old));
    assert_eq!(latest.start(&host).verdict(), Verdict::Trusted);
}

#[test]
fn a_mark_that_was_away_for_some_starts_still_tells_the_latest_disk_from_old_ones() {
    let (host, mut latest) = settled();
    let mut snapshot = latest;
    latest.start(&host);
    let (mut unused, stand_in) = (latest, MemoryMark::default());
    (0..5).for_each(|_| snapshot.start(&stand_in).note_caught_up());
    assert_eq!(latest.clone().start(&stand_in).verdict(), Verdict::Old);
    assert_eq!(snapshot.start(&host).verdict(), Verdict::Old);

    (0..2).for_each(|_| latest.start(&MemoryMark::default()).note_caught_up());
    assert_eq!(latest.start(&host).verdict(), Verdict::Trusted);
    assert_eq!(unused.start(&host).verdict(), Verdict::Old);
}

#[test]
fn a_disk_is_old_once_its_replacement_has_caught_up() {
    let (host, mut first) = settled();
    let mut second = Disk { birth: 2, ..first };
    assert_eq!(second.start(&host).verdict(), Verdict::Copy);
    second.start(&host).note_caught_up();
    assert_eq!(first.start(&host).verdict(), Verdict::Old);
    assert_eq!(second.start(&host).verdict(), Verdict::Trusted);
}

#[test]
fn another_file_system_in_its_place_makes_no_disk_old() {
    let (host, mut first) = settled();
    let mut other = Disk::empty(2, 8);
    other.start(&host).note_caught_up();
    first.start(&host).note_caught_up();
    assert!([first, other].iter_mut().all(|disk| disk.start(&host).verdict() == Verdict::Trusted));
}

#[test]
fn a_loss_of_power_and_a_release_that_does_not_count_raise_no_alarm() {
    let (host, mut disk) = settled();
    for progress in [disk.progress, None] {
        disk.progress = progress;
        for _ in 0..2 {
            host.lose_power();
            assert_eq!(disk.start(&host).verdict(), Verdict::Trusted);
        }
    }
}

#[test]
fn a_snapshot_from_a_release_that_does_not_count_leaves_the_latest_disk_trusted() {
    let (host, mut latest) = settled();
    let mut snapshot = Disk { progress: None, ..latest };
    (0..2).for_each(|_| snapshot.start(&host).note_caught_up());
    assert_eq!(latest.start(&host).verdict(), Verdict::Trusted);
    latest.start(&host).note_caught_up();
    assert_eq!(snapshot.start(&host).verdict(), Verdict::Old);
}

#[test]
fn a_late_mark_misses_no_file_that_the_disk_has_deleted_since() {
    let host = MemoryMark::default();
    let start_without_files = |progress| {
        Mark::open(host.beside(Role::Object, Birth(1), || Some(7)), Some(progress), |_| false)
    };
    let mark = start_without_files(Progress::default());
    mark.note(mark.next());
    mark.note_tail(Tail { file: 1, end: 4096 });
    for _ in 0..2 {
        assert_eq!(start_without_files(mark.next()).verdict(), Verdict::Trusted);
    }
}

/// Starts a manager in `root`, on a disk that has synced all that it was asked to.
fn start_in(root: &Path, progress: &mut Progress) -> Verdict {
    let stamp = Stamp { cluster: "ours".into(), server: NodeId(1), format: 1 };
    let dir = DataDir::claim(&root.join("data"), &stamp).unwrap();
    crate::join(dir.path(), 7).unwrap();
    let store = MarkFile::open(&root.join("marks"), &dir, Role::Manager);
    let mark = Mark::open(Arc::new(store), Some(*progress), |_| true);
    *progress = mark.next();
    mark.note(*progress);
    mark.verdict()
}

#[test]
fn a_real_directory_is_a_copy_only_beside_a_sound_mark_that_was_not_copied_with_it() {
    for (change, verdict) in [
        ("mv all/data moved && mv moved all/data", Verdict::Trusted),
        ("mv all/data first && cp -a first all/data", Verdict::Copy),
        ("tar cf all.tar all && mv all first && tar xf all.tar", Verdict::Trusted),
        ("mv all/data first && cp -a first all/data && rm -r all/marks", Verdict::Trusted),
        ("mv all/data first && cp -a first all/data && shred -s 20 all/marks/*", Verdict::Trusted),
        ("rm -r all/marks && touch all/marks", Verdict::Trusted),
    ] {
        let (root, mut progress) = (tempfile::tempdir().unwrap(), Progress::default());
        start_in(&root.path().join("all"), &mut progress);
        // The kernel's clock for files ticks at least 100 times a second.
        std::thread::sleep(std::time::Duration::from_millis(20));
        assert!(
            Command::new("sh").args(["-c", change]).current_dir(&root).status().unwrap().success()
        );
        assert_eq!(start_in(&root.path().join("all"), &mut progress), verdict, "{change}");
    }
}

#[test]
fn the_latest_disk_is_trusted_after_an_old_one_has_run_with_no_mark() {
    let (host, mut latest) = settled();
    let mut snapshot = latest;
    latest.start(&host);
    let blank = MemoryMark::default();
    snapshot.start(&blank).note_caught_up();
    shoal_testkit::known_bug::always("marks-false-alarm", || {
        match latest.start(&blank).verdict() {
            Verdict::Old => Err("it is taken for an old disk".into()),
            _ => Ok(()),
        }
    });
}
