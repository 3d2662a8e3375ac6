//! What a scan of a tree asks of a shard, from level 4 on. `docs/design/scan.md` has the design.

use serde::{Deserialize, Serialize};

use crate::meta::Listed;
use crate::{FileId, Name, Stripes};

/// The next names of many directories. The shard answers for the first, and for as many more as fit
/// whole into one page.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScanNames {
    pub cursors: Vec<Cursor>,
    pub with_attrs: bool,
    /// For `fsck`. Root is not squashed, as it is not for [`Query::Scan`](crate::meta::Query::Scan).
    pub is_inspection: bool,
}

/// How far a scan has read a directory. No shard keeps anything, so any leader can go on from here.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    pub dir: FileId,
    /// Those that the scan asks. A stripe that knows others gives no names.
    pub stripes: Stripes,
    pub after: Option<Name>,
}

/// Some of one stripe's names, in order, as they were while the directory had these `stripes`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StripePage {
    pub stripes: Stripes,
    pub names: Vec<Listed>,
    pub is_last: bool,
}
