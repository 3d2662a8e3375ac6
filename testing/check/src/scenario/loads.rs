//! Four mounts play the loads that are named: first with no fault, and then while servers and
//! clients are paused, cut off and killed, and clients are evicted.

use std::path::Path;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use shoal_local::{Role, Shape};

use super::Series;
use super::in_turn::{self, Fault};
use super::live_writers::Blow;
use crate::rig::Rig;
use crate::rig::company::{Company, Preload};
use crate::rig::disk::Disk;
use crate::topic::Topic;
use crate::{Error, Repertoire, Verdict};

const SHAPE: Shape = Shape { meta: 3, object: 4, mounts: 4 };
const FAULTS: [Fault; 11] = [
    Fault::Server(Role::Meta, Blow::Pause),
    Fault::ClientCut,
    Fault::ClientPause,
    Fault::Server(Role::Meta, Blow::Kill),
    Fault::EvictionByCut,
    Fault::ServerCut,
    Fault::ClientKill,
    Fault::Server(Role::Object, Blow::Kill),
    Fault::Server(Role::Meta, Blow::SilentDeath),
    Fault::Eviction,
    Fault::Server(Role::Meta, Blow::BriefPause),
];

/// Which loads to play.
#[derive(clap::Args)]
pub struct Choice {
    /// Several are played at once. Play running-programs alone: each start of a program flushes
    /// the files that other loads keep unflushed.
    #[arg(required = true, value_name = "LOAD", value_parser = load_by_name())]
    loads: Vec<Topic>,
}

fn load_by_name() -> impl TypedValueParser<Value = Topic> {
    let find = |name: String| Topic::loads().find(|it| it.name() == name).expect("it was offered");
    PossibleValuesParser::new(Topic::loads().map(Topic::name)).map(find)
}

/// Plays the scenario in `dir`.
pub fn loads(dir: &Path, choice: &Choice, series: &Series) -> Result<Verdict, Error> {
    let rig = Rig::plan(dir, SHAPE, |shoal, _| Ok(shoal.into()))?;
    rig.cluster.of_role(Role::Object).try_for_each(|node| Disk(node.place.path()).insert())?;
    rig.cluster.up()?;
    let cast = series.cast(Repertoire::only(&choice.loads), 0, Preload::Instead);
    let company = Company::start(&rig, cast)?;
    in_turn::deal(&rig, &company, &FAULTS, series)?;
    rig.judge(company)?;
    let loads = choice.loads.iter().filter_map(|topic| topic.load());
    loads.flat_map(|load| load.judged).for_each(|what| rig.require_some(what));
    rig.finish()
}
