//! Calls to the object servers, for clients, repair and `fsck` alike.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_proto::data::{Fragment, Member, Object};
use shoal_proto::map::ClusterMap;
use shoal_proto::object::{Answer, Cursor, Depth, Part, Refusal, Reply, Request};
use shoal_proto::timeouts::{DOWN_AFTER, READ_TIMEOUT, RETRY_PERIOD};
use shoal_proto::{Capability, NodeId};
use shoal_rpc::{CallError, Endpoint, Lane, Remote, Target};
use tokio::time::{Instant, timeout};

/// Why a call to an object server has no answer.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The request may have been served.
    #[error(transparent)]
    Unanswered(#[from] CallError),
    /// Its connection lives, so its disk has probably hung. The request may yet be served.
    #[error("the server has stopped serving requests")]
    Stalled,
    #[error("the server is not in the map, or answered another question")]
    Confused,
}

/// What [`Server::read`] gets.
pub enum Read {
    Blocks(Fragment),
    /// A crowd reads the fragment, and this server lends it out.
    Referral(NodeId),
}

/// A connection to each object server, made when it is first needed. Every call is one attempt.
///
/// Invariant: every call ends. It waits in a server's queue only while that server answers others,
/// and not for long once the map calls it down.
pub struct Servers {
    endpoint: Endpoint,
    latest_map: Box<dyn Fn() -> Option<Arc<ClusterMap>> + Send + Sync>,
    peers: Mutex<BTreeMap<NodeId, Arc<Peer>>>,
}

struct Peer {
    remote: Remote<Request, Reply>,
    answered_at: Mutex<Instant>,
}

impl Servers {
    /// Calls go by their own maps alone.
    pub fn new(endpoint: &Endpoint) -> Self {
        Self::following(endpoint, || None)
    }

    /// Calls that wait also look at the latest map.
    pub fn following(
        endpoint: &Endpoint,
        latest_map: impl Fn() -> Option<Arc<ClusterMap>> + Send + Sync + 'static,
    ) -> Self {
        Self {
            endpoint: endpoint.clone(),
            latest_map: Box::new(latest_map),
            peers: Mutex::default(),
        }
    }

    pub fn at<'a>(&'a self, map: &'a ClusterMap, id: NodeId) -> Server<'a> {
        Server { servers: self, map, id }
    }

    /// A pack's manifest, from whoever has a fragment of it. Empty if all that is left of the pack
    /// is damaged fragments, and too few to read it by.
    pub async fn members(&self, map: &ClusterMap, pack: Object) -> Result<Vec<Member>, Failure> {
        let (mut damaged, mut doubt) = (0, None);
        for part in Part::all(pack) {
            for holder in map.groups.holders(part) {
                let get = self.at(map, holder).get(None, part, crate::manifest_blocks(&pack));
                match if map.is_up(holder) { get.await } else { Err(Refusal::Unsure.into()) } {
                    Ok(blocks) => return Ok(crate::members(&pack, &blocks)),
                    Err(Failure::Refused(Refusal::Missing)) => {}
                    Err(Failure::Refused(Refusal::Corrupt)) => damaged += 1,
                    Err(failure) => doubt = Some(failure),
                }
            }
        }
        let may_be_read = damaged >= pack.placement.needed;
        doubt.or(may_be_read.then(|| Refusal::Corrupt.into())).map_or(Ok(Vec::new()), Err)
    }
}

/// One server, at the address that a map gives it.
#[derive(Clone, Copy)]
pub struct Server<'a> {
    servers: &'a Servers,
    map: &'a ClusterMap,
    id: NodeId,
}

impl Server<'_> {
    /// Under the epoch of the map.
    pub async fn put(
        self,
        capability: Option<Capability>,
        part: Part,
        Fragment { bytes, sums }: Fragment,
    ) -> Result<(), Failure> {
        let put = Request::Put { capability, epoch: self.map.epoch, part, sums };
        self.call(&put, bytes).await.map(drop)
    }

    /// As [`Self::put`], for a job. Says whether the server is [crowded](Answer::Crowded).
    pub async fn write(
        self,
        capability: Option<Capability>,
        part: Part,
        fragment: Fragment,
    ) -> Result<bool, Failure> {
        let write = Request::Write { capability, epoch: self.map.epoch, part, sums: fragment.sums };
        Ok(self.call(&write, fragment.bytes).await?.0 == Answer::Crowded)
    }

    /// What this returns has been checked against its writer's checksums.
    pub async fn get(
        self,
        capability: Option<Capability>,
        part: Part,
        blocks: Range<u32>,
    ) -> Result<Fragment, Failure> {
        let get = Request::Get { capability, part, blocks: blocks.clone() };
        checked(part, &blocks, self.call(&get, Bytes::new()).await?)
    }

    /// As [`Self::get`], for a job. The reader may be referred.
    pub async fn read(
        self,
        capability: Option<Capability>,
        part: Part,
        blocks: Range<u32>,
    ) -> Result<Read, Failure> {
        let read = Request::Read { capability, part, blocks: blocks.clone() };
        match self.call(&read, Bytes::new()).await? {
            (Answer::Referral { lender }, _) => Ok(Read::Referral(lender)),
            answer => checked(part, &blocks, answer).map(Read::Blocks),
        }
    }

    /// As [`Self::get`], from the lender of a [`Read::Referral`].
    pub async fn borrow(
        self,
        capability: Option<Capability>,
        part: Part,
        blocks: Range<u32>,
    ) -> Result<Fragment, Failure> {
        let borrow = Request::Borrow { capability, part, blocks: blocks.clone() };
        checked(part, &blocks, self.call(&borrow, Bytes::new()).await?)
    }

    /// Has the server make a whole fragment from those whose indexes are the bit mask `inputs`.
    pub async fn decode(self, part: Part, inputs: u16) -> Result<Fragment, Failure> {
        let answer = self.call(&Request::Decode { part, inputs }, Bytes::new()).await?;
        checked(part, &(0..part.object.blocks()), answer)
    }

    /// Makes a request whose answer is `Done`.
    pub async fn tell(self, request: &Request) -> Result<(), Failure> {
        self.call(request, Bytes::new()).await.map(drop)
    }

    /// Makes a request whose answer is `Parts`, and returns them and where to go on from.
    pub async fn list(self, request: &Request) -> Result<(Vec<Part>, Option<Cursor>), Failure> {
        match self.call(request, Bytes::new()).await? {
            (Answer::Parts { parts, next }, _) if parts.iter().all(Part::is_well_formed) => {
                Ok((parts, next))
            }
            _ => Err(Failure::Confused),
        }
    }

    /// Returns those of `parts` that the server lacks, and has now been told to rebuild.
    pub async fn mend_lacking(self, parts: &[Part]) -> Result<Vec<Part>, Failure> {
        let inspect = Request::Inspect { parts: parts.to_vec(), depth: Depth::Index };
        let held: BTreeSet<_> =
            self.list(&inspect).await?.0.into_iter().map(Cursor::from).collect();
        let lacking: Vec<_> =
            parts.iter().copied().filter(|&part| !held.contains(&part.into())).collect();
        if !lacking.is_empty() {
            self.tell(&Request::Mend { capability: None, parts: lacking.clone() }).await?;
        }
        Ok(lacking)
    }

    /// The servers to which this one has handed fragments over, and their names.
    pub async fn heirs(self) -> Result<Vec<(NodeId, String)>, Failure> {
        match self.call(&Request::Heirs, Bytes::new()).await? {
            (Answer::Heirs(heirs), _) => Ok(heirs),
            _ => Err(Failure::Confused),
        }
    }

    async fn call(self, request: &Request, payload: Bytes) -> Result<(Answer, Bytes), Failure> {
        let (peer, asked) = (self.peer()?, Instant::now());
        let mut call = pin!(peer.remote.call(request, payload));
        loop {
            if let Ok(outcome) = timeout(DOWN_AFTER, &mut call).await {
                let (reply, payload) = outcome?;
                let answer = reply?;
                *peer.answered_at.lock() = Instant::now();
                return Ok((answer, payload));
            }
            // One that is down is given a while too: it may be back, with no managers to say so.
            let latest = (self.servers.latest_map)().filter(|it| it.epoch > self.map.epoch);
            let is_up = latest.as_deref().unwrap_or(self.map).is_up(self.id);
            let patience = if is_up { READ_TIMEOUT } else { RETRY_PERIOD };
            if asked.max(*peer.answered_at.lock()).elapsed() >= patience {
                return Err(Failure::Stalled);
            }
        }
    }

    fn peer(self) -> Result<Arc<Peer>, Failure> {
        let address = &self.map.nodes.get(&self.id).ok_or(Failure::Confused)?.address;
        let mut peers = self.servers.peers.lock();
        let known = peers.get(&self.id).filter(|peer| peer.remote.target().address == *address);
        Ok(known.cloned().unwrap_or_else(|| {
            let target = Target::node(self.id, address);
            let remote = Remote::new(&self.servers.endpoint, target, Lane::Object);
            let peer = Arc::new(Peer { remote, answered_at: Mutex::new(Instant::now()) });
            peers.insert(self.id, peer.clone());
            peer
        }))
    }
}

fn checked(part: Part, blocks: &Range<u32>, answer: (Answer, Bytes)) -> Result<Fragment, Failure> {
    let (Answer::Blocks { sums }, bytes) = answer else { return Err(Failure::Confused) };
    let fragment = Fragment { bytes, sums };
    crate::verify(&part.object, part.index, blocks, &fragment).or(Err(Refusal::Corrupt))?;
    Ok(fragment)
}
