//! A large file for each rank, written up to a durable close, then read by another client.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::batch::{Batch, Files, Verb};
use crate::tally::Tally;
use crate::{Crew, Error, GeneratorLoad};

/// What `shoal bench bandwidth` is to do. `bytes` are for each rank.
#[derive(Clone, Debug)]
pub struct Options {
    pub parent: String,
    pub bytes: u64,
    pub phases: Phases,
}

/// Writing and reading may be separate runs, so that caches can be dropped between them.
#[derive(Clone, Debug)]
pub enum Phases {
    Both,
    Write,
    /// The directory of an earlier run with as many ranks and bytes.
    Read(String),
}

/// The result of `shoal bench bandwidth`. `bytes` are of all ranks.
#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    pub directory: String,
    pub bytes: u64,
    pub errors: u64,
    pub write: Option<Phase>,
    pub read: Option<Phase>,
}

/// How the writing, or the reading, went.
#[derive(Debug, Serialize, Deserialize)]
pub struct Phase {
    /// From the barrier to the last close.
    pub seconds: f64,
    /// Counts only files that were written without an error, or read with the right bytes.
    pub mib_per_s: f64,
    pub failed: BTreeMap<String, u64>,
    pub generator: GeneratorLoad,
}

impl Options {
    pub async fn conduct(&self, crew: &mut Crew) -> Result<Report, Error> {
        let directory = match &self.phases {
            Phases::Read(directory) => directory.clone(),
            _ => crew.outsider.make_new_directory(&self.parent, "bandwidth").await?,
        };
        // The directory's name is new each time, and all that a later run is told.
        let seed = crc32fast::hash(directory.as_bytes()).into();
        let files = Files { seed, ..Files::flat(directory.clone(), crew.shape.ranks, self.bytes) };
        let (mut write, mut read) = (None, None);
        if !matches!(self.phases, Phases::Read(_)) {
            write = Some(self.phase(crew.run("writing", Batch::new(&files, Verb::Create)).await?));
        }
        if !matches!(self.phases, Phases::Write) {
            let batch = Batch { shift: 1, ..Batch::new(&files, Verb::Read) };
            read = Some(self.phase(crew.run("reading", batch).await?));
        }
        let errors = write.iter().chain(&read).flat_map(|phase| phase.failed.values()).sum();
        Ok(Report { directory, bytes: files.count * self.bytes, errors, write, read })
    }

    fn phase(&self, tally: Tally) -> Phase {
        let seconds = tally.span.as_secs_f64();
        let mib = (tally.right * self.bytes) as f64 / f64::from(1 << 20);
        Phase { seconds, mib_per_s: mib / seconds, failed: tally.wrong, generator: tally.generator }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} MiB in {}", self.bytes >> 20, self.directory)?;
        for (name, phase) in [("write", &self.write), ("read", &self.read)] {
            let Some(Phase { seconds, mib_per_s, failed, generator }) = phase else { continue };
            writeln!(
                f,
                "{name:6}{mib_per_s:10.1} MiB/s over {seconds:.1} s; generator {generator}"
            )?;
            for (what, count) in failed {
                writeln!(f, "{count:16} files: {what}")?;
            }
        }
        Ok(())
    }
}
