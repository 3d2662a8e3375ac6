//! An alias's number. A file handle holds no more than that number, so where it can it names the file too.

use shoal_bypass::message::ALIAS;
use shoal_proto::FileId;

use crate::types::Ino;

/// Enough for a shard's first billion ids.
const FILE_BITS: u32 = 50;
/// Set if the low bits are the file's id. The bits between tell its aliases apart.
const NAMES_FILE: u64 = 1 << 62;

/// `None` if the file's id is too long.
pub fn naming(file: FileId, serial: u64) -> Option<Ino> {
    let serial = (serial << FILE_BITS) % NAMES_FILE;
    (file.0 >> FILE_BITS == 0).then_some(Ino(ALIAS | NAMES_FILE | serial | file.0))
}

/// An alias that means nothing to another daemon. It is `random`, or there it could be another file's.
pub fn private(random: u64) -> Ino {
    Ino(ALIAS | (random % NAMES_FILE))
}

/// The file that any daemon means by this number.
pub fn file_named_by(ino: Ino) -> Option<FileId> {
    ino.own_file().or((ino.0 & NAMES_FILE != 0).then_some(FileId(ino.0 % (1 << FILE_BITS))))
}
