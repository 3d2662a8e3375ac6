//! An open directory: a snapshot of its names, which the kernel reads by position.

use shoal_client::{Attributes, Charge, Client, Listing, ListingMemory};
use shoal_proto::{Access, Caller, Entry, Errno, FileId, Kind, Rights};

use crate::scans::Feed;
use crate::volume::Volume;

pub struct OpenDirectory {
    pub dir: FileId,
    opener: Caller,
    memory: ListingMemory,
    /// Absent until the first read, as many open a directory only to name files relative to it.
    listing: Option<Listing>,
    pub scan: Option<Feed>,
    _charge: Charge,
}

impl Volume {
    /// Each with its opener, but for those that are being read.
    pub fn open_directories(&self) -> impl Iterator<Item = (Caller, FileId)> {
        let all = self.directories.all().into_iter();
        all.filter_map(|(_, it)| it.try_lock().ok().map(|it| (it.opener.clone(), it.dir)))
    }
}

impl OpenDirectory {
    pub async fn open(volume: &Volume, opener: Caller, dir: FileId) -> Result<Self, Errno> {
        let user = volume.users.get(opener.uid);
        let (memory, _charge) = (user.listings.clone(), user.charge_handle()?);
        match volume.client().access(&opener, dir, Rights::READ).await {
            // Removed since its lookup. It will read as empty, as it was just before.
            Ok(()) | Err(Errno::Stale) => {
                Ok(Self { dir, opener, memory, listing: None, scan: None, _charge })
            }
            Err(errno) => Err(errno),
        }
    }

    /// Offers the names from `position` on, each with the position after it, until `add` says that it
    /// is full. Going to the start, as `rewinddir` does, takes a new snapshot.
    pub async fn read(
        &mut self,
        client: &Client,
        mut position: u64,
        mut add: impl FnMut(&[u8], Entry, u64) -> bool,
    ) -> Result<(), Errno> {
        let kept = self.listing.take().filter(|_| position > 0);
        let listing = self.listing.insert(match kept {
            Some(listing) => listing,
            None => self.list(client).await?,
        });
        let dots = [(&b"."[..], self.dir), (b"..", listing.parent())];
        let dots = dots.map(|(name, file)| (name, Entry { file, kind: Kind::Directory }));
        loop {
            let names = match position.checked_sub(dots.len() as u64) {
                Some(position) => listing.read(position).await?,
                None => dots[position as usize..].into(),
            };
            let mut is_full_with = |&(name, entry): &(&[u8], Entry)| {
                position += 1;
                add(name, entry, position)
            };
            if names.is_empty() || names.iter().any(&mut is_full_with) {
                return Ok(());
            }
        }
    }

    async fn list(&self, client: &Client) -> Result<Listing, Errno> {
        let Self { dir, opener, memory, .. } = self;
        // The attributes go into the client's cache, where they answer the `stat`s of `ls -l`.
        match client.list_within(memory, opener, *dir, Attributes::Cached).await {
            // The right to read was checked at the open, and a later `chmod` does not end it. Where root is
            // squashed, only a user can have made that, and is the owner for good.
            Err(Errno::Denied) if client.session().is_root_squashed() => {
                let Access { uid, gid, .. } = client.directory_access(opener, *dir).await?;
                let owner = Caller { uid, gid, ..opener.clone() };
                client.list_within(memory, &owner, *dir, Attributes::Barred).await
            }
            Err(Errno::Denied) => {
                client.list_within(memory, &Caller::root(), *dir, Attributes::Ignored).await
            }
            // The C library takes ENOENT for the end of a directory that was removed while open.
            Err(Errno::Stale) if client.parent(opener, *dir).await == Err(Errno::Stale) => {
                Err(Errno::NotFound)
            }
            listing => listing,
        }
    }
}
