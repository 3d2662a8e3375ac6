//! Runs seeds of the simulation. `RUST_LOG=info` with one seed tells its whole story.

use std::process::ExitCode;

use clap::Parser;
use parking_lot::Mutex;
use shoal_sim::Summary;

/// Simulates a cluster under faults, once for each seed.
#[derive(Parser)]
struct Args {
    first_seed: u64,
    #[arg(default_value_t = 1)]
    count: u64,
    /// How many seeds to run at a time [default: one for each core].
    #[arg(long)]
    threads: Option<usize>,
    /// Stop at the first failure.
    #[arg(long)]
    fail_fast: bool,
    /// Say in how many seeds each mark was reached, and fail if one never was.
    #[arg(long)]
    marks: bool,
}

fn main() -> ExitCode {
    let Args { first_seed, count, threads, fail_fast, marks } = Args::parse();
    shoal_sim::log_if_asked();
    let threads =
        threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    let tally = Mutex::new((0, 0, Summary::default()));
    shoal_sim::run_all(first_seed..first_seed + count, threads, |seed, result| {
        let (passed, failed, total) = &mut *tally.lock();
        match result {
            Ok(summary) => {
                *passed += 1;
                total.add(&summary);
            }
            Err(failure) => {
                *failed += 1;
                println!("seed {seed}: {failure}");
            }
        }
        *failed == 0 || !fail_fast
    });
    let (passed, failed, mut total) = tally.into_inner();
    let unreached = if marks { total.unreached_marks() } else { Vec::new() };
    let reached = std::mem::take(&mut total.marks).into_iter().filter(|_| marks);
    for (mark, seeds) in reached.chain(unreached.iter().map(|mark| (*mark, 0))) {
        println!("{seeds:>8}  {}", mark.0);
    }
    println!("{passed} seeds passed and {failed} failed. Those that passed: {total:?}");
    if failed == 0 && unreached.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
