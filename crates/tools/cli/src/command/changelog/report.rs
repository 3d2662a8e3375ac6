//! How `shoal changelog` prints readers and records.

use std::ffi::OsStr;
use std::fmt;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use bytesize::ByteSize;
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};
use shoal_proto::Kind;
use shoal_proto::feed::{Event, Place, Record, Standing};
use shoal_scan::feed::Batch;

use crate::output::{escaped, for_json, table, utc};

#[derive(Serialize)]
pub struct Readers {
    readers: Vec<ReaderRow>,
}

#[derive(Serialize)]
struct ReaderRow {
    name: String,
    project: Option<u32>,
    registered: String,
    backlog_bytes: u64,
    max_bytes: u64,
    gap: bool,
}

impl Readers {
    pub fn of(standings: Vec<Standing>, shards: usize) -> Self {
        let row = |Standing { reader, backlog_bytes, has_gap }| ReaderRow {
            name: reader.name.to_string(),
            project: reader.project,
            registered: utc(reader.registered),
            backlog_bytes,
            max_bytes: reader.most_bytes.saturating_mul(shards as u64),
            gap: has_gap,
        };
        Self { readers: standings.into_iter().map(row).collect() }
    }
}

impl fmt::Display for Readers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.readers.iter().map(|it| {
            [
                it.name.clone(),
                it.project.map_or("all".into(), |id| id.to_string()),
                it.registered.clone(),
                ByteSize(it.backlog_bytes).to_string(),
                ByteSize(it.max_bytes).to_string(),
                if it.gap { "yes" } else { "no" }.into(),
            ]
        });
        f.write_str(&table(["NAME", "PROJECT", "REGISTERED", "BEHIND", "MAX", "GAP"], rows))
    }
}

#[derive(Serialize)]
pub struct Records {
    records: Vec<Shown>,
    cursor: String,
    pub gap: bool,
    more: bool,
}

impl Records {
    pub fn of(cursor: String, Batch { records, has_gap, has_more, .. }: Batch) -> Self {
        Self {
            records: records.into_iter().map(Shown).collect(),
            cursor,
            gap: has_gap,
            more: has_more,
        }
    }
}

impl fmt::Display for Records {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.gap {
            writeln!(f, "GAP")?;
        }
        for record @ Shown(Record { entry, time, .. }) in &self.records {
            write!(f, "{} {} t={}", record.kind(), utc(*time), entry.file)?;
            for (label, place) in ["p", "sp"].into_iter().zip(record.places()) {
                write!(f, " {label}={} {}", place.dir, escaped(name(place)))?;
            }
            writeln!(f)?;
        }
        write!(f, "CURSOR {}", self.cursor)
    }
}

struct Shown(Record);

impl Shown {
    /// As Lustre calls it.
    fn kind(&self) -> &'static str {
        match (&self.0.event, self.0.entry.kind) {
            (Event::Made(_), Kind::File) => "CREAT",
            (Event::Made(_) | Event::Linked(_), Kind::Directory) => "MKDIR",
            (Event::Made(_), Kind::Symlink) => "SLINK",
            (Event::Made(_), _) => "MKNOD",
            (Event::Linked(_), _) => "HLINK",
            (Event::Removed(_), Kind::Directory) => "RMDIR",
            (Event::Removed(_), _) => "UNLNK",
            (Event::Moved { .. }, _) => "RENME",
            (Event::Written, _) => "MTIME",
            (Event::Truncated, _) => "TRUNC",
            (Event::AttrsSet, _) => "SATTR",
            (Event::XattrSet, _) => "XATTR",
        }
    }

    /// Its name, and then a rename's source.
    fn places(&self) -> Vec<&Place> {
        match &self.0.event {
            Event::Made(place) | Event::Linked(place) | Event::Removed(place) => vec![place],
            Event::Moved { from, to } => vec![to, from],
            _ => Vec::new(),
        }
    }
}

fn name(place: &Place) -> &Path {
    OsStr::from_bytes(place.name.as_bytes()).as_ref()
}

impl Serialize for Shown {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let mut map = out.serialize_map(None)?;
        map.serialize_entry("type", self.kind())?;
        map.serialize_entry("time", &utc(self.0.time))?;
        map.serialize_entry("fid", &self.0.entry.file)?;
        for (prefix, place) in ["", "source_"].into_iter().zip(self.places()) {
            map.serialize_entry(&format!("{prefix}parent"), &place.dir)?;
            map.serialize_entry(&format!("{prefix}name"), &for_json(name(place)))?;
            if name(place).to_str().is_none() {
                let bytes = hex::encode(place.name.as_bytes());
                map.serialize_entry(&format!("{prefix}name_hex"), &bytes)?;
            }
        }
        map.end()
    }
}
