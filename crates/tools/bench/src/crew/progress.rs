//! Tells on standard error how far a task has got, so that a slow run does not look like a hung one.

use std::cell::Cell;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::GeneratorLoad;

/// How often a task that goes on writes a line, which reaches a log as a bar does not.
const LINE_PERIOD: Duration = Duration::from_secs(10);

pub struct Progress {
    bar: ProgressBar,
    barrier: Instant,
    last_line: Cell<Instant>,
    busiest: Cell<GeneratorLoad>,
}

impl Progress {
    pub fn new(label: &str, count: u64, barrier: Instant) -> Self {
        let style = ProgressStyle::with_template("{msg:20} {wide_bar} {human_pos}/{human_len}");
        let bar = ProgressBar::new(count).with_style(style.expect("the template is valid"));
        let bar = bar.with_message(label.to_owned()).with_finish(ProgressFinish::AndClear);
        Self { bar, barrier, last_line: Instant::now().into(), busiest: Cell::default() }
    }

    /// A worker has ended so many more operations, and has had `load` since the barrier.
    pub fn add(&self, ended: u64, load: GeneratorLoad) {
        let Self { bar, barrier, last_line, busiest } = self;
        bar.inc(ended);
        if load.busiest_s > busiest.get().busiest_s {
            busiest.set(load);
        }
        if last_line.get().elapsed() >= LINE_PERIOD {
            last_line.set(Instant::now());
            let (label, done, count) = (bar.message(), bar.position(), bar.length().unwrap_or(0));
            let (seconds, side) =
                (barrier.elapsed().as_secs(), busiest.get().limit(barrier.elapsed()));
            bar.suspend(|| {
                eprintln!("{label}: {done} of {count} after {seconds} s, limited by {side}")
            });
        }
    }
}
