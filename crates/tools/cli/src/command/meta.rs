use nix::libc;

use crate::serve::Serve;

/// Run a metadata server, which holds replicas of the namespace's shards.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  shoal meta --config /etc/shoal/meta-mds1.toml")]
pub struct Args {
    #[command(flatten)]
    serve: Serve,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    keep_freed_memory();
    share_arenas();
    Ok(shoal_meta::run(&args.serve.prepare(shoal_proto::map::Role::Meta)?)?)
}

/// Memory that went back to the kernel after one checkpoint would be faulted in again during the
/// next, at a quarter of the server's CPU time.
fn keep_freed_memory() {
    /// `mi_option_purge_delay`, which the bindings do not name.
    const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
    const NEVER: std::ffi::c_long = -1;
    // SAFETY: it only must not race with other threads' use of the option, and there are none yet.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, NEVER) };
}

/// RocksDB allocates through glibc, which would give each thread an arena of its own. Many threads
/// take turns to fill memtables, and every arena would keep what its thread once needed.
fn share_arenas() {
    // SAFETY: it only must not race with other threads' allocations, and there are none yet.
    unsafe { libc::mallopt(libc::M_ARENA_MAX, 4) };
}
