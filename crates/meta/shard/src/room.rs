//! Bounds the memory that sessions' messages take in one server, from when they are queued for a shard
//! until it is done with them.
//!
//! A relay's bound is not enough. It forgets a request when its session hangs up, or sends another
//! with the same number, and the shard does not.

use std::sync::{Arc, Mutex, MutexGuard};

use shoal_proto::lock::Releases;
use shoal_proto::meta::{Body, Change, Query, Refusal, Request, ToShard};
use shoal_proto::{HashMap, HashSet, RequestSeq, SessionId, codec, mark};

use crate::Input;

/// The most of each [`Use`], for one session and for all.
const SESSION_BYTES: usize = 64 << 20;
const ALL_BYTES: usize = 1 << 30;
/// A session may have so much even then, so that others' floods do not shut it out.
const RESERVE_BYTES: usize = 128 << 10;
/// About what an operation takes beside its request.
const OPERATION_BYTES: usize = 1 << 10;

/// Each has its own room, or requests could leave none for what they wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Use {
    Request,
    Commit,
    Release,
}

#[derive(Default)]
pub struct Room(Arc<Mutex<Taken>>);

#[derive(Default)]
struct Taken {
    all: [usize; 3],
    /// None is zero.
    sessions: HashMap<(SessionId, Use), usize>,
    lookups: HashSet<(SessionId, RequestSeq)>,
}

/// A part of the [`Room`], given back on drop.
pub struct Charge {
    room: Room,
    holder: (SessionId, Use),
    bytes: usize,
    lookup: Option<(SessionId, RequestSeq)>,
}

impl Room {
    /// Has `input` carry its charge, if it is a session's. `None` for the repeat of a lookup that is still here,
    /// whose answer is coming. Or a queue that is long enough for repeats would fill with them.
    pub fn admit(&self, input: Input) -> Result<Option<Input>, Refusal> {
        let mut lookup = None;
        let (holder @ (_, used), bytes) = match &input {
            Input::Client(session, ToShard::Request(request))
            | Input::Shared(session, request, _) => {
                let is_lookup = matches!(&request.body, Body::Query(query) if query.is_lookup());
                lookup = is_lookup.then_some((*session, request.seq));
                let used = if is_for_commit(&request.body) { Use::Commit } else { Use::Request };
                ((*session, used), OPERATION_BYTES + request_bytes(request))
            }
            Input::Client(session, ToShard::Release(releases)) => {
                ((*session, Use::Release), size_of::<Input>() + releases_bytes(releases))
            }
            _ => return Ok(Some(input)),
        };
        let mut taken = self.taken();
        let own = taken.sessions.get(&holder).unwrap_or(&0) + bytes;
        let all = taken.all[used as usize] + bytes;
        if own > if all <= ALL_BYTES { SESSION_BYTES } else { RESERVE_BYTES } {
            return Err(Refusal::Overloaded);
        }
        if lookup.is_some_and(|it| !taken.lookups.insert(it)) {
            mark!("a lookup was repeated before its answer");
            return Ok(None);
        }
        taken.sessions.insert(holder, own);
        taken.all[used as usize] = all;
        let charge = Charge { room: Self(self.0.clone()), holder, bytes, lookup };
        Ok(Some(Input::Charged(Box::new(input), charge)))
    }

    fn taken(&self) -> MutexGuard<'_, Taken> {
        self.0.lock().expect("nothing panics under it")
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let mut taken = self.room.taken();
        self.lookup.iter().for_each(|it| _ = taken.lookups.remove(it));
        taken.all[self.holder.1 as usize] -= self.bytes;
        let own = taken.sessions.get_mut(&self.holder).expect("every charge is counted");
        *own -= self.bytes;
        if *own == 0 {
            taken.sessions.remove(&self.holder);
        }
    }
}

impl std::fmt::Debug for Charge {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} bytes", self.bytes)
    }
}

/// Whether it is a commit, or what one needs. Any other request may be waiting for those.
pub(crate) fn is_for_commit(body: &Body) -> bool {
    matches!(body, Body::Change(_, Change::Commit { .. }) | Body::Query(Query::Segments { .. }))
}

/// A list takes many times its encoding, if its numbers are small.
fn request_bytes(request @ Request { caller, released, body, .. }: &Request) -> usize {
    let lists = match body {
        Body::Query(
            Query::Lookup { silent, .. }
            | Query::Inode { silent, .. }
            | Query::AwaitEvictions(silent),
        ) => held(silent),
        Body::Query(Query::Attrs(files) | Query::Renew { open: files }) => held(files),
        Body::Query(Query::Hold { open, closed }) => held(open) + held(closed),
        Body::Query(Query::Judge(objects)) | Body::Change(_, Change::Swept(objects)) => {
            held(objects)
        }
        Body::Change(_, Change::Undelegate { locks, .. }) => held(locks),
        Body::Change(_, Change::Commit { commit, .. }) => {
            held(&commit.holes) + held(&commit.extents)
        }
        _ => 0,
    };
    codec::encoded_len(request) + held(&caller.groups) + held(released) + lists
}

fn releases_bytes(releases: &Releases) -> usize {
    match releases {
        Releases::CacheLocks(locks) | Releases::Onward(_, locks) => held(locks),
        Releases::Files(files) | Releases::Delegations(files) => held(files),
        _ => 0,
    }
}

fn held<T>(list: &[T]) -> usize {
    size_of_val(list)
}
