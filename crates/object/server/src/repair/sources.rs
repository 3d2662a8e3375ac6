//! Gets one fragment from the servers that have it, or that have enough others of its object.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures_util::future::join_all;
use metrics::counter;
use parking_lot::Mutex;
use shoal_erasure::Failure;
use shoal_proto::data::{Fragment, Object};
use shoal_proto::map::ClusterMap;
use shoal_proto::object::{Cursor, Depth, Part, Refusal, Request};
use shoal_proto::{NodeId, mark};
use tokio::time::timeout;

use crate::collect::TIMEOUT;
use crate::duties::Outcome;
use crate::pace::Chore;
use crate::server::Server;

/// Long, since a busy source serves repair last. It is for a source whose disk has hung.
const FETCH_LIMIT: Duration = Duration::from_secs(120);

/// Answers [`Request::Decode`].
pub async fn decode_for_owner(
    server: &Server,
    part: Part,
    inputs: u16,
) -> Result<Fragment, Refusal> {
    let map = &*server.map().ok_or(Refusal::Unsure)?;
    let extant =
        Part::all(part.object).filter(|it| inputs >> it.index & 1 == 1).map(Cursor::from).collect();
    let sources =
        Sources { server, map, extant, silent: BTreeSet::new(), delegated: Mutex::default() };
    sources.decode_here(part, Outcome::Stuck).await.or(Err(Refusal::Unsure))
}

pub struct Sources<'a> {
    pub(super) server: &'a Server,
    map: &'a ClusterMap,
    /// The fragments that some server has said it has.
    extant: BTreeSet<Cursor>,
    /// The servers that are up, and have not said what they have.
    silent: BTreeSet<NodeId>,
    /// How many fragments each server has been asked to decode, and has not delivered.
    delegated: Mutex<BTreeMap<NodeId, usize>>,
}

impl<'a> Sources<'a> {
    /// Asks each server once what it has of all these objects. After an outage most are what writers
    /// had got halfway with, or have been deleted since, and such an object must cost no fetch.
    pub async fn of(server: &'a Server, map: &'a ClusterMap, wanted: &[Part]) -> Self {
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
        Self { server, map, extant, silent, delegated: Mutex::default() }
    }

    pub async fn rebuild(&self, part: Part) -> Result<(), Outcome> {
        let server = self.server;
        let is_damaged = match server.read_for(Chore::Repair, part).await {
            Ok(_) => return Ok(()),
            // Without a manifest no shard can be asked. If a file does refer to it, an audit tells.
            Err(Refusal::Missing) if part.object.is_pack() && self.is_gone(part.object) => {
                return Ok(());
            }
            Err(refusal) => matches!(refusal, Refusal::Corrupt | Refusal::Unsure),
        };
        let whole = match self.fetch(part).await {
            Ok(copy) => Ok(copy),
            Err(outcome) => self.decode(part, outcome).await,
        };
        // A fragment that is missing waits until the holders of the damaged ones have done this.
        let fragment = match whole {
            Err(_) if is_damaged => self.salvage(part).await?,
            whole => whole?,
        };
        server.pace.turn(Chore::Repair, fragment.bytes.len() as u64).await;
        server.keep(part, fragment).await.or(Err(Outcome::Interrupted))
    }

    /// Whether enough other fragments are whole to make this one.
    pub fn suffice_for(&self, part: Part) -> bool {
        self.inputs(part).len() >= part.object.placement.needed.into()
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
    async fn decode(&self, part: Part, failure: Outcome) -> Result<Fragment, Outcome> {
        match self.delegate(part).await {
            Some(fragment) => Ok(fragment),
            None => self.decode_here(part, failure).await,
        }
    }

    /// The fragments from which `part` could be decoded. Each object leans on different servers.
    fn inputs(&self, part: Part) -> Vec<Part> {
        let mut inputs =
            Vec::from_iter(Part::all(part.object).filter(|&it| it != part && self.is_extant(it)));
        let turn = part.object.id.serial.wrapping_add(part.object.id.file.0) as usize
            % inputs.len().max(1);
        inputs.rotate_left(turn);
        inputs
    }

    /// Has the least busy owner of an input decode the fragment. That server reads one input from its own
    /// disk, so no more bytes cross the network, and only one fragment's reach this server.
    async fn delegate(&self, part: Part) -> Option<Fragment> {
        let Self { server, map, .. } = *self;
        let (inputs, needed) = (self.inputs(part), part.object.placement.needed);
        if needed == 1 || inputs.len() < needed.into() {
            return None;
        }
        let decoder = {
            let mut delegated = self.delegated.lock();
            let owners = inputs.iter().filter_map(|&input| map.groups.owner(input));
            let able =
                owners.filter(|&it| it != server.me && map.is_up(it) && !self.silent.contains(&it));
            let decoder = able.min_by_key(|it| delegated.get(it).copied().unwrap_or(0))?;
            *delegated.entry(decoder).or_default() += 1;
            decoder
        };
        let inputs = inputs.iter().map(|input| 1 << input.index).sum();
        let call = within_limit(server.peers.at(map, decoder).decode(part, inputs));
        let fragment = server
            .pace
            .link
            .fetch_decoded(part.object.fragment_bytes(), needed, call)
            .await
            .ok()?;
        mark!("another server decoded a fragment for its owner");
        *self.delegated.lock().entry(decoder).or_default() -= 1;
        Some(fragment)
    }

    async fn decode_here(&self, part: Part, mut failure: Outcome) -> Result<Fragment, Outcome> {
        let (object, needed) = (part.object, usize::from(part.object.placement.needed));
        let mut untried = self.inputs(part);
        if self.holders(object).any(|holder| self.silent.contains(&holder)) {
            failure = Outcome::Interrupted;
        }
        let _memory = self.server.decoding.acquire().await;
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
        counter!("shoal_decoded_bytes_total").increment(object.fragment_bytes().into());
        Ok(shoal_erasure::rebuild(&object, part.index, &(0..object.blocks()), &others))
    }

    async fn fetch(&self, part: Part) -> Result<Fragment, Outcome> {
        if !self.is_extant(part) {
            return Err(Outcome::Stuck);
        }
        self.fetch_blocks(part, 0..part.object.blocks()).await
    }

    pub(super) async fn fetch_blocks(
        &self,
        part: Part,
        blocks: Range<u32>,
    ) -> Result<Fragment, Outcome> {
        let bytes = part.object.block_bytes(&blocks).len() as u32;
        if self.server.store.holds(part).await == Ok(true) {
            self.server.pace.turn(Chore::Repair, bytes.into()).await;
            if let Ok(own) = self.server.read(part, blocks.clone()).await {
                return Ok(own);
            }
        }
        let mut failure = Outcome::Stuck;
        for holder in self.map.groups.holders(part) {
            if holder == self.server.me || !self.map.is_up(holder) {
                continue;
            }
            let get = self.server.peers.at(self.map, holder).get(None, part, blocks.clone());
            match self.server.pace.link.fetch(bytes, within_limit(get)).await {
                Ok(fragment) => return Ok(fragment),
                Err(Failure::Refused(Refusal::Missing | Refusal::Unsure | Refusal::Corrupt)) => {}
                _ => failure = Outcome::Interrupted,
            }
        }
        Err(failure)
    }
}

async fn within_limit(
    call: impl Future<Output = Result<Fragment, Failure>>,
) -> Result<Fragment, Failure> {
    timeout(FETCH_LIMIT, call).await.unwrap_or(Err(Failure::Stalled))
}
