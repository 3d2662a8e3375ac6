//! Access control lists, as the extended attributes in which the kernel passes them.

use bytes::{BufMut, Bytes};
use shoal_proto::{Acl, AclKind, Errno, Masked, Rights};

pub const XATTRS: [(AclKind, &str); 2] =
    [(AclKind::Access, "system.posix_acl_access"), (AclKind::Default, "system.posix_acl_default")];

/// After this header come the entries: a tag, rights and an id, in the order of their tags.
const HEADER: [u8; 4] = 2u32.to_le_bytes();
const OWNER: u16 = 0x01;
const USER: u16 = 0x02;
const OWN_GROUP: u16 = 0x04;
const GROUP: u16 = 0x08;
const MASK: u16 = 0x10;
const OTHERS: u16 = 0x20;
const NO_ID: u32 = u32::MAX;

pub fn kind(xattr: &[u8]) -> Option<AclKind> {
    XATTRS.into_iter().find(|(_, name)| name.as_bytes() == xattr).map(|(kind, _)| kind)
}

pub fn encode(Acl { mode, masked }: &Acl) -> Bytes {
    let [owner, group, others] = [6, 3, 0].map(|shift| Rights((mode >> shift) as u8 & 0o7));
    let mut entries = vec![(OWNER, owner, NO_ID)];
    if let Some(Masked { own_group, users, groups }) = masked {
        entries.extend(users.iter().map(|(id, rights)| (USER, *rights, *id)));
        entries.push((OWN_GROUP, *own_group, NO_ID));
        entries.extend(groups.iter().map(|(id, rights)| (GROUP, *rights, *id)));
    }
    entries.push((if masked.is_some() { MASK } else { OWN_GROUP }, group, NO_ID));
    entries.push((OTHERS, others, NO_ID));

    let mut bytes = Vec::from(HEADER);
    for (tag, rights, id) in entries {
        bytes.put_u16_le(tag);
        bytes.put_u16_le(rights.0.into());
        bytes.put_u32_le(id);
    }
    bytes.into()
}

/// `None` if it has no entries, which is one way to remove a list.
pub fn decode(bytes: &[u8]) -> Result<Option<Acl>, Errno> {
    let (entries, rest) = bytes.strip_prefix(&HEADER).ok_or(Errno::Invalid)?.as_chunks::<8>();
    let [mut owner, mut own_group, mut mask, mut others] = [None; 4];
    let [mut users, mut groups] = <[std::collections::BTreeMap<_, _>; 2]>::default();
    for &[tag_low, tag_high, rights, rights_high, ref id @ ..] in entries {
        let (rights, id) = (Rights(rights), u32::from_le_bytes(*id));
        let earlier = match u16::from_le_bytes([tag_low, tag_high]) {
            OWNER => owner.replace(rights),
            USER => users.insert(id, rights),
            OWN_GROUP => own_group.replace(rights),
            GROUP => groups.insert(id, rights),
            MASK => mask.replace(rights),
            OTHERS => others.replace(rights),
            _ => return Err(Errno::Invalid),
        };
        if earlier.is_some() || rights.0 > 0o7 || rights_high != 0 {
            return Err(Errno::Invalid);
        }
    }
    let needs_mask = !users.is_empty() || !groups.is_empty();
    match (owner, own_group, others) {
        _ if !rest.is_empty() || needs_mask && mask.is_none() => Err(Errno::Invalid),
        (Some(owner), Some(own_group), Some(others)) => {
            let classes = [owner, mask.unwrap_or(own_group), others];
            let mode = classes.iter().fold(0, |mode, rights| mode << 3 | u16::from(rights.0));
            Ok(Some(Acl { mode, masked: mask.map(|_| Masked { own_group, users, groups }) }))
        }
        _ => entries.is_empty().then_some(None).ok_or(Errno::Invalid),
    }
}
