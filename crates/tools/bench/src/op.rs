//! The operations that every load is made of, and what a client saw of one.

use std::time::Instant;

use nix::errno::Errno;
use serde::{Deserialize, Serialize};

use crate::door::{Calls, Opening, Status};
use crate::program::Program;

/// One line of a workload. Paths are from the file system's root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "lowercase")]
pub enum Op {
    Mkdir {
        path: String,
    },
    Rmdir {
        path: String,
    },
    Unlink {
        path: String,
    },
    /// Creates, writes and closes, as some [`Program`] does.
    Create {
        path: String,
        size: u64,
        seed: u64,
    },
    /// Opens an existing file, writes and closes.
    Write {
        path: String,
        offset: u64,
        size: u64,
        seed: u64,
    },
    /// Opens, reads to the end and closes.
    Read {
        path: String,
    },
    Stat {
        path: String,
    },
    List {
        path: String,
    },
    Rename {
        path: String,
        to: String,
    },
    Link {
        path: String,
        to: String,
    },
    Chmod {
        path: String,
        mode: u16,
    },
    Truncate {
        path: String,
        size: u64,
    },
}

/// What an operation brought back, as far as it got. The names are those of a history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    #[serde(skip)]
    pub error: Option<Errno>,
    /// When the open returned, if it succeeded.
    #[serde(skip)]
    pub opened: Option<Instant>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ino: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kind: Option<Kind>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub got_size: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub got_mode: Option<u16>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub nlink: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub crc32: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub names: Option<Vec<String>>,
}

/// The type of an inode, in a history's words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    File,
    Dir,
    Other,
}

impl Seen {
    /// `"ok"`, an errno's name, or `"unknown"` if the servers' answer never came.
    pub fn result(&self) -> String {
        match self.error {
            None => "ok".into(),
            Some(Errno::ETIMEDOUT | Errno::ENOTCONN | Errno::ECONNABORTED) => "unknown".into(),
            Some(errno) => format!("{errno:?}"),
        }
    }
}

impl Op {
    pub fn path(&self) -> &str {
        match self {
            Self::Mkdir { path }
            | Self::Rmdir { path }
            | Self::Unlink { path }
            | Self::Create { path, .. }
            | Self::Write { path, .. }
            | Self::Read { path }
            | Self::Stat { path }
            | Self::List { path }
            | Self::Rename { path, .. }
            | Self::Link { path, .. }
            | Self::Chmod { path, .. }
            | Self::Truncate { path, .. } => path,
        }
    }

    /// Makes this operation's calls, once each.
    pub async fn perform(&self, calls: &impl Calls) -> Seen {
        self.perform_as(Program::Exclusive, calls).await
    }

    /// The same, but a create makes the calls of `program`.
    pub async fn perform_as(&self, program: Program, calls: &impl Calls) -> Seen {
        let mut seen = Seen::default();
        seen.error = self.attempt(program, calls, &mut seen).await.err();
        seen
    }

    async fn attempt(
        &self,
        program: Program,
        calls: &impl Calls,
        seen: &mut Seen,
    ) -> Result<(), Errno> {
        let (path, opening, written) = match self {
            Self::Mkdir { path } => return calls.mkdir(path).await,
            Self::Rmdir { path } => return calls.rmdir(path).await,
            Self::Unlink { path } => return calls.unlink(path).await,
            Self::Rename { path, to } => return calls.rename(path, to).await,
            Self::Link { path, to } => return calls.link(path, to).await,
            Self::Chmod { path, mode } => return calls.chmod(path, *mode).await,
            Self::Truncate { path, size } => return calls.truncate(path, *size).await,
            Self::Stat { path } => return calls.stat(path).await.map(|status| seen.note(status)),
            Self::List { path } => return calls.list(path).await.map(|all| seen.names = Some(all)),
            Self::Create { path, size, seed } => {
                return program.create(calls, path, (*size, *seed), seen).await;
            }
            Self::Write { path, offset, size, seed } => {
                (path, Opening::Write, Some((*seed, *offset..offset.saturating_add(*size))))
            }
            Self::Read { path } => (path, Opening::Read, None),
        };
        let work = async |file: &_| {
            seen.opened = Some(Instant::now());
            seen.ino = Some(calls.inode_number(file).await?);
            let Some((seed, offsets)) = written else { return seen.digest(calls, file).await };
            calls.await_turn(offsets.end - offsets.start).await;
            calls.write_pattern(file, seed, offsets).await
        };
        calls.with_file(path, opening, work).await
    }
}

impl Seen {
    fn note(&mut self, status: Status) {
        self.ino = Some(status.ino);
        self.kind = Some(status.kind);
        self.got_size = Some(status.size);
        self.got_mode = Some(status.mode);
        self.nlink = Some(status.links);
    }

    async fn digest<C: Calls>(&mut self, calls: &C, file: &C::File) -> Result<(), Errno> {
        let (mut size, mut checksum) = (0, crc32fast::Hasher::new());
        let take = |chunk: &[u8]| {
            size += chunk.len() as u64;
            checksum.update(chunk);
        };
        calls.read_all(file, take).await?;
        self.got_size = Some(size);
        self.crc32 = Some(checksum.finalize());
        Ok(())
    }
}
