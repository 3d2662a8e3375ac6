//! Puts the small files that a session closes together into one coded object, a *pack*.
//!
//! No file waits for others. They wait for credit, and the first to get it takes along those that
//! have queued behind it. So packs form just when many sessions have data at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use aes::Aes128;
use bytes::Bytes;
use ctr::Ctr64BE;
use ctr::cipher::{KeyIvInit, StreamCipher, StreamCipherSeek};
use parking_lot::Mutex;
use shoal_proto::data::{MAX_PACK_BYTES, Member, Object, ObjectId, ShareKey};
use shoal_proto::{Capability, mark};
use shoal_session::Credit;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::dirty::Stored;
use crate::objects::Objects;
use crate::place::{LEAST_CODED_BYTES, Target};

/// More fills fragments by itself.
pub const MOST_SHARE_BYTES: usize = 1 << 20;

/// The shares that wait for credit.
pub struct Packer {
    objects: Arc<Objects>,
    pool: Handle,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    last: Ticket,
    shares: BTreeMap<Ticket, Share>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Ticket(u64);

struct Share {
    target: Target,
    capability: Capability,
    bytes: Bytes,
    called: Instant,
    /// Its writer holds credit for it until this is dropped.
    loan: oneshot::Sender<()>,
    stored: oneshot::Sender<Stored>,
}

/// Takes a share out of the queue when its writer stops waiting.
struct Place<'a>(&'a Packer, Ticket);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.queue.lock().shares.remove(&self.1);
    }
}

impl Queue {
    fn push(&mut self, share: Share) -> Ticket {
        self.last.0 += 1;
        self.shares.insert(self.last, share);
        self.last
    }

    /// Takes `first` and as many others of its pool as fit in a pack, or only `first` if they are too few.
    /// Takes nothing if `first` is in a pack already.
    fn take(&mut self, first: Ticket) -> Vec<Share> {
        let Some(first) = self.shares.remove(&first) else { return Vec::new() };
        let (mut bytes, mut files) = (first.bytes.len(), BTreeSet::from([first.capability.file]));
        let fellows = self.shares.iter().filter(|(_, share)| share.target == first.target);
        let mut others = Vec::new();
        for (&ticket, share) in fellows.take(usize::from(u8::MAX) - 1) {
            // A share's id is its file and the pack's serial, so a file can have only one.
            if bytes + share.bytes.len() > MAX_PACK_BYTES as usize
                || !files.insert(share.capability.file)
            {
                break;
            }
            bytes += share.bytes.len();
            others.push(ticket);
        }
        let others = others.iter().filter(|_| bytes >= LEAST_CODED_BYTES);
        [first].into_iter().chain(others.filter_map(|it| self.shares.remove(it))).collect()
    }
}

impl Packer {
    pub fn new(objects: Arc<Objects>, pool: Handle) -> Self {
        Self { objects, pool, queue: Mutex::default() }
    }

    /// Where the bytes lie in a pack: `None` if too little had queued with them, or if the pack could
    /// not be stored. Also returns any credit that they have been granted and not used.
    pub async fn offer(
        &self,
        target: Target,
        capability: Capability,
        bytes: Bytes,
        called: Instant,
    ) -> (Option<Stored>, Option<Credit>) {
        let len = bytes.len() as u64;
        let ((loan, mut loan_ends), (stored, outcome)) = (oneshot::channel(), oneshot::channel());
        let place = Place(
            self,
            self.queue.lock().push(Share { target, capability, bytes, called, loan, stored }),
        );
        tokio::select! {
            biased;
            _ = &mut loan_ends => {}
            credit = self.objects.await_credit(len) => {
                let shares = self.queue.lock().take(place.1);
                match shares.len() {
                    0 => {}
                    1 => return (None, credit),
                    _ => _ = self.pool.spawn(store(self.objects.clone(), shares)),
                }
                _ = loan_ends.await;
            }
        }
        (outcome.await.ok(), None)
    }

    /// Stores the bytes of different files as one pack, and says where each lies if that succeeds.
    pub async fn pack(
        &self,
        target: Target,
        files: Vec<(Capability, Bytes)>,
    ) -> Vec<Option<Stored>> {
        let share = |(capability, bytes)| {
            let (stored, outcome) = oneshot::channel();
            let (called, loan) = (Instant::now(), oneshot::channel().0);
            (Share { target, capability, bytes, called, loan, stored }, outcome)
        };
        let (shares, outcomes): (_, Vec<_>) = files.into_iter().map(share).unzip();
        store(self.objects.clone(), shares).await;
        outcomes.into_iter().map(|mut outcome| outcome.try_recv().ok()).collect()
    }
}

/// Tells each share where it lies, or else drops them all. Trouble does not break a pack up: its files
/// would be many times the requests, just when the servers can least afford them.
async fn store(objects: Arc<Objects>, shares: Vec<Share>) {
    let (mut members, mut loans, mut places, mut len) = (Vec::new(), Vec::new(), Vec::new(), 0);
    let Share { target, called, .. } = shares[0];
    for Share { capability, bytes, loan, stored, .. } in shares {
        let skip = len;
        len += bytes.len();
        members.push(Member { file: capability.file, len: bytes.len() as u32 });
        loans.push(loan);
        places.push((capability, bytes, skip, stored));
    }
    let encrypted = |serial| {
        let mut pack = Vec::with_capacity(len);
        for (capability, bytes, skip, _) in &places {
            pack.extend_from_slice(bytes);
            crypt(capability.share_key(serial), *skip as u32, &mut pack[*skip..]);
        }
        pack.into()
    };
    let Ok(pack) = objects.put_pack(target, &members, &encrypted, loans, called).await else {
        return;
    };
    mark!("files shared a pack");
    for (capability, _, skip, stored) in places {
        let object = Object { id: ObjectId { file: capability.file, ..pack.id }, ..pack };
        let key = Some(capability.share_key(pack.id.serial));
        _ = stored.send(Stored { object, skip: skip as u32, key });
    }
}

/// Encrypts or decrypts bytes that lie from `skip` on in a pack. A key serves one pack only, so it
/// needs no nonce.
pub fn crypt(key: ShareKey, skip: u32, bytes: &mut [u8]) {
    let mut cipher = Ctr64BE::<Aes128>::new(&key.0.into(), &Default::default());
    cipher.seek(skip);
    cipher.apply_keystream(bytes);
}
