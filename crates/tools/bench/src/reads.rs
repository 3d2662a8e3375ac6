//! The two ways in which a whole job reads at once: a restart, and a launch. Every byte is checked.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_proto::NodeId;
use shoal_proto::map::Role;
use tokio::time::sleep;

use crate::batch::{Batch, Files, Verb};
use crate::door::Library;
use crate::{Crew, Error, GeneratorLoad};

/// Long enough for every object server to report its traffic to the managers.
const SETTLING: Duration = Duration::from_millis(2500);

#[derive(Clone, Copy, Debug)]
pub enum Load {
    /// Every rank reads a file that a rank on another client wrote.
    Restart,
    /// Every rank reads the same file.
    Launch,
}

/// What `shoal bench restart` or `launch` is to do. `bytes` are of each file.
#[derive(Clone, Debug)]
pub struct Options {
    pub load: Load,
    pub parent: String,
    pub bytes: u64,
}

/// The result of `shoal bench restart` or `launch`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    pub directory: String,
    /// From the barrier until the slowest rank has read its file.
    pub seconds: f64,
    /// Counts only the ranks that got the right bytes.
    pub mib_per_s: f64,
    pub verified: u64,
    pub errors: u64,
    pub failed: BTreeMap<String, u64>,
    /// Absent if the managers did not answer, an object server came or went meanwhile, or none sent anything.
    pub traffic: Option<Traffic>,
    pub generator: GeneratorLoad,
}

/// What the object servers moved meanwhile, for other jobs too.
#[derive(Debug, Serialize, Deserialize)]
pub struct Traffic {
    /// As a multiple of the bytes that each client needed once.
    pub times_fetched: f64,
    pub busiest_over_mean: f64,
}

impl Options {
    pub async fn conduct(&self, crew: &mut Crew) -> Result<Report, Error> {
        let (ranks, clients) = (crew.shape.ranks, u64::from(crew.shape.clients));
        let (name, count, verb, needed) = match self.load {
            Load::Restart => ("restart", ranks, Verb::Read, ranks),
            Load::Launch => ("launch", 1, Verb::ReadFirst, clients.min(ranks)),
        };
        let directory = crew.outsider.make_new_directory(&self.parent, name).await?;
        let files = Files::flat(directory.clone(), count, self.bytes);
        let mut failed = crew.run("writing", Batch::new(&files, Verb::Create)).await?.wrong;

        let before = served_bytes(&crew.outsider).await;
        let read = crew
            .run("reading", Batch { count: ranks, shift: 1, ..Batch::new(&files, verb) })
            .await?;
        let served = before.zip(served_bytes(&crew.outsider).await);
        for (what, count) in read.wrong {
            *failed.entry(what).or_default() += count;
        }
        let seconds = read.span.as_secs_f64();
        Ok(Report {
            directory,
            seconds,
            mib_per_s: read.right as f64 * self.bytes as f64 / f64::from(1 << 20) / seconds,
            verified: read.right,
            errors: failed.values().sum(),
            failed,
            traffic: served
                .and_then(|(before, after)| Traffic::between(&before, &after, needed * self.bytes)),
            generator: read.generator,
        })
    }
}

async fn served_bytes(library: &Library) -> Option<BTreeMap<NodeId, u64>> {
    sleep(SETTLING).await;
    let servers = library.client.session().managers().status().await.ok()?.servers.into_iter();
    Some(
        servers
            .filter(|it| it.node.role == Role::Object && it.has_answered)
            .map(|it| (it.id, it.served_bytes))
            .collect(),
    )
}

impl Traffic {
    fn between(
        before: &BTreeMap<NodeId, u64>,
        after: &BTreeMap<NodeId, u64>,
        needed: u64,
    ) -> Option<Self> {
        let sent = after.iter().map(|(id, bytes)| bytes.checked_sub(*before.get(id)?));
        let sent: Vec<_> = sent.collect::<Option<_>>()?;
        let (all, busiest) = (sent.iter().sum::<u64>() as f64, *sent.iter().max()? as f64);
        (sent.len() == before.len() && all > 0.0 && needed > 0).then(|| Self {
            times_fetched: all / needed as f64,
            busiest_over_mean: busiest * after.len() as f64 / all,
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { directory, seconds, mib_per_s, verified, errors, generator, .. } = self;
        writeln!(
            f,
            "slowest read {seconds:.3} s, {mib_per_s:.1} MiB/s in {directory}; generator {generator}"
        )?;
        if let Some(Traffic { times_fetched, busiest_over_mean }) = self.traffic {
            writeln!(
                f,
                "the object servers sent {times_fetched:.2} times what the clients needed, \
                 and the busiest {busiest_over_mean:.1} times the mean"
            )?;
        }
        for (what, count) in &self.failed {
            writeln!(f, "{count:16} files: {what}")?;
        }
        writeln!(f, "{verified} ranks verified every byte, {errors} errors")
    }
}

#[test]
fn no_traffic_is_told_if_a_server_was_silent_at_one_end_or_has_restarted() {
    let between = |before: &[u64], after: &[u64]| {
        let by_server = |counts: &[u64]| (0..).map(NodeId).zip(counts.iter().copied()).collect();
        Traffic::between(&by_server(before), &by_server(after), 10).map(|it| it.times_fetched)
    };
    assert_eq!(between(&[500, 500], &[510, 510]), Some(2.0));
    assert_eq!(between(&[500], &[510, 510]), None);
    assert_eq!(between(&[500, 500], &[510]), None);
    assert_eq!(between(&[500, 500], &[510, 5]), None);
}
