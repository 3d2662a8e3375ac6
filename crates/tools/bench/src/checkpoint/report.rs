//! The result of `shoal bench checkpoint`.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use shoal_proto::ShardId;

use super::Options;
use super::tail::{Group, culprits};
use crate::cores::Cores;
use crate::crew::Shape;
use crate::program::Program;
use crate::servers::Work;
use crate::tally::{Culprits, Percentiles, Tally};
use crate::{GeneratorLoad, Side, analysis};

/// Each time is that of the round in which it was worst. Counts are over all rounds.
#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    /// The slowest durable close, at which a job goes on.
    pub total_s: f64,
    pub create_s: f64,
    pub clients: u32,
    pub ranks: u64,
    pub bytes: u64,
    #[serde(default)]
    pub calls: Program,
    #[serde(default)]
    pub overwrite: bool,
    /// The last round's.
    pub directory: String,
    pub create_p50_ms: f64,
    pub create_p99_ms: f64,
    pub read_s: f64,
    pub requests_per_rank: f64,
    /// Failed operations and wrong answers of every kind.
    pub errors: u64,
    pub verified: u64,
    pub overload: Option<analysis::Overload>,
    pub rounds: Vec<Round>,
}

/// One checkpoint. Times count from its barrier.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Round {
    pub directory: String,
    /// On part 0's clock, for lining the series up with faults.
    pub barrier_unix_s: f64,
    /// The times may be too long by this much. They are never too short.
    pub clock_doubt_ms: f64,
    /// To the last acknowledged create.
    pub create_s: f64,
    /// To the last acknowledged close.
    pub total_s: f64,
    pub create: Percentiles,
    pub close: Percentiles,
    /// By their numbers.
    pub parts: Vec<PartReport>,
    /// By the server that each rank's client sent through. Real mounts' ranks are left out.
    pub relays: BTreeMap<String, Group>,
    /// By the shard of each rank's file.
    pub shards: BTreeMap<ShardId, Group>,
    pub series_step_ms: u64,
    pub creates_over_time: Vec<u64>,
    pub closes_over_time: Vec<u64>,
    /// All that the clients other than real mounts sent, for any analysis and deleting too.
    pub requests_per_rank: f64,
    pub generator: GeneratorLoad,
    /// Whose limit `total_s` shows.
    pub limited_by: Option<Side>,
    pub server_cpu_us_per_create: Option<f64>,
    pub servers: Work,
    /// To the last unlink of the round before's files.
    pub delete_s: Option<f64>,
    /// What `create_s` is when plain mounts' creates go to servers that only echo them.
    pub echo_s: Option<f64>,
    /// How long other clients took to read it all back, from a barrier of their own.
    pub read_s: f64,
    pub list_s: f64,
    /// Files that another client found with the right bytes.
    pub verified: u64,
    pub failed: BTreeMap<String, u64>,
    /// Some of the ranks that failed in each way.
    pub failed_ranks: Culprits,
    pub analysis_before: Option<analysis::Report>,
    pub analysis_during: Option<analysis::Report>,
}

/// One machine of clients in a round.
#[derive(Debug, Serialize, Deserialize)]
pub struct PartReport {
    #[serde(flatten)]
    pub ranks: Group,
    /// From the barrier to the last close of any part.
    #[serde(flatten)]
    pub cores: Cores,
}

impl Round {
    fn write_slowest(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = self.parts.iter().enumerate().map(|(index, PartReport { ranks, cores })| {
            (format!("{index} ({:.0}% stolen)", 100.0 * cores.stolen), ranks)
        });
        let shards = self.shards.iter().map(|(shard, ranks)| {
            let leader = self.servers.leaders.get(shard).map_or("no server", String::as_str);
            (format!("{shard} on {leader}"), ranks)
        });
        writeln!(f, "  slowest 1% by part  {}", culprits(parts))?;
        writeln!(f, "             by relay {}", culprits(self.relays.iter()))?;
        writeln!(f, "             by shard {}", culprits(shards))
    }

    pub(super) fn add_failures(&mut self, tally: Tally) {
        self.failed.extend(tally.wrong);
        self.failed_ranks.extend(tally.culprits);
    }
}

impl Report {
    pub(super) fn new(
        shape: Shape,
        options: &Options,
        rounds: Vec<Round>,
        other_errors: u64,
    ) -> Self {
        let worst = |figure: fn(&Round) -> f64| rounds.iter().map(figure).fold(0.0, f64::max);
        Self {
            clients: shape.clients,
            ranks: shape.ranks,
            bytes: options.bytes,
            calls: options.program,
            overwrite: options.overwrites,
            directory: rounds.last().map(|round| round.directory.clone()).unwrap_or_default(),
            create_s: worst(|round| round.create_s),
            total_s: worst(|round| round.total_s),
            create_p50_ms: worst(|round| round.create.p50_ms),
            create_p99_ms: worst(|round| round.create.p99_ms),
            read_s: worst(|round| round.read_s),
            requests_per_rank: worst(|round| round.requests_per_rank),
            errors: other_errors
                + rounds.iter().flat_map(|round| round.failed.values()).sum::<u64>(),
            verified: rounds.iter().map(|round| round.verified).sum(),
            overload: None,
            rounds,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { clients, ranks, bytes, calls, create_s, total_s, verified, errors, .. } = self;
        let files = if self.overwrite { "overwritten" } else { "new" };
        writeln!(f, "slowest durable close {total_s:.3} s, slowest create {create_s:.3} s")?;
        writeln!(
            f,
            "{ranks} ranks on {clients} clients, {bytes} bytes each, {calls} calls, {files} files"
        )?;
        self.rounds.iter().try_for_each(|round| write!(f, "\n{round}"))?;
        writeln!(f, "\n{verified} files verified by other clients, {errors} errors")
    }
}

impl fmt::Display for Round {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.directory)?;
        for (name, times) in [("close", self.close), ("create", self.create)] {
            let Percentiles { p50_ms, p99_ms, max_ms, .. } = times;
            writeln!(
                f,
                "  {name:10} p50 {p50_ms:.0} ms, p99 {p99_ms:.0} ms, slowest {max_ms:.0} ms"
            )?;
        }
        self.write_slowest(f)?;
        writeln!(f, "  read back  {:.3} s, listed in {:.3} s", self.read_s, self.list_s)?;
        writeln!(f, "  requests   {:.2} a rank", self.requests_per_rank)?;
        writeln!(f, "  generator  {}", self.generator)?;
        self.limited_by.iter().try_for_each(|side| writeln!(f, "  limited by {side}"))?;
        write!(f, "  names     ")?;
        let creates = &self.servers.creates;
        creates.iter().try_for_each(|(server, count)| write!(f, " {server}: {count} "))?;
        writeln!(f)?;
        if let Some(micros) = self.server_cpu_us_per_create {
            writeln!(f, "  server CPU {micros:.1} µs a create")?;
        }
        if let Some(seconds) = self.delete_s {
            writeln!(f, "  old files  deleted in {seconds:.3} s")?;
        }
        if let Some(seconds) = self.echo_s {
            writeln!(f, "  echo       {seconds:.3} s for a plain mount's creates")?;
        }
        if let (Some(before), Some(during)) = (&self.analysis_before, &self.analysis_during) {
            writeln!(f, "  analysis   before: {before}\n             during: {during}")?;
        }
        self.failed.iter().try_for_each(|(what, count)| writeln!(f, "  FAILED     {what}: {count}"))
    }
}
