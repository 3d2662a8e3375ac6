//! A backup's folder: a file for each Raft group, and a manifest that is written last.
//!
//! A group's file is a row of pages, each after its length in four bytes, little-endian. The manifest is
//! JSON with each file's BLAKE3 hash, and then a line with its own.
//!
//! An empty file marks the backup as unconfirmed, from before the manifest until all shards have taken it for
//! their last.

use std::cell::RefCell;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_config::ClusterId;
use shoal_proto::level::{Level, Levels};
use shoal_proto::{NodeId, Term, Timestamp, codec};
use shoal_raft::disk::Row;

use crate::{Error, at};

const MANIFEST: &str = "manifest";
const UNCONFIRMED: &str = "unconfirmed";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub cluster: ClusterId,
    pub formation: u64,
    pub level: Level,
    pub began: Timestamp,
    pub managers: Group,
    pub shards: Vec<Group>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Group {
    file: String,
    bytes: u64,
    blake3: String,
    /// No row tells of a later one.
    pub term: Term,
    pub members: Vec<NodeId>,
}

/// A finished backup, whose manifest is intact.
#[derive(Clone, Debug)]
pub struct Backup {
    dir: PathBuf,
    pub(crate) manifest: Manifest,
}

impl Backup {
    pub fn open(dir: &Path) -> Result<Self, Error> {
        let path = dir.join(MANIFEST);
        let text = fs::read(&path).map_err(|cause| match cause.kind() {
            ErrorKind::NotFound => Error::Unfinished(dir.into()),
            _ => at(&path)(cause),
        })?;
        let (json, sum) = text.split_at(text.len().saturating_sub(checksum_line(&[]).len()));
        let manifest = serde_json::from_slice::<Manifest>(json).ok();
        let manifest = manifest.filter(|_| sum == checksum_line(json).as_bytes());
        match manifest.ok_or(Error::Damaged(path))? {
            Manifest { level, .. } if level < Levels::SERVED.oldest => Err(Error::OldLevel(level)),
            Manifest { level, .. } if level > Levels::SERVED.newest => {
                Err(Error::OtherLevel(level))
            }
            manifest => Ok(Self { dir: dir.into(), manifest }),
        }
    }

    pub fn began(&self) -> Timestamp {
        self.manifest.began
    }

    pub fn shards(&self) -> usize {
        self.manifest.shards.len()
    }

    pub fn bytes(&self) -> u64 {
        self.groups().map(|group| group.bytes).sum()
    }

    fn groups(&self) -> impl Iterator<Item = &Group> {
        self.manifest.shards.iter().chain([&self.manifest.managers])
    }

    pub fn verify(&self) -> Result<(), Error> {
        self.check_intact().and_then(|()| self.check_confirmed())
    }

    /// Reads every file, and compares it with its checksum.
    pub fn check_intact(&self) -> Result<(), Error> {
        self.groups().try_for_each(|group| self.read_pages(group, |_| Some(())))
    }

    /// One that fails this may be all that is left, so it can still be restored.
    pub fn check_confirmed(&self) -> Result<(), Error> {
        let path = self.dir.join(UNCONFIRMED);
        match path.try_exists().map_err(at(&path))? {
            true => Err(Error::Unconfirmed(self.dir.clone())),
            false => Ok(()),
        }
    }

    /// For when all shards have taken it for their last.
    pub(crate) fn confirm(&self) -> Result<(), Error> {
        let path = self.dir.join(UNCONFIRMED);
        fs::remove_file(&path).map_err(at(&path))?;
        sync_dir(&self.dir)
    }

    /// Only at the end is it known whether the rows were intact.
    pub(crate) fn read(&self, group: &Group, mut visit: impl FnMut(&[Row])) -> Result<(), Error> {
        self.read_pages(group, |page| {
            let (mut rows, mut rest) = (Vec::new(), &page[..]);
            while !rest.is_empty() {
                let ((key, value), after) = codec::decode_prefix(rest).ok()?;
                rows.push((page.slice_ref(key), page.slice_ref(value)));
                rest = after;
            }
            visit(&rows);
            Some(())
        })
    }

    /// `visit` returns `None` for a page that makes no sense.
    fn read_pages(
        &self,
        group: &Group,
        mut visit: impl FnMut(Bytes) -> Option<()>,
    ) -> Result<(), Error> {
        let path = self.dir.join(&group.file);
        let mut is_intact = || -> io::Result<bool> {
            let (mut file, mut hasher) =
                (BufReader::new(File::open(&path)?), blake3::Hasher::new());
            while !file.fill_buf()?.is_empty() {
                let (mut len, mut page) = ([0; 4], Vec::new());
                file.read_exact(&mut len)?;
                file.by_ref().take(u32::from_le_bytes(len).into()).read_to_end(&mut page)?;
                hasher.update(&len).update(&page);
                if visit(page.into()).is_none() {
                    return Ok(false);
                }
            }
            Ok(hasher.finalize().to_string() == group.blake3)
        };
        match is_intact() {
            Ok(true) => Ok(()),
            Err(cause) if cause.kind() != ErrorKind::UnexpectedEof => Err(at(&path)(cause)),
            _ => Err(Error::Damaged(path)),
        }
    }
}

fn sync_dir(dir: &Path) -> Result<(), Error> {
    File::open(dir).and_then(|dir| dir.sync_all()).map_err(at(dir))
}

fn checksum_line(json: &[u8]) -> String {
    format!("\n{}\n", blake3::hash(json))
}

/// A folder that is being written. Unless it is sealed, it is removed.
pub(crate) struct Draft {
    dir: PathBuf,
    unsealed: RefCell<Vec<PathBuf>>,
}

impl Draft {
    /// Only its owner may read it, since it has small files' bytes and the keys of packed ones.
    pub fn create(dir: &Path) -> Result<Self, Error> {
        DirBuilder::new().recursive(true).mode(0o700).create(dir).map_err(at(dir))?;
        let found = dir.symlink_metadata().map_err(at(dir))?;
        let is_ours = found.is_dir() && found.uid() == nix::unistd::geteuid().as_raw();
        if !is_ours || dir.read_dir().map_err(at(dir))?.next().is_some() {
            return Err(Error::Exists(dir.into()));
        }
        fs::set_permissions(dir, Permissions::from_mode(0o700)).map_err(at(dir))?;
        Ok(Self { dir: dir.into(), unsealed: RefCell::default() })
    }

    /// Removes the files that it has written.
    pub fn clear(&self) {
        self.unsealed.take().into_iter().for_each(|path| _ = fs::remove_file(path));
    }

    pub fn file(&self, name: &str) -> Result<GroupFile, Error> {
        let path = self.dir.join(name);
        let file = File::options().write(true).create_new(true).mode(0o600).open(&path);
        let file = file.map_err(at(&path))?;
        self.unsealed.borrow_mut().push(path.clone());
        Ok(GroupFile { name: name.into(), path, file, hasher: blake3::Hasher::new() })
    }

    /// Returns once the whole backup is durable. It is not confirmed yet.
    pub fn seal(self, manifest: Manifest) -> Result<Backup, Error> {
        self.file(UNCONFIRMED).and_then(|_| sync_dir(&self.dir))?;
        let json = serde_json::to_string_pretty(&manifest).expect("a manifest is plain data");
        let GroupFile { mut file, path, .. } = self.file(MANIFEST)?;
        let written = write!(file, "{json}{}", checksum_line(json.as_bytes()));
        written.and_then(|()| file.sync_all()).map_err(at(&path))?;
        sync_dir(&self.dir).and_then(|()| sync_dir(&self.dir.join("..")))?;
        self.unsealed.take();
        Ok(Backup { dir: self.dir.clone(), manifest })
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        self.clear();
        let _fails_once_sealed = fs::remove_dir(&self.dir);
    }
}

pub(crate) struct GroupFile {
    name: String,
    path: PathBuf,
    file: File,
    hasher: blake3::Hasher,
}

impl GroupFile {
    pub fn append(&mut self, page: &[u8]) -> Result<(), Error> {
        for part in [&(page.len() as u32).to_le_bytes(), page] {
            self.hasher.update(part);
            self.file.write_all(part).map_err(at(&self.path))?;
        }
        Ok(())
    }

    pub fn finish(self, term: Term, members: Vec<NodeId>) -> Result<Group, Error> {
        self.file.sync_all().map_err(at(&self.path))?;
        let (bytes, blake3) = (self.hasher.count(), self.hasher.finalize().to_string());
        Ok(Group { file: self.name, bytes, blake3, term, members })
    }
}
