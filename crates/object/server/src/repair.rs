//! Makes missing and damaged fragments again. Each owner fetches its own, so no work is done
//! twice, and a lost server is rebuilt by as many others as have inherited a position from it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use shoal_erasure::Failure;
use shoal_proto::NodeId;
use shoal_proto::data::{Fragment, Object};
use shoal_proto::map::ClusterMap;
use shoal_proto::object::{Cursor, Depth, Part, Refusal, Request};
use tokio::time::{sleep, timeout};

use crate::collect::TIMEOUT;
use crate::duties::Outcome;
use crate::pace::Chore;
use crate::server::Server;

const PAUSE: Duration = Duration::from_millis(100);
const STUCK_PAUSE: Duration = Duration::from_secs(2);
/// Long, since a busy source serves repair last. It is for a source whose disk has hung.
const FETCH_LIMIT: Duration = Duration::from_secs(120);
const BATCH_PARTS: usize = 512;
const REBUILDS_AT_ONCE: usize = 8;

pub async fn run(server: &Server) {
    let wanted = async {
        let mut after = None;
        loop {
            let batch: Vec<_> = server.duties.lock().wanted(after).take(BATCH_PARTS).collect();
            after = batch.last().map(|&part| part.into());
            if batch.is_empty() {
                sleep(PAUSE).await;
            }
            see_to(server, batch).await;
        }
    };
    let stuck = async {
        loop {
            sleep(STUCK_PAUSE).await;
            let stuck = server.duties.lock().stuck();
            for batch in stuck.chunks(BATCH_PARTS) {
                see_to(server, batch.to_vec()).await;
            }
        }
    };
    tokio::join!(biased; wanted, stuck);
}

/// Rebuilds this server's own fragments, and tells the owners of the rest.
async fn see_to(server: &Server, parts: Vec<Part>) {
    let Some(map) = server.map() else { return };
    let note = |part, outcome| server.duties.lock().note_outcome(part, outcome);
    let mut by_owner = BTreeMap::<NodeId, Vec<Part>>::new();
    for part in parts {
        match map.groups.owner(part).filter(|&owner| map.is_up(owner)) {
            Some(owner) => by_owner.entry(owner).or_default().push(part),
            // The owner's survey will find it, when it returns or is replaced.
            None => note(part, Outcome::Done),
        }
    }
    let own = by_owner.remove(&server.me).unwrap_or_default();
    let rebuilds = async {
        let sources = Sources::of(server, &map, &own).await;
        let rebuild = async |part| {
            note(part, sources.rebuild(part).await.err().unwrap_or(Outcome::Done));
        };
        stream::iter(own).for_each_concurrent(REBUILDS_AT_ONCE, rebuild).await;
    };
    let reports = by_owner.into_iter().map(async |(owner, parts)| {
        let mend = Request::Mend { capability: None, parts: parts.clone() };
        if server.peers.at(&map, owner).tell(&mend).await.is_ok() {
            parts.into_iter().for_each(|part| note(part, Outcome::Done));
        }
    });
    tokio::join!(biased; join_all(reports), rebuilds);
}

struct Sources<'a> {
    server: &'a Server,
    map: &'a ClusterMap,
    /// The fragments that some server has said it has.
    extant: BTreeSet<Cursor>,
    /// The servers that are up, and have not said what they have.
    silent: BTreeSet<NodeId>,
}

impl<'a> Sources<'a> {
    /// Asks each server once what it has of all these objects. After an outage most are what writers
    /// had got halfway with, or have been deleted since, and such an object must cost no fetch.
    async fn of(server: &'a Server, map: &'a ClusterMap, wanted: &[Part]) -> Self {
        let mut by_holder = BTreeMap::<NodeId, Vec<Part>>::new();
        for part in wanted.iter().flat_map(|wanted| Part::all(wanted.object)) {
            let others = map.groups.holders(part).filter(|&it| it != server.me && map.is_up(it));
            // This server may be the former owner of another position.
            others.chain([server.me]).for_each(|it| by_holder.entry(it).or_default().push(part));
        }
        let lists = by_holder.into_iter().map(async |(holder, parts)| {
            let inspect = Request::Inspect { parts, depth: Depth::Index };
            (holder, timeout(TIMEOUT, server.peers.at(map, holder).list(&inspect)).await)
        });
        let (mut extant, mut silent) = (BTreeSet::new(), BTreeSet::new());
        for (holder, list) in join_all(lists).await {
            match list {
                Ok(Ok((held, _))) => extant.extend(held.into_iter().map(Cursor::from)),
                _ => _ = silent.insert(holder),
            }
        }
        Self { server, map, extant, silent }
    }

    async fn rebuild(&self, part: Part) -> Result<(), Outcome> {
        let server = self.server;
        match server.read_for(Chore::Repair, part).await {
            Ok(_) => return Ok(()),
            // Without a manifest no shard can be asked. If a file does refer to it, an audit tells.
            Err(Refusal::Missing) if part.object.is_pack() && self.is_gone(part.object) => {
                return Ok(());
            }
            Err(_) => {}
        }
        let fragment = match self.fetch(part).await {
            Ok(copy) => copy,
            Err(outcome) => self.decode(part, outcome).await?,
        };
        server.pace.turn(Chore::Repair, fragment.bytes.len() as u64).await;
        server.keep(part, fragment).await.or(Err(Outcome::Interrupted))
    }

    fn is_extant(&self, part: Part) -> bool {
        self.extant.contains(&part.into())
    }

    fn is_gone(&self, object: Object) -> bool {
        let has_answered = |holder| self.map.is_up(holder) && !self.silent.contains(&holder);
        Part::all(object).all(|part| !self.is_extant(part))
            && self.holders(object).all(has_answered)
    }

    fn holders(&self, object: Object) -> impl Iterator<Item = NodeId> {
        Part::all(object).flat_map(|part| self.map.groups.holders(part))
    }

    /// Makes a fragment from the object's others. Fails with `failure` unless a source does worse.
    async fn decode(&self, part: Part, mut failure: Outcome) -> Result<Fragment, Outcome> {
        let (object, needed) = (part.object, usize::from(part.object.placement.needed));
        let mut untried: Vec<_> =
            Part::all(object).filter(|&it| it != part && self.is_extant(it)).collect();
        // Each object leans on different servers.
        let turn = object.id.serial.wrapping_add(object.id.file.0) as usize % untried.len().max(1);
        untried.rotate_left(turn);
        if self.holders(object).any(|holder| self.silent.contains(&holder)) {
            failure = Outcome::Interrupted;
        }
        let mut others = BTreeMap::new();
        while others.len() < needed {
            let keep = untried.len().checked_sub(needed - others.len()).ok_or(failure)?;
            let wave = untried.split_off(keep);
            let fetched = join_all(wave.iter().map(|&other| self.fetch(other))).await;
            for (other, fetched) in wave.into_iter().zip(fetched) {
                match fetched {
                    Ok(fragment) => _ = others.insert(other.index, fragment.bytes),
                    Err(Outcome::Interrupted) => failure = Outcome::Interrupted,
                    Err(_) => {}
                }
            }
        }
        Ok(shoal_erasure::rebuild(&object, part.index, &(0..object.blocks()), &others))
    }

    async fn fetch(&self, part: Part) -> Result<Fragment, Outcome> {
        if !self.is_extant(part) {
            return Err(Outcome::Stuck);
        }
        if let Ok(own) = self.server.read_for(Chore::Repair, part).await {
            return Ok(own);
        }
        let mut failure = Outcome::Stuck;
        for holder in self.map.groups.holders(part) {
            if holder == self.server.me || !self.map.is_up(holder) {
                continue;
            }
            let get =
                self.server.peers.at(self.map, holder).get(None, part, 0..part.object.blocks());
            match timeout(FETCH_LIMIT, get).await {
                Ok(Ok(fragment)) => return Ok(fragment),
                Ok(Err(Failure::Refused(
                    Refusal::Missing | Refusal::Unsure | Refusal::Corrupt,
                ))) => {}
                _ => failure = Outcome::Interrupted,
            }
        }
        Err(failure)
    }
}
