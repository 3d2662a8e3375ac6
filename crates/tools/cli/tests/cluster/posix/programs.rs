//! Real programs, which write through one client and read through another.

use std::path::{Path, PathBuf};
use std::process::Command;

use shoal_testkit::{TestCluster, cluster, run};

use super::{Launcher, fixture, on_both, project};

#[test]
fn an_mpi_job_restarts_from_its_netcdf_files_on_another_mount() {
    netcdf_checkpoint(&Launcher::default());
}

#[test]
fn ranks_on_two_mounts_share_one_file_through_hdf5_and_mpi_io() {
    shared_file(&Launcher::default());
}

#[test]
fn ranks_on_two_mounts_overwrite_the_fill_value_of_an_hdf5_dataset() {
    across_barriers("fill");
}

#[test]
fn ranks_on_two_mounts_interleave_the_records_of_two_pnetcdf_variables() {
    across_barriers("records");
}

#[test]
fn ranks_on_two_mounts_read_each_others_bytes_after_sync_barrier_sync() {
    across_barriers("sync");
}

#[test]
fn hdf5_and_netcdf_readers_follow_a_file_that_another_mount_is_writing() {
    live_readers(&Launcher::default());
}

#[test]
fn git_tar_and_rsync_carry_a_source_tree_between_mounts() {
    source_tree(&Launcher::default());
}

pub fn netcdf_checkpoint(launcher: &Launcher) {
    let cluster = cluster!(meta: 4, object: 6, mounts: 2);
    let model = compile(&cluster, &project().join("examples/checkpoint/checkpoint.c"), "netcdf");
    let [here, there] = on_both(&cluster, "step10");

    run(mpirun(launcher, 16).arg(&model).arg("write").arg(here));
    let said = run(mpirun(launcher, 16).arg(&model).arg("restart").arg(&there));
    assert!(said.contains("16 ranks restarted from step 10"), "{said}");
    let header = run(launcher.command("ncdump").arg("-k").arg(there.join("restart.000015.nc")));
    assert_eq!(header.trim(), "netCDF-4");
}

pub fn shared_file(launcher: &Launcher) {
    let cluster = cluster!(object: 6, mounts: 2);
    let program = compile(&cluster, &fixture("shared_file.c"), "hdf5-openmpi");
    // Open MPI has two implementations of MPI-IO, and "all but the one" names the other.
    for (way, mpi_io) in [("hdf5", "ompio"), ("hdf5", "^ompio"), ("strided", "^ompio")] {
        let paths = on_both(&cluster, &format!("{way}-{mpi_io}"));
        run(mpirun(launcher, 4).args(["--mca", "io", mpi_io]).arg(&program).arg(way).args(paths));
    }
}

pub fn live_readers(launcher: &Launcher) {
    let cluster = cluster!(mounts: 2);
    let program = compile(&cluster, &fixture("live.c"), "hdf5-openmpi netcdf");
    for way in ["swmr", "netcdf"] {
        run(mpirun(launcher, 2).arg(&program).arg(way).args(on_both(&cluster, way)));
    }
}

fn across_barriers(way: &str) {
    let cluster = cluster!(mounts: 2);
    let program = compile(&cluster, &fixture("barriers.c"), "hdf5-openmpi pnetcdf");
    for mpi_io in ["ompio", "^ompio"] {
        let mut job = mpirun(&Launcher::default(), 4);
        run(job
            .args(["--mca", "io", mpi_io])
            .arg(&program)
            .arg(way)
            .args(on_both(&cluster, mpi_io)));
    }
}

pub fn source_tree(launcher: &Launcher) {
    let cluster = cluster!(meta: 4, mounts: 2);
    let script = r#"
        mkdir "$HERE/tree"
        tar -C "$PROJECT" --format=posix -cf "$HERE/tree.tar" crates docs examples
        tar -C "$THERE/tree" -xf "$THERE/tree.tar"
        tar -C "$HERE/tree" --compare -f "$HERE/tree.tar"

        cd "$HERE/tree"
        ln -s docs manual && ln docs/design/protocol.md twin && setfattr -n user.origin -v here twin
        rsync -aHX "$HERE/tree/" "$THERE/copy/"
        test -z "$(rsync -aHXO --checksum --delete --itemize-changes "$THERE/tree/" "$HERE/copy/")"

        git init -q && git add . && git -c user.name=A -c user.email=a@example.org commit -qm All
        git clone -q --no-local "$THERE/tree" "$THERE/clone"
        git -C "$HERE/clone" gc -q --prune=now
        git -C "$THERE/clone" fsck --full --strict
        test -z "$(git -C "$HERE/clone" status --porcelain)"
        diff -r --exclude=.git "$HERE/clone" "$THERE/copy"

        cd / && rm -r "$THERE"/*
        test -z "$(ls -A "$HERE")"
    "#;
    let [here, there] = on_both(&cluster, "");
    let places = [("HERE", here), ("THERE", there), ("PROJECT", project())];
    run(launcher.command("bash").args(["-euxc", script]).envs(places));
}

fn compile(cluster: &TestCluster, source: &Path, libraries: &str) -> PathBuf {
    let program = cluster.scratch("program");
    let flags = run(Command::new("pkg-config").args(["--cflags", "--libs", libraries]));
    run(Command::new("mpicc").arg(source).arg("-o").arg(&program).args(flags.split_whitespace()));
    program
}

/// Ranks talk through shared memory only, and do not spin, as there may be more of them than cores.
fn mpirun(launcher: &Launcher, ranks: usize) -> Command {
    let mut mpirun = launcher.command("mpirun");
    mpirun.args(["--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]);
    for setting in ["pml ob1", "btl self,vader", "oob_tcp_if_include lo", "mpi_yield_when_idle 1"] {
        mpirun.arg("--mca").args(setting.split(' '));
    }
    mpirun.args(["-n", &ranks.to_string()]);
    mpirun
}
