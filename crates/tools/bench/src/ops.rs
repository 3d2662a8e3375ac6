//! One kind of operation at a time, in one directory, as fast as the ranks can repeat it.

use std::collections::BTreeMap;
use std::fmt;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::batch::{Batch, Files, Verb};
use crate::servers::{Census, Meter, Work};
use crate::tally::Percentiles;
use crate::{Crew, Error, GeneratorLoad};

/// What `shoal bench ops` is to do.
#[derive(Clone, Debug)]
pub struct Options {
    pub parent: String,
    /// How many operations of each kind.
    pub count: u64,
    /// Stop after the creates.
    pub creates_only: bool,
    /// Leave out the renames and the mkdirs.
    pub one_shard_only: bool,
    pub meter: Meter,
}

/// The result of `shoal bench ops`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    pub errors: u64,
    pub phases: Vec<Phase>,
}

/// How one kind of operation went.
#[derive(Debug, Serialize, Deserialize)]
pub struct Phase {
    pub name: String,
    pub operations: u64,
    /// From the barrier to the end of the last.
    pub seconds: f64,
    pub ended_unix_s: f64,
    pub per_s: f64,
    pub latency: Percentiles,
    pub failed: BTreeMap<String, u64>,
    pub generator: GeneratorLoad,
    pub server_cpu_us_per_op: Option<f64>,
    pub servers: Work,
}

impl Options {
    pub async fn conduct(&self, crew: &mut Crew) -> Result<Report, Error> {
        let new_files = async |count| {
            let directory = crew.outsider.make_new_directory(&self.parent, "ops").await?;
            Ok::<_, Error>(Files::flat(directory, count, 0))
        };
        let (files, directories) = (new_files(self.count).await?, new_files(self.count).await?);
        // With each shift a file passes to a client that has never seen it.
        let shifted = |verb, shift| Batch { shift, ..Batch::new(&files, verb) };
        let mut batches = vec![
            ("create", shifted(Verb::Create, 0)),
            ("stat", shifted(Verb::Stat, 1)),
            ("hot_name", Batch { count: crew.shape.ranks, ..shifted(Verb::StatFirst, 0) }),
        ];
        if self.one_shard_only {
            batches.push(("unlink", shifted(Verb::Unlink, 2)));
        } else {
            batches.extend([
                ("rename", shifted(Verb::Rename, 2)),
                ("unlink", shifted(Verb::UnlinkRenamed, 3)),
                ("mkdir", Batch::new(&directories, Verb::Mkdir)),
            ]);
        }
        let mut phases = Vec::new();
        for (name, batch) in
            batches.into_iter().take(if self.creates_only { 1 } else { usize::MAX })
        {
            let (before, cpu) = (Census::take(&crew.outsider).await, self.meter.start());
            let tally = crew.run(name, batch).await?;
            let seconds = tally.span.as_secs_f64();
            phases.push(Phase {
                name: name.into(),
                operations: tally.done(),
                seconds,
                ended_unix_s: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64(),
                per_s: tally.done() as f64 / seconds,
                latency: tally.ended.percentiles(),
                generator: tally.generator,
                server_cpu_us_per_op: cpu.micros_each(tally.done()).await,
                failed: tally.wrong,
                servers: before.work_since(&crew.outsider).await,
            });
        }
        Ok(Report { errors: phases.iter().flat_map(|phase| phase.failed.values()).sum(), phases })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{:10}{:>12}{:>10}{:>10}{:>10}{:>10}  generator",
            "", "a second", "seconds", "p50 ms", "p99 ms", "errors"
        )?;
        for Phase { name, seconds, per_s, latency, failed, generator, .. } in &self.phases {
            let (Percentiles { p50_ms, p99_ms, .. }, errors) =
                (latency, failed.values().sum::<u64>());
            writeln!(
                f,
                "{name:10}{per_s:12.0}{seconds:10.3}{p50_ms:10.1}{p99_ms:10.1}{errors:10}  {generator}"
            )?;
        }
        Ok(())
    }
}
