//! Extended attributes, in the `user` and `trusted` namespaces.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use bytes::Bytes;
use shoal_proto::data::Layout;
use shoal_proto::meta::{SetAttr, XattrMode};
use shoal_proto::{Caller, Errno, FileId, Rights};

use crate::dispatch::Sized;
use crate::volume::Volume;

const USER: &[u8] = b"user.";
/// The kernel lets only root get and set these, but leaves their listing to us.
const TRUSTED: &[u8] = b"trusted.";
/// Shows and sets a [`Layout`], with the caller's own rights and no key. It is never listed, so
/// that programs which copy attributes leave it alone.
pub const LAYOUT_XATTR: &str = "shoal.layout";

/// Refuses ACLs, labels and capabilities, which nothing here would enforce. The kernel asks for
/// the last before every write, so this must need no server.
pub fn name(name: &OsStr) -> Result<Bytes, Errno> {
    let name = name.as_bytes();
    let is_kept =
        name.starts_with(USER) || name.starts_with(TRUSTED) || name == LAYOUT_XATTR.as_bytes();
    is_kept.then(|| Bytes::copy_from_slice(name)).ok_or(Errno::Unsupported)
}

impl Volume {
    pub async fn xattr(
        &self,
        caller: &Caller,
        file: FileId,
        name: &[u8],
        room: u32,
    ) -> Result<Sized, Errno> {
        if name.starts_with(USER) {
            self.client.access(caller, file, Rights::READ).await?;
        }
        if name == LAYOUT_XATTR.as_bytes() {
            return fit(self.client.stat(caller, file).await?.layout.to_string().into(), room);
        }
        let all = self.client.xattrs(caller, file).await?;
        fit(all.get(name).ok_or(Errno::NoAttribute)?.clone(), room)
    }

    /// `None` removes it.
    pub async fn set_xattr(
        &self,
        caller: &Caller,
        file: FileId,
        name: Bytes,
        value: Option<Bytes>,
        mode: XattrMode,
    ) -> Result<(), Errno> {
        if name != LAYOUT_XATTR {
            return self.client.set_xattr(caller, file, name, value, mode).await;
        }
        let layout = value.map_or(Some(Layout::default()), |text| Layout::parse(&text));
        let set = SetAttr { layout: Some(layout.ok_or(Errno::Invalid)?), ..SetAttr::default() };
        self.client.set_attr(caller, file, set).await.map(drop)
    }

    pub async fn xattr_names(
        &self,
        caller: &Caller,
        file: FileId,
        room: u32,
    ) -> Result<Sized, Errno> {
        let all = self.client.xattrs(caller, file).await?;
        let visible = all.keys().filter(|name| caller.is_root() || !name.starts_with(TRUSTED));
        fit(visible.flat_map(|name| name.iter().copied().chain([0])).collect(), room)
    }
}

fn fit(bytes: Bytes, room: u32) -> Result<Sized, Errno> {
    match bytes.len() as u32 {
        size if room == 0 => Ok(Sized::Size(size)),
        size if size <= room => Ok(Sized::Data(bytes)),
        _ => Err(Errno::Range),
    }
}
