//! How many round trips a node's ranks take to save.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::{Barrier, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{Mode, OFlags, openat};
use shoal_bench::door::Mount;
use shoal_bench::op::Op;
use shoal_bench::program::Program;
use shoal_testkit::{TestCluster, cluster, hold};

use super::far::FarMount;

/// A busy machine can only add to a count. So the lowest is the true one.
const MOST_TRIALS: u32 = 6;
pub const RANKS: usize = 21;
const BYTES: [u8; 4096] = [7; 4096];

struct Stage {
    far: FarMount,
    cluster: TestCluster,
}

/// A rank's file, in a directory that its node holds.
struct Place<'a> {
    dir: &'a File,
    path: PathBuf,
}

impl Stage {
    fn new() -> Self {
        let cluster = cluster!(mounts: 2);
        Self { far: FarMount::new(&cluster), cluster }
    }

    /// Expects all `ranks` to have saved within so many round trips.
    /// Before each run, `prepare` is given each rank's path on the other node.
    fn expect(
        &self,
        (title, ranks, most): (&str, usize, u32),
        prepare: fn(&Path),
        save: impl Fn(&Place) + Sync,
    ) {
        for trial in 1.. {
            let name = format!("{title}.{ranks}.{trial}");
            let [here, there] = [0, 1].map(|it| self.cluster.mount(it).join(&name));
            fs::create_dir(&here).unwrap();
            (0..ranks).for_each(|rank| prepare(&there.join(rank.to_string())));
            let trips = self.far.with_slow_clocks(|| {
                let dir = &hold(&here);
                self.count(ranks, |it| save(&Place { dir, path: here.join(it.to_string()) }))
            });
            let outcome = format!("{ranks} ranks, {title}: {trips} round trips");
            println!("{outcome}");
            if trips <= most {
                return;
            }
            assert!(trial < MOST_TRIALS, "{outcome}");
        }
    }

    fn count(&self, ranks: usize, save: impl Fn(usize) + Sync) -> u32 {
        let (barrier, save, (tell, told)) = (&Barrier::new(ranks + 1), &save, mpsc::channel());
        thread::scope(|threads| {
            let rank = |rank| {
                let tell = tell.clone();
                threads.spawn(move || {
                    tell.send(fs::canonicalize("/proc/thread-self").unwrap()).unwrap();
                    barrier.wait();
                    save(rank);
                })
            };
            let all = Vec::from_iter((0..ranks).map(rank));
            let callers = Vec::from_iter(told.iter().take(ranks));
            let start = || {
                barrier.wait();
                callers
            };
            self.far.count_trips(&self.cluster, start, || all.iter().all(|it| it.is_finished()))
        })
    }
}

pub fn slowest(ranks: usize, save: impl Fn(usize) + Sync) -> Duration {
    let (barrier, save) = (&Barrier::new(ranks), &save);
    let times: Vec<_> = thread::scope(|threads| {
        let rank = |rank| {
            threads.spawn(move || {
                barrier.wait();
                let began = Instant::now();
                save(rank);
                began.elapsed()
            })
        };
        Vec::from_iter((0..ranks).map(rank)).into_iter().map(|it| it.join().unwrap()).collect()
    });
    times.into_iter().max().unwrap()
}

fn nothing(_: &Path) {}

fn write(path: &Path) {
    fs::write(path, BYTES).unwrap();
}

fn save_as(program: Program, Place { path, .. }: &Place) {
    let create = Op::Create { path: path.to_str().unwrap().into(), size: 4096, seed: 1 };
    assert_eq!(Mount::block(create.perform_as(program, &Mount("/".into()))).error, None);
}

#[test]
fn a_nodes_ranks_save_new_files_in_four_round_trips_and_by_netcdf4_in_five() {
    let stage = Stage::new();
    for (program, ranks) in Program::ALL.into_iter().flat_map(|it| [(it, RANKS), (it, 128)]) {
        let most = if program == Program::Netcdf4 { 5 } else { 4 };
        stage.expect((&program.to_string(), ranks, most), nothing, |it| save_as(program, it));
    }
}

#[test]
fn ranks_save_side_by_side_by_relative_paths_over_old_files_and_in_two_opens() {
    let stage = Stage::new();
    stage.expect(("relative", RANKS, 4), nothing, |Place { dir, path }| {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC | OFlags::CLOEXEC;
        let file = openat(dir, path.file_name().unwrap(), flags, Mode::RWXU).unwrap();
        File::from(file).write_all(&BYTES).unwrap();
    });
    stage.expect(("overwrite", RANKS, 5), write, |it| write(&it.path));
    stage.expect(
        ("overwrite empty", RANKS, 5),
        |it| _ = File::create(it).unwrap(),
        |it| write(&it.path),
    );
    stage.expect(("reopen", RANKS, 6), nothing, |Place { path, .. }| {
        write(path);
        File::options().append(true).create(true).open(path).unwrap().write_all(&BYTES).unwrap();
    });
}

/// The kernel makes these one at a time in a directory.
#[test]
fn each_rename_mkdir_and_unlink_of_a_crowd_takes_one_round_trip() {
    let (stage, most) = (Stage::new(), RANKS as u32 + 3);
    let replace = |Place { path, .. }: &Place| {
        write(&path.with_extension("tmp"));
        fs::rename(path.with_extension("tmp"), path).unwrap();
    };
    stage.expect(("rename", RANKS, most + 2), nothing, replace);
    stage.expect(("rename over", RANKS, most + 2), write, replace);
    stage.expect(("mkdir", RANKS, most), nothing, |it| fs::create_dir(&it.path).unwrap());
    stage.expect(("unlink", RANKS, most), write, |Place { dir, path }| {
        rustix::fs::unlinkat(dir, path.file_name().unwrap(), rustix::fs::AtFlags::empty()).unwrap()
    });
}
