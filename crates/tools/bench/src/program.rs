//! The system calls by which each kind of program makes a file, as `strace` shows them.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::time::Instant;

use nix::errno::Errno;
use serde::{Deserialize, Serialize};

use crate::door::{Calls, Opening};
use crate::op::Seen;

/// What a netCDF-4 file of one variable holds before its data, and the parts of that which HDF5
/// writes again when it closes the file.
const HDF5_HEADER_BYTES: u64 = 6144;
const HDF5_ROOT_GROUP_BYTES: u64 = 843;
const HDF5_SUPERBLOCK_BYTES: u64 = 48;

/// A kind of program. All kinds leave the same bytes in a file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Program {
    /// Opens with `O_EXCL`, and so fails if the name is taken. The other kinds overwrite that file.
    #[default]
    Exclusive,
    /// gfortran's `OPEN` with the default status, one unformatted `WRITE`, and `CLOSE`.
    Fortran,
    /// `fopen` with `"w"`, `fwrite` and `fclose`.
    Stdio,
    /// `nc_create` with `NC_NETCDF4 | NC_CLOBBER`, one variable, and `nc_close`.
    Netcdf4,
}

impl Program {
    pub const ALL: [Self; 4] = [Self::Exclusive, Self::Fortran, Self::Stdio, Self::Netcdf4];

    /// Makes a file that holds the first `size` bytes of the pattern of `seed`.
    pub(crate) async fn create(
        self,
        calls: &impl Calls,
        path: &str,
        (size, seed): (u64, u64),
        seen: &mut Seen,
    ) -> Result<(), Errno> {
        if self == Self::Netcdf4 {
            // HDF5 looks whether this is a file that it has open already, and goes on after any error.
            let identify = async |file: &_| calls.fstat(file).await.map(drop);
            let _trial = calls.with_file(path, Opening::Update, identify).await;
        }
        let fill = async |file: &_| {
            seen.opened = Some(Instant::now());
            let (ino, old_size) = match self {
                Self::Exclusive => (calls.inode_number(file).await?, 0),
                _ => calls.fstat(file).await.map(|status| (status.ino, status.size))?,
            };
            seen.ino = Some(ino);
            if self == Self::Netcdf4 {
                calls.try_lock(file).await?;
                calls.stat(path).await?;
            }
            calls.await_turn(size).await;
            for offsets in self.writes(size) {
                calls.write_pattern(file, seed, offsets).await?;
            }
            if self == Self::Fortran && old_size > 0 {
                calls.ftruncate(file, size).await?;
            }
            Ok(())
        };
        calls.with_file(path, self.opening(), fill).await
    }

    fn opening(self) -> Opening {
        match self {
            Self::Exclusive => Opening::Create,
            Self::Fortran => Opening::CreateOrUpdate,
            Self::Stdio => Opening::Truncate,
            Self::Netcdf4 => Opening::TruncateAndUpdate,
        }
    }

    /// The offsets of each write, in order. In a small file HDF5's header shrinks to half of it.
    fn writes(self, size: u64) -> impl Iterator<Item = Range<u64>> {
        let header = if self == Self::Netcdf4 { HDF5_HEADER_BYTES.min(size / 2) } else { 0 };
        let heap = header / 3;
        let [superblock, root_group] =
            [HDF5_SUPERBLOCK_BYTES, HDF5_ROOT_GROUP_BYTES].map(|end| end.min(heap));
        let all =
            [0..superblock, heap..header, 0..heap, header..size, 0..root_group, 0..superblock];
        all.into_iter().filter(|offsets| !offsets.is_empty())
    }
}

impl fmt::Display for Program {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl FromStr for Program {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let named = Self::ALL.into_iter().find(|program| program.to_string() == text);
        named.ok_or("expected `exclusive`, `fortran`, `stdio` or `netcdf4`")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_program_writes_every_byte_of_its_file_and_no_other() {
        for program in Program::ALL {
            for size in [0, 1, 7, 100, 4096, 20_001] {
                let written = BTreeSet::from_iter(program.writes(size).flatten());
                assert!(written.into_iter().eq(0..size), "{program} of {size} bytes");
            }
        }
    }
}
