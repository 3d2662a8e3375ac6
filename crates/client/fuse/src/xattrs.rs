//! Extended attributes, in the `user` and `trusted` namespaces.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use bytes::Bytes;
use fuser::INodeNo;
use rustix::thread::CapabilitySet;
use shoal_bypass::message::{SYNC_XATTR, XATTR as BYPASS_XATTR};
use shoal_client::DirStripe;
use shoal_proto::data::Layout;
use shoal_proto::meta::{SetAttr, XattrMode};
use shoal_proto::quota::Account;
use shoal_proto::{Attr, Caller, Errno, FileId, Rights, codec};

use crate::acl;
use crate::caller::{for_quotas, is_confined_root};
use crate::dispatch::Fitted;
use crate::inodes::Xattrs;
use crate::removed::{Walker, unless_gone};
use crate::volume::Volume;

const USER: &[u8] = b"user.";
/// The kernel lets only root get and set these, but leaves their listing to us.
const TRUSTED: &[u8] = b"trusted.";
/// How much we keep for a removed directory. It is what ext4 has room for.
const REMOVED_BYTES: usize = 4096;

// These let `shoal`'s commands work with the caller's own rights and no key. They are never listed,
// so that programs which copy attributes leave them alone.
/// Shows and sets a [`Layout`].
pub const LAYOUT_XATTR: &str = "shoal.layout";
/// Shows a directory's encoded `DirStripe`s. Setting it to a count splits the directory.
pub const STRIPES_XATTR: &str = "shoal.stripes";
/// Shows every server's encoded `Disk`.
pub const DISKS_XATTR: &str = "shoal.disks";
/// Shows the cluster's problems, as an encoded list of strings.
pub const PROBLEMS_XATTR: &str = "shoal.problems";
/// Shows and sets the project, in decimal.
pub const PROJECT_XATTR: &str = "shoal.project";
/// Takes an encoded `SetLimit`. In `system.` the kernel asks for no right to the path.
pub const LIMIT_XATTR: &str = "system.shoal.limit";
/// Begins the names that [`usage_xattr`] makes.
const USAGE_XATTR: &str = "system.shoal.usage.";

/// The name that shows the encoded `Usage` of up to `count` accounts, from `first` on.
pub fn usage_xattr(first: Account, count: u16) -> String {
    format!("{USAGE_XATTR}{}", hex::encode(codec::encode(&(first, count))))
}

/// Refuses labels and capabilities, which nothing here would enforce. The kernel asks for
/// the last before every write, so this must need no server.
pub fn name(name: &OsStr) -> Result<Bytes, Errno> {
    let name = name.as_bytes();
    let is_ours = matches!(
        str::from_utf8(name),
        Ok(LAYOUT_XATTR
            | STRIPES_XATTR
            | DISKS_XATTR
            | PROBLEMS_XATTR
            | PROJECT_XATTR
            | LIMIT_XATTR
            | SYNC_XATTR
            | BYPASS_XATTR)
    ) || name.starts_with(USAGE_XATTR.as_bytes())
        || acl::kind(name).is_some();
    let is_kept = name.starts_with(USER) || name.starts_with(TRUSTED) || is_ours;
    is_kept.then(|| Bytes::copy_from_slice(name)).ok_or(Errno::Unsupported)
}

impl Volume {
    pub async fn xattr(
        &self,
        walker: &Walker,
        inode: INodeNo,
        name: &[u8],
        room: u32,
    ) -> Result<Fitted, Errno> {
        let (caller, thread, file) = (&walker.caller, walker.thread, self.file(inode));
        if name.starts_with(USER) {
            unless_gone(self.client().access(caller, file, Rights::READ).await)?;
        }
        let value = match unless_gone(self.own_xattr(caller, thread, file, name).await)? {
            Some(Some(value)) => value,
            Some(None) => {
                self.all_xattrs(walker, inode).await?.1.remove(name).ok_or(Errno::NoAttribute)?
            }
            // No path leads to what has been removed, so show it as it was just before.
            None if self.had_a_name(walker, inode).await? => {
                let last = self.last_of(file).await?;
                last.and_then(|last| shown_of(&last, name)).ok_or(Errno::NoAttribute)?
            }
            None => return Err(Errno::NoAttribute),
        };
        fit(value, room)
    }

    /// `None` if `name` is not one of ours.
    async fn own_xattr(
        &self,
        caller: &Caller,
        thread: u32,
        file: FileId,
        name: &[u8],
    ) -> Result<Option<Bytes>, Errno> {
        Ok(Some(match str::from_utf8(name) {
            Ok(LAYOUT_XATTR) => self.client().stat(caller, file).await?.layout.to_string().into(),
            Ok(STRIPES_XATTR) => {
                codec::encode(&self.client().dir_stripes(caller, file).await?).into()
            }
            Ok(BYPASS_XATTR) => self.door.address()?,
            Ok(PROJECT_XATTR) => {
                self.client().committed(caller, file).await?.access.project.to_string().into()
            }
            Ok(name) if let Some(page) = name.strip_prefix(USAGE_XATTR) => {
                let caller = &for_quotas(caller, thread)?;
                let page = hex::decode(page).ok().and_then(|page| codec::decode(&page).ok());
                let (first, count) = page.ok_or(Errno::Invalid)?;
                codec::encode(&self.client().usage(caller, first, count).await?).into()
            }
            Ok(SYNC_XATTR) => self.sync_all().await.and(Ok(Bytes::new()))?,
            Ok(DISKS_XATTR) => codec::encode(&self.client().disks().await?).into(),
            Ok(PROBLEMS_XATTR) => codec::encode(&self.client().problems().await?).into(),
            _ => return Ok(None),
        }))
    }

    /// `None` removes it.
    pub async fn set_xattr(
        &self,
        caller: &Caller,
        thread: u32,
        file: FileId,
        name: Bytes,
        value: Option<Bytes>,
        mode: XattrMode,
    ) -> Result<(), Errno> {
        if let Some(kind) = acl::kind(&name) {
            let list = value.map(|bytes| acl::decode(&bytes)).transpose()?.flatten();
            let set = SetAttr { acl: Some((kind, list.clone())), ..SetAttr::default() };
            if unless_gone(self.client().set_attr(caller, file, set).await)?.is_none() {
                self.with_last(file, |last, _| last.access.set_acl(kind, list)).await?;
            }
            return Ok(());
        }
        // The kernel does not know what these take.
        match str::from_utf8(&name) {
            Ok(PROJECT_XATTR) if is_confined_root(caller, thread, CapabilitySet::SYS_ADMIN) => {
                return Err(Errno::NotPermitted);
            }
            Ok(LAYOUT_XATTR | STRIPES_XATTR)
                if is_confined_root(caller, thread, CapabilitySet::FOWNER)
                    && self.client().committed(caller, file).await?.access.uid != caller.uid =>
            {
                return Err(Errno::NotPermitted);
            }
            _ => {}
        }
        match str::from_utf8(&name) {
            Ok(LAYOUT_XATTR) => {
                let layout = value.map_or(Some(Layout::default()), |text| Layout::parse(&text));
                let set =
                    SetAttr { layout: Some(layout.ok_or(Errno::Invalid)?), ..SetAttr::default() };
                self.client().set_attr(caller, file, set).await.map(drop)
            }
            Ok(STRIPES_XATTR) => {
                let count = value.and_then(|text| str::from_utf8(&text).ok()?.parse().ok());
                self.client().split(caller, file, count.ok_or(Errno::Invalid)?).await
            }
            Ok(BYPASS_XATTR) => self.vouch(thread, caller, file, &value.unwrap_or_default()).await,
            Ok(PROJECT_XATTR) => {
                let id = value.and_then(|text| str::from_utf8(&text).ok()?.parse().ok());
                let set =
                    SetAttr { project: Some(id.ok_or(Errno::Invalid)?), ..SetAttr::default() };
                self.client().set_attr(caller, file, set).await.map(drop)
            }
            Ok(LIMIT_XATTR) => {
                let caller = &for_quotas(caller, thread)?;
                let set = value.and_then(|bytes| codec::decode(&bytes).ok());
                self.client().set_limit(caller, set.ok_or(Errno::Invalid)?).await
            }
            Ok(DISKS_XATTR | PROBLEMS_XATTR | SYNC_XATTR) => Err(Errno::Unsupported),
            _ => {
                let set = self.client().set_xattr(caller, file, name.clone(), value.clone(), mode);
                if unless_gone(set.await)?.is_some() {
                    return Ok(());
                }
                let set = |_: &mut _, all: &mut Xattrs| {
                    let held: usize = all.iter().map(|it| it.0.len() + it.1.len()).sum();
                    match (value, mode, all.contains_key(&name)) {
                        (_, XattrMode::Replace, false) => Err(Errno::NoAttribute),
                        (_, XattrMode::Create, true) => Err(Errno::Exists),
                        (None, ..) => Ok(_ = all.remove(&name)),
                        (Some(value), ..) if held + value.len() > REMOVED_BYTES => {
                            Err(Errno::NoSpace)
                        }
                        (Some(value), ..) => Ok(_ = all.insert(name, value)),
                    }
                };
                self.with_last(file, set).await?.unwrap_or(Ok(()))
            }
        }
    }

    pub async fn xattr_names(&self, walker: &Walker, inode: INodeNo) -> Result<Bytes, Errno> {
        let (caller, thread) = (&walker.caller, walker.thread);
        let (access, all) = self.all_xattrs(walker, inode).await?;
        let is_admin =
            || caller.is_root() && !is_confined_root(caller, thread, CapabilitySet::SYS_ADMIN);
        let visible = all.keys().filter(|name| !name.starts_with(TRUSTED) || is_admin());
        let lists = acl::XATTRS.into_iter().filter(|(kind, _)| access.acl(*kind).is_some());
        let names = visible.map(|name| &name[..]).chain(lists.map(|(_, name)| name.as_bytes()));
        Ok(names.flat_map(|name| name.iter().copied().chain([0])).collect())
    }
}

/// One of our attributes, of an inode that has just been removed.
fn shown_of(last: &Attr, name: &[u8]) -> Option<Bytes> {
    let empty = |shard| DirStripe { shard, server: None, entries: 0 };
    Some(match str::from_utf8(name).ok()? {
        LAYOUT_XATTR => last.layout.to_string().into(),
        PROJECT_XATTR => last.access.project.to_string().into(),
        STRIPES_XATTR => {
            codec::encode(&Vec::from_iter(last.stripes.shards(last.file).map(empty))).into()
        }
        _ => return None,
    })
}

pub fn fit(bytes: Bytes, room: u32) -> Result<Fitted, Errno> {
    match bytes.len() as u32 {
        size if room == 0 => Ok(Fitted::Size(size)),
        size if size <= room => Ok(Fitted::Data(bytes)),
        _ => Err(Errno::Range),
    }
}
