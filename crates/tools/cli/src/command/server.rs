use std::time::{Duration, Instant};

use anyhow::Context;
use shoal_proto::level::Level;
use shoal_proto::manager::{self, Request};
use shoal_proto::map::Node;
use shoal_proto::pool::PoolName;
use shoal_proto::timeouts::READER_GRACE;

use crate::output::{Output, progress};
use crate::reach::{self, Reach};

/// A drain that has not moved for this long says why. If nothing is under way either, it is given up on.
const STANDSTILL: Duration = Duration::from_secs(15);
/// A narrowing that goes on changes the status more often than this, though it waits for its readers' grace.
const NARROWING_STANDSTILL: Duration = READER_GRACE.saturating_mul(2);

/// Take a server out of the cluster, for good or for a while. To add one, see `shoal init`: it joins when it starts.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    reach: Reach,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal server drain object-oss3 --wait
  shoal server forget object-oss3
  shoal server maintain rack2 --reason firmware && ssh oss4 reboot
  shoal server vouch meta-mds2";

#[derive(clap::Subcommand)]
enum Verb {
    /// Move everything off a server, be it up or dead, while the file system is in use.
    Drain {
        name: String,
        /// Return only when it is empty. Fails if the others are too few to take all that it holds.
        #[arg(long)]
        wait: bool,
        /// Why, for `shoal status` to show.
        #[arg(long)]
        reason: Option<String>,
    },
    /// Let a server, or all those of a failure domain, be down for long without being rebuilt.
    ///
    /// What they hold has a copy less until they are back. End it with `resume`.
    Maintain {
        name: String,
        /// Why, for `shoal status` to show.
        #[arg(long)]
        reason: Option<String>,
    },
    /// Undo a server's drain, or end the maintenance of a server or a failure domain.
    Resume { name: String },
    /// Strike an empty server from the cluster, for good.
    Forget { name: String },
    /// Declare a dead server lost, so that restarted servers stop waiting to hear from it.
    ///
    /// You vouch that the other servers have the disks that they had when it died. If one was
    /// emptied or rolled back, changes that were acknowledged can be lost.
    ///
    /// If `shoal status` says that a group may have lost saved changes, this accepts that loss, and
    /// the group goes on from what is left. Such a shard serves no program until `shoal fsck --repair`.
    Vouch {
        name: String,
        /// For the managers: go on without this pool, though it is down and they have forgotten where it keeps
        /// its data. If it returns, its files may move to another pool.
        #[arg(long, value_name = "POOL")]
        without_pool: Vec<PoolName>,
    },
}

pub fn run(Args { verb, reach, output }: Args) -> anyhow::Result<()> {
    let (name, order, outcome) = match &verb {
        Verb::Drain { name, wait: true, .. } => (name, manager::Verb::Drain, "is empty"),
        Verb::Drain { name, .. } => (name, manager::Verb::Drain, "drains; see `shoal status`"),
        Verb::Maintain { name, .. } => {
            (name, manager::Verb::Maintain, "may be down until it is resumed")
        }
        Verb::Resume { name } => (name, manager::Verb::Resume, "takes its share again"),
        Verb::Forget { name } => (name, manager::Verb::Forget, "is forgotten"),
        Verb::Vouch { name, .. } => {
            (name, manager::Verb::Vouch, "is vouched for; see `shoal status`")
        }
    };
    let server = name.clone();
    reach.operate(&match &verb {
        Verb::Drain { reason: Some(reason), .. } | Verb::Maintain { reason: Some(reason), .. } => {
            Request::OperateFor { server, verb: order, reason: reason.clone() }
        }
        Verb::Vouch { without_pool, .. } if !without_pool.is_empty() => {
            let status = reach::block_on(async { reach::status(&reach.load()?).await })?;
            // Managers that have gone back to before the switch can read it, and offer the level.
            anyhow::ensure!(
                status.level.active >= Level::SIX || status.next_level.is_some(),
                "--without-pool needs managers of release 0.6; these wait for no pool, so vouch without it"
            );
            Request::VouchWithout { server, pools: without_pool.clone() }
        }
        _ => Request::Operate { server, verb: order },
    })?;
    if let Verb::Drain { wait: true, .. } = verb {
        reach::block_on(wait_until_empty(&reach, name))?;
    }
    if let Verb::Vouch { .. } = verb
        // The vouch has been taken, even if the managers now give no status.
        && let Ok(status) = reach::block_on(async { reach::status(&reach.load()?).await })
        && let Some(problem) = status.closed_shards_problem()
    {
        return output.confirm(format_args!("{name} is vouched for, but {problem}."));
    }
    output.confirm(format_args!("{name} {outcome}."))
}

/// Each status waits for a round of heartbeats, which paces the loop.
async fn wait_until_empty(reach: &Reach, name: &str) -> anyhow::Result<()> {
    let (config, left) = (reach.load()?, progress("{pos} replicas or placement groups left"));
    let (mut moved_at, mut busy_at) = (Some(Instant::now()), Instant::now());
    let (mut narrowing, mut shortage) = (Narrowing::default(), Shortage::default());
    loop {
        let status = reach::status(&config).await?;
        let server = status.servers.iter().find(|server| server.node.name == name);
        let server = server.context("the server has been forgotten")?;
        let reasons = status.problems.iter().map(|problem| format!("\n  {problem}"));
        let reasons: String = reasons.collect();
        let nodes = Vec::from_iter(status.servers.iter().map(|server| &server.node));
        if server.holds == 0 {
            return Ok(());
        }
        anyhow::ensure!(server.node.draining, "the drain has been undone");
        anyhow::ensure!(
            !narrowing.has_stopped(Instant::now(), &reasons)
                && !shortage.has_lasted(Instant::now(), name, server.holds, &reasons),
            "the drain of {name} has stopped, and goes on once its cause is gone:{reasons}"
        );
        if server.holds != left.position() {
            left.set_position(server.holds);
            (moved_at, busy_at) = (Some(Instant::now()), Instant::now());
        } else if status.problems.iter().any(|problem| may_pass(problem, &nodes)) {
            busy_at = Instant::now();
            if moved_at.take_if(|at| at.elapsed() > STANDSTILL).is_some() {
                left.suspend(|| eprintln!("The drain waits:{reasons}"));
            }
        }
        anyhow::ensure!(
            busy_at.elapsed() <= STANDSTILL,
            "the other servers are too few to take all that {name} holds. The drain goes on when one \
             is added, or is undone by `shoal server resume {name}`.{reasons}"
        );
    }
}

/// The problems of the last status, and since when they have been the same.
#[derive(Default)]
struct Narrowing(Option<(String, Instant)>);

impl Narrowing {
    /// A narrowing that lacks room or a new backup waits for an operator.
    fn has_stopped(&mut self, now: Instant, problems: &str) -> bool {
        self.0.take_if(|(last, _)| last != problems);
        let (_, since) = self.0.get_or_insert_with(|| (problems.into(), now));
        problems.contains("are narrowing") && now - *since > NARROWING_STANDSTILL
    }
}

/// What a server held when its drain was first said to wait for room, and when that was.
#[derive(Default)]
struct Shortage(Option<(u64, Instant)>);

impl Shortage {
    /// Only progress starts the time anew. A full server tries again now and then, and is not named meanwhile.
    fn has_lasted(&mut self, now: Instant, name: &str, holds: u64, problems: &str) -> bool {
        self.0.take_if(|(held, _)| *held != holds);
        problems.contains(&format!("the drain of {name} waits for room"))
            && now - self.0.get_or_insert((holds, now)).1 > STANDSTILL
    }
}

/// Whether a drain may go on without a new server once this problem is over. A server that is drained
/// takes nothing when it returns, and if its copies are needed, another problem says so.
fn may_pass(problem: &str, nodes: &[&Node]) -> bool {
    let mut leaving = nodes.iter().filter(|it| it.draining && (it.gone || it.in_maintenance));
    !leaving.any(|node| problem.starts_with(&format!("{} (", node.name)))
        && !["add an object server", "add a metadata server"].iter().any(|it| problem.contains(it))
}

#[test]
fn no_drain_waits_for_the_return_of_a_server_that_is_drained() {
    let up = Node::up("b".into(), shoal_proto::map::Role::Object, "host:1".into(), "rack".into());
    let may_return = |node: Node| may_pass("b (host:1) is down", &[&node]);
    assert!(may_return(Node { gone: true, ..up.clone() }));
    assert!(!may_return(Node { draining: true, gone: true, ..up.clone() }));
    assert!(!may_return(Node { draining: true, in_maintenance: true, ..up }));
}

#[test]
fn the_wait_for_a_drain_ends_when_its_narrowing_stands_still() {
    let (mut narrowing, start) = (Narrowing::default(), Instant::now());
    let stopped = [(0, 9), (1, 9), (2, 8), (3, 8), (4, 8)].map(|(turn, groups)| {
        let problems = format!("{groups} placement groups are narrowing");
        narrowing.has_stopped(start + NARROWING_STANDSTILL * turn, &problems)
    });
    assert_eq!(stopped, [false, false, false, false, true]);
}

#[test]
fn the_wait_for_a_drain_ends_when_its_shards_go_on_lacking_room() {
    let (mut shortage, start) = (Shortage::default(), Instant::now());
    let [own, other] = ["a", "b"].map(|name| format!("the drain of {name} waits for room on c"));
    let turns = [(0, 3, &own), (2, 2, &own), (3, 2, &own), (4, 2, &other), (5, 2, &own)];
    let stopped = turns.map(|(turn, holds, problems)| {
        shortage.has_lasted(start + STANDSTILL * turn, "a", holds, problems)
    });
    assert_eq!(stopped, [false, false, false, false, true]);
}
