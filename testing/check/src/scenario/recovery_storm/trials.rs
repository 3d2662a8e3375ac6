//! What a fault adds to a checkpoint's slowest close.
//!
//! Each trial has a new cluster, and three checkpoints by the same clients: one to warm up, a plain one,
//! and one that is struck. The figure is the third's slowest close less the second's.

use std::io::{self, BufRead, BufReader};
use std::path::Path;
use std::process::Stdio;
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use shoal_bench::checkpoint::{Report, Round};
use shoal_config::{NodeConfig, file};
use shoal_local::{Node, Role, Shape};

use super::{Storm, logged};
use crate::history::Excuse;
use crate::rig::Rig;
use crate::rig::network::{Cut, Direction, Shaper};
use crate::{Error, Promise, Verdict};

const SHAPE: Shape = Shape { mounts: 0, ..super::SHAPE };
/// A quarter of the metadata servers.
const RACK_SERVERS: usize = SHAPE.meta / 4;
/// From one death to the next, in a rack that dies in turn.
const TURN: Duration = Duration::from_millis(400);
/// A slow link is as thin for its server's ranks as 100 Mbit/s is for 12,600.
const SLOW_BITS_A_RANK: u64 = 100_000_000 / 12_600;
const ROUNDS: usize = 3;
/// What the job logs a moment before each barrier.
const NOTICE: &str = "releasing the barrier";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Strike {
    /// A metadata server dies in silence.
    Server,
    /// So does the managers' leader, at the same moment.
    ServerAndManager,
    /// A quarter of the metadata servers die at once.
    Rack,
    /// They die one after another.
    RackInTurn,
    /// A metadata server's link turns slow.
    SlowLink,
}

impl Strike {
    /// The most that it may add.
    fn limit(self) -> Duration {
        match self {
            Self::Server | Self::ServerAndManager => Duration::from_secs(1),
            Self::Rack | Self::RackInTurn | Self::SlowLink => Duration::from_millis(1500),
        }
    }
}

/// Reports the worst of `storm.trials` for each kind of strike.
pub fn strike_at_random(dir: &Path, storm: &Storm, slack: u32) -> Result<Verdict, Error> {
    let mut rng = fastrand::Rng::with_seed(storm.seed);
    let rehearsal = start_in_racks(&dir.join("rehearsal"))?;
    let usual = checkpoints(&rehearsal, storm, ROUNDS - 1, || Ok(()))?.0[1].total_s;
    let mut verdict = rehearsal.finish()?;
    for (&strike, trial) in
        storm.strike.iter().flat_map(|it| (0..storm.trials).map(move |trial| (it, trial)))
    {
        // Each trial draws from a part of its own. Squaring favours the start, when the directory splits.
        let share = (f64::from(trial) + rng.f64()) / f64::from(storm.trials);
        let delay = Duration::from_secs_f64(usual * share * share);
        let rig = start_in_racks(&dir.join(format!("{strike:?}-{trial}")))?;
        let added = play(&rig, storm, strike, delay, rng.usize(..SHAPE.meta))?;
        rig.time(&format!("added by {strike:?}"), added, Promise::Prompt, slack * strike.limit());
        verdict = verdict.merge(rig.finish()?);
    }
    Ok(verdict)
}

/// Returns what the strike has added.
fn play(
    rig: &Rig,
    storm: &Storm,
    strike: Strike,
    delay: Duration,
    server: usize,
) -> Result<Duration, Error> {
    let metas = Vec::from_iter(rig.cluster.of_role(Role::Meta));
    let victims = match strike {
        Strike::Server | Strike::SlowLink => vec![metas[server]],
        Strike::ServerAndManager => vec![metas[server], managers_leader(rig)?],
        Strike::Rack | Strike::RackInTurn => {
            metas[server / RACK_SERVERS * RACK_SERVERS..][..RACK_SERVERS].to_vec()
        }
    };
    let names = Vec::from_iter(victims.iter().map(|it| it.name.as_str())).join(" and ");
    let shaper = (strike == Strike::SlowLink).then(Shaper::install).transpose()?;
    let (rounds, (struck_at, cuts)) = checkpoints(rig, storm, ROUNDS, || {
        sleep(delay);
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        let cuts = rig.disturb(&format!("{strike:?}"), &names, Excuse::Nothing, || match &shaper {
            Some(shaper) => {
                let rate = SLOW_BITS_A_RANK * storm.ranks / SHAPE.meta as u64;
                shaper.throttle(victims[0].address.ip(), rate).map(|()| Vec::new())
            }
            None if strike == Strike::RackInTurn => silence(rig, &victims, TURN),
            None => silence(rig, &victims, Duration::ZERO),
        });
        Ok((now, cuts?))
    })?;
    victims.iter().try_for_each(|node| rig.cluster.kill(&node.name))?;
    cuts.into_iter().try_for_each(Cut::heal)?;
    shaper.map(Shaper::remove).transpose()?;

    let (plain, struck) = (rounds[1].total_s, rounds[2].total_s);
    let moment = struck_at - rounds[2].barrier_unix_s;
    tracing::info!(
        "{strike:?} at {moment:+.2} s: closed in {struck:.2} s, and {plain:.2} s without"
    );
    rig.verdict.lock().time("slowest close with no fault", plain);
    Ok(Duration::from_secs_f64((struck - plain).max(0.0)))
}

/// No shard has a majority in one rack, so the file system survives the loss of any.
fn start_in_racks(dir: &Path) -> Result<Rig, Error> {
    let rig = Rig::plan(dir, SHAPE, |shoal, _| Ok(shoal.into()))?;
    let rack = |name: &str| {
        let number = rig.cluster.of_role(Role::Meta).position(|node| node.name == name)?;
        Some(format!("rack{}", number / RACK_SERVERS))
    };
    for node in rig.servers() {
        let mut config: NodeConfig = file::read(&node.config)?;
        config.domain = rack(&node.name).unwrap_or(config.domain);
        for founder in &mut config.founders {
            founder.domain = rack(&founder.name).unwrap_or(founder.domain.clone());
        }
        config.save(&node.config)?;
    }
    rig.cluster.up()?;
    Ok(rig)
}

fn managers_leader(rig: &Rig) -> Result<&Node, Error> {
    let last = logged(rig, rig.cluster.of_role(Role::Manager), "elected").pop();
    Ok(last.ok_or(io::Error::other("no manager has logged its election"))?.1)
}

/// Stops each server, a `gap` apart, and then cuts them off so that not even their kernels answer.
fn silence(rig: &Rig, victims: &[&Node], gap: Duration) -> Result<Vec<Cut>, Error> {
    for (number, node) in victims.iter().enumerate() {
        sleep(gap * u32::from(number > 0));
        rig.cluster.pause(&node.name)?;
    }
    victims.iter().map(|node| Cut::make(node.address.ip(), &[], Direction::Both)).collect()
}

/// Runs a job whose files must all be right. It calls `act` just before the last barrier.
fn checkpoints<T>(
    rig: &Rig,
    storm: &Storm,
    rounds: usize,
    act: impl FnOnce() -> Result<T, Error>,
) -> Result<(Vec<Round>, T), Error> {
    let job = format!("{} --rounds {rounds} --pause {}", storm.job(), storm.pause);
    let mut command = rig.command(&format!("{job} --json"));
    command.env("SHOAL_LOG", "shoal_bench::checkpoint=debug").stdin(Stdio::null());
    let mut process = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let log = BufReader::new(process.stderr.as_mut().expect("it was piped")).lines();
    let mut notices = log.map_while(Result::ok).filter(|line| line.contains(NOTICE));
    let acted = notices.nth(rounds - 1).map(|_| act());
    let report: Report = Rig::await_json(&job, process)?;
    super::require_exact(rig, &report);
    let no_barrier = Error::Tool { command: job, why: format!("it never logged \"{NOTICE}\"") };
    Ok((report.rounds, acted.ok_or(no_barrier)??))
}
