//! The main job: at a barrier, every rank creates, writes and closes a file in one directory.

mod report;
mod tail;

use std::collections::HashMap;
use std::time::{Duration, Instant, SystemTime};

pub use self::report::{PartReport, Report, Round};
use self::tail::Traces;
pub use self::tail::{Group, Trace};
use crate::analysis::{Lap, Overload};
use crate::batch::{Batch, Files, Verb};
use crate::crew::{Count, Task};
use crate::door::Calls;
use crate::program::Program;
use crate::servers::{Census, Meter};
use crate::tally::Tally;
use crate::{Crew, Error, analysis};

/// The step of [`Round::creates_over_time`].
const SERIES_STEP: Duration = Duration::from_millis(20);

/// What `shoal bench checkpoint` is to do.
#[derive(Clone, Debug)]
pub struct Options {
    /// Where the new directories are made.
    pub parent: String,
    /// How many levels below `parent` the files' directory lies.
    pub depth: u32,
    pub bytes: u64,
    pub program: Program,
    /// Every round writes over the same files, which an untimed checkpoint has made first.
    pub overwrites: bool,
    pub rounds: u32,
    /// The time before each round.
    pub pause: Duration,
    /// All rounds use one directory, which every client has just looked at. Otherwise each has a
    /// new one that no client has heard of.
    pub is_cached: bool,
    /// How many clients delete the last round's files during a round.
    pub cleaners: u32,
    /// One client removes their whole directory instead.
    pub removes_tree: bool,
    pub analysis: Option<analysis::Options>,
    pub meter: Meter,
    /// The addresses of echo servers, if each round is to be held against them.
    pub echo_servers: Vec<String>,
}

impl Options {
    pub async fn conduct(&self, crew: &mut Crew) -> Result<Report, Error> {
        let mut other_errors = 0;
        if let Some(analysis) = self.analysis {
            other_errors += analysis.start(crew, &self.parent).await?;
        }
        let parent = self.make_parents(crew).await?;
        let (mut rounds, mut laps, mut last) = (Vec::new(), Vec::new(), None);
        if self.overwrites {
            let files = self.next_files(crew, &parent, None).await?;
            other_errors += crew.run("making files", self.creates(&files)).await?.errors();
            last = Some(files);
        }
        for _ in 0..self.rounds {
            let files = self.next_files(crew, &parent, last.as_ref()).await?;
            let quiet = self.rest(crew).await?;
            let (round, lap) = self.write(crew, &files, last.as_ref()).await?;
            let round = verify(crew, &files, round).await?;
            rounds.push(self.echo(crew, round).await?);
            laps.push((quiet, lap));
            last = Some(files);
        }
        let mut overload = None;
        if self.analysis.is_some() {
            let tallies = crew.stop_analysis().await?;
            other_errors += tallies.iter().map(Lap::errors).sum::<u64>();
            overload = Overload::of(&tallies);
            for (round, ((quiet, requests), busy)) in rounds.iter_mut().zip(laps) {
                round.analysis_before = Some(analysis::Report::new(&tallies[quiet], requests));
                round.analysis_during = Some(analysis::Report::new(&tallies[busy], None));
            }
        }
        Ok(Report { overload, ..Report::new(crew.shape, self, rounds, other_errors) })
    }

    /// Makes the levels above the rounds' directories, and returns the lowest.
    async fn make_parents(&self, crew: &Crew) -> Result<String, Error> {
        let mut parent = self.parent.clone();
        for _ in 1..self.depth {
            parent = crew.outsider.make_new_directory(&parent, "run").await?;
        }
        Ok(parent)
    }

    async fn next_files(
        &self,
        crew: &Crew,
        parent: &str,
        last: Option<&Files>,
    ) -> Result<Files, Error> {
        let directory = match last {
            Some(last) if self.overwrites => {
                return Ok(Files { generation: last.generation + 1, ..last.clone() });
            }
            Some(last) if self.is_cached => last.root.clone(),
            _ => crew.outsider.make_new_directory(parent, "checkpoint").await?,
        };
        Ok(Files::flat(directory, crew.shape.ranks, self.bytes))
    }

    fn creates(&self, files: &Files) -> Batch {
        Batch { program: self.program, ..Batch::new(files, Verb::Create) }
    }

    /// Returns the lap of the pause, and the servers' requests a second in it.
    async fn rest(&self, crew: &mut Crew) -> Result<(usize, f64), Error> {
        let lap = crew.lap().await?;
        let requests = analysis::pause(crew, self.pause).await;
        crew.lap().await?;
        Ok((lap, requests))
    }

    /// The checkpoint itself. Also returns its lap.
    async fn write(
        &self,
        crew: &mut Crew,
        files: &Files,
        old: Option<&Files>,
    ) -> Result<(Round, usize), Error> {
        let mut untimed = Tally::default();
        if self.is_cached {
            untimed = crew.run("looking", Batch::new(files, Verb::StatRoot)).await?;
        }
        let old = old.filter(|_| self.cleaners > 0);
        let (old, old_tree) = if self.removes_tree { (None, old) } else { (old, None) };
        if let Some(old) = old {
            let batch = Batch { clients: self.cleaners, ..Batch::new(old, Verb::Unlink) };
            crew.prepare(Task::Batch(batch)).await?;
        }
        crew.prepare(Task::Batch(Batch { is_traced: true, ..self.creates(files) })).await?;

        let (before, cpu) = (Census::take(&crew.outsider).await, self.meter.start());
        let release = crew.release().await?;
        tracing::debug!(directory = files.root, "releasing the barrier");
        let barrier = SystemTime::now() + (release.instant - Instant::now());
        let removal = old_tree.map(|old| {
            let (remover, path) = (crew.outsider.clone(), old.root.clone());
            tokio::spawn(async move {
                tokio::time::sleep_until(release.instant.into()).await;
                (remover.remove_tree(&path).await, release.instant.elapsed())
            })
        });
        let mut written = crew.finish("checkpoint", files.count).await?;
        crew.lap().await?;
        let counts = crew.count().await?;
        let sum = |field: fn(&Count) -> u64| counts.iter().map(field).sum::<u64>() as f64;
        let requests_per_rank = sum(|it| it.messages) / sum(|it| it.ranks).max(1.0);
        let server_cpu_us_per_create = cpu.micros_each(files.count).await;
        let servers = before.work_since(&crew.outsider).await;

        let mut delete_s = None;
        if let Some(old) = old {
            let deleted = crew.finish("deleting", old.count).await?;
            delete_s = Some(deleted.span.as_secs_f64());
            untimed = untimed.merge(deleted.labelled("delete"));
        }
        let traces = Traces::new(std::mem::take(&mut written.traces));
        let map = crew.outsider.client.session().map();
        let mut round = Round {
            parts: parts(crew.parts, &traces, &counts),
            relays: traces.group_by(|it| Some(map.nodes.get(&it.relay?)?.name.clone())),
            shards: traces.group_by(|it| Some(it.shard)),
            directory: files.root.clone(),
            barrier_unix_s: barrier
                .duration_since(SystemTime::UNIX_EPOCH)
                .unwrap_or_default()
                .as_secs_f64(),
            clock_doubt_ms: release.doubt.as_secs_f64() * 1e3,
            create_s: written.opened.longest().as_secs_f64(),
            total_s: written.ended.longest().as_secs_f64(),
            create: written.opened.percentiles(),
            close: written.ended.percentiles(),
            series_step_ms: SERIES_STEP.as_millis() as u64,
            creates_over_time: written.opened.series(SERIES_STEP),
            closes_over_time: written.ended.series(SERIES_STEP),
            requests_per_rank,
            generator: written.generator,
            limited_by: Some(written.generator.limit(written.span)),
            server_cpu_us_per_create,
            servers,
            delete_s,
            ..Round::default()
        };
        round.add_failures(written.merge(untimed));
        if let Some(removal) = removal {
            let (removed, span) = removal.await.expect("it neither panics nor is aborted");
            round.delete_s = Some(span.as_secs_f64());
            round.failed.extend(removed.err().map(|errno| (format!("delete: {errno:?}"), 1)));
        }
        Ok((round, release.lap))
    }

    async fn echo(&self, crew: &mut Crew, mut round: Round) -> Result<Round, Error> {
        if !self.echo_servers.is_empty() {
            crew.prepare(Task::Echo(self.echo_servers.clone())).await?;
            crew.release().await?;
            let echoed = crew.finish("echo", crew.shape.ranks).await?;
            round.echo_s = Some(echoed.span.as_secs_f64());
            round.add_failures(echoed.labelled("echo"));
        }
        Ok(round)
    }
}

fn parts(count: u32, traces: &Traces, counts: &[Count]) -> Vec<PartReport> {
    let mut groups = traces.group_by(|trace| Some(trace.client % count));
    let part = |part| PartReport {
        ranks: groups.remove(&part).unwrap_or_default(),
        cores: counts.iter().find(|it| it.part == part).map(|it| it.cores).unwrap_or_default(),
    };
    (0..count).map(part).collect()
}

/// Has every file read by a client that did not write it, and the directory listed by another.
async fn verify(crew: &mut Crew, files: &Files, mut round: Round) -> Result<Round, Error> {
    let reading = Batch { shift: 1, ..Batch::new(files, Verb::Read) };
    let read = match crew.shape.clients {
        1 => crew.run_on_outsider(reading).await,
        _ => crew.run("reading back", reading).await?,
    };
    round.verified = read.right;
    round.read_s = read.span.as_secs_f64();
    round.add_failures(read.labelled("read"));

    let began = Instant::now();
    let listing = crew.outsider.list(&files.root).await;
    round.list_s = began.elapsed().as_secs_f64();
    let (what, count) = match listing {
        Ok(names) => ("names missing, doubled or strange".into(), misfits(files, names)),
        Err(errno) => (format!("{errno:?}"), 1),
    };
    round.failed.extend((count > 0).then(|| (format!("list: {what}"), count)));
    Ok(round)
}

/// By how many names a listing differs from the files, those of other rounds aside.
fn misfits(files: &Files, names: Vec<String>) -> u64 {
    let mut balance: HashMap<_, i64> =
        (0..files.count).map(|index| (files.name(index), 1)).collect();
    let prefix = files.prefix();
    for name in names.into_iter().filter(|name| name.starts_with(&prefix)) {
        *balance.entry(name).or_default() -= 1;
    }
    balance.values().map(|count| count.unsigned_abs()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_doubled_name_does_not_make_up_for_a_missing_one() {
        let files = Files::flat("/run".into(), 3, 0);
        assert_eq!(misfits(&files, [2, 0, 1].map(|index| files.name(index)).into()), 0);
        assert_eq!(misfits(&files, [0, 1, 1].map(|index| files.name(index)).into()), 2);
    }
}
