//! The format of `-printf`, as GNU find has it, and `lfs find` for what begins with `%L`.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use jiff::tz::TimeZone;
use nix::unistd::Group;
use shoal_proto::{HashMap, Kind, Timestamp};

use super::Found;

const PLAIN: &[u8] = b"pPfhHdinsbkmMuUgGylact";
const OF_LAYOUT: &[u8] = b"PpcS";

#[derive(Clone)]
pub struct Format(Vec<Piece>);

#[derive(Clone)]
enum Piece {
    Byte(u8),
    Field(Field),
}

#[derive(Clone, Default)]
struct Field {
    flags: Vec<u8>,
    width: usize,
    precision: Option<usize>,
    letter: u8,
    /// After `A`, `C`, `T` or `L`.
    second: u8,
}

/// What is costly to look up for each file.
pub struct Names {
    zone: TimeZone,
    users: HashMap<u32, String>,
    groups: HashMap<u32, String>,
}

impl Names {
    pub fn new() -> Self {
        Self { zone: TimeZone::system(), users: HashMap::default(), groups: HashMap::default() }
    }
}

impl Format {
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let (mut rest, mut pieces) = (text.as_bytes(), Vec::new());
        while let Some(&byte) = rest.split_off_first() {
            pieces.push(match byte {
                b'\\' => Piece::Byte(escape(&mut rest)?),
                b'%' if rest.starts_with(b"%") => {
                    Piece::Byte(*rest.split_off_first().expect("it was seen"))
                }
                b'%' => Piece::Field(Field::parse(&mut rest)?),
                _ => Piece::Byte(byte),
            });
        }
        Ok(Self(pieces))
    }

    pub fn needs_facts(&self) -> bool {
        self.0.iter().any(|it| matches!(it, Piece::Field(it) if !b"pPfhHdiyl".contains(&it.letter)))
    }

    pub fn render(&self, found: &Found, names: &mut Names) -> anyhow::Result<Vec<u8>> {
        let mut line = Vec::new();
        for piece in &self.0 {
            match piece {
                Piece::Byte(byte) => line.push(*byte),
                Piece::Field(field) => line.extend(field.fit(field.value(found, names)?)),
            }
        }
        Ok(line)
    }
}

fn take_while<'a>(rest: &mut &'a [u8], most: usize, test: impl Fn(&u8) -> bool) -> &'a [u8] {
    let count = rest.iter().take(most).take_while(|it| test(it)).count();
    rest.split_off(..count).expect("so many are there")
}

fn escape(rest: &mut &[u8]) -> anyhow::Result<u8> {
    let octal = take_while(rest, 3, |it| matches!(it, b'0'..=b'7'));
    if !octal.is_empty() {
        return Ok(u16::from_str_radix(str::from_utf8(octal)?, 8)? as u8);
    }
    let letter =
        rest.split_off_first().and_then(|it| b"abtnvfr\\".iter().position(|known| known == it));
    Ok(b"\x07\x08\t\n\x0b\x0c\r\\"
        [letter.context(r"after \ use one of a b f n r t v \, or octal digits")?])
}

impl Field {
    fn parse(rest: &mut &[u8]) -> anyhow::Result<Self> {
        let number = |rest: &mut &[u8]| {
            take_while(rest, 4, u8::is_ascii_digit)
                .iter()
                .fold(0, |sum, it| sum * 10 + usize::from(it - b'0'))
        };
        let flags = take_while(rest, usize::MAX, |it| b"-#0".contains(it)).to_vec();
        let width = number(rest);
        let precision = (take_while(rest, 1, |it| *it == b'.') == b".").then(|| number(rest));
        let mut next =
            || rest.split_off_first().copied().context("it ends in the midst of a directive");
        let letter = next()?;
        let second = if b"ACTL".contains(&letter) { next()? } else { 0 };
        let is_known = match letter {
            b'L' => OF_LAYOUT.contains(&second),
            b'A' | b'C' | b'T' => b"@+aAbBdDeFhHIjklmMprRsSTuUVwWyYzZ".contains(&second),
            _ => PLAIN.contains(&letter),
        };
        if !is_known {
            let directive = Vec::from_iter([letter, second].into_iter().filter(|it| *it != 0));
            bail!(
                "%{} is not known; `shoal find --help` lists the directives",
                directive.escape_ascii()
            );
        }
        Ok(Self { flags, width, precision, letter, second })
    }

    fn value(&self, found: &Found, names: &mut Names) -> anyhow::Result<Vec<u8>> {
        let (item, facts) = (found.item, || found.facts());
        let bytes = |path: &Path| Ok(path.as_os_str().as_bytes().into());
        let top = item.lineage().last().expect("it is in its own lineage");
        let text = match (self.letter, self.second) {
            (b'p', _) => return bytes(&item.path()),
            (b'H', _) => return bytes(top.name.as_ref()),
            (b'P', _) => {
                let below = Vec::from_iter(item.lineage().filter(|it| it.parent.is_some()));
                return bytes(&PathBuf::from_iter(below.iter().rev().map(|it| &it.name)));
            }
            (b'f' | b'h', _) => {
                let path = item.path();
                let (dir, name) = split(path.as_os_str().as_bytes());
                return Ok(if self.letter == b'f' { name } else { dir }.into());
            }
            (b'l', _) => return bytes(&found.target()?),
            (b'd', _) => (item.lineage().count() - 1).to_string(),
            (b'i', _) => item.entry.file.0.to_string(),
            (b'y', _) => letter_of(item.entry.kind).into(),
            (b'n', _) => facts().links.to_string(),
            (b's', _) => facts().size.to_string(),
            (b'b', _) => found.storage()?.blocks.to_string(),
            (b'k', _) => found.storage()?.blocks.div_ceil(2).to_string(),
            (b'm', _) => {
                let mode = found.storage()?.mode;
                format!("{}{mode:o}", if self.flags.contains(&b'#') && mode > 0 { "0" } else { "" })
            }
            (b'M', _) => symbolic(item.entry.kind, found.storage()?.mode),
            (b'U', _) => facts().uid.to_string(),
            (b'G', _) => facts().gid.to_string(),
            (b'u', _) => names
                .users
                .entry(facts().uid)
                .or_insert_with_key(|it| crate::jobs::user(*it))
                .clone(),
            (b'g', _) => names.groups.entry(facts().gid).or_insert_with_key(group).clone(),
            (b'a' | b'A', part) => time(facts().accessed, part, &names.zone)?,
            (b'c' | b'C', part) => time(facts().changed, part, &names.zone)?,
            (b't' | b'T', part) => time(facts().modified, part, &names.zone)?,
            (_, b'P') => found.placement()?.project.to_string(),
            (_, b'p') => found.placement()?.layout.pool.to_string(),
            (_, b'c') => found.placement()?.layout.stripe_count.to_string(),
            _ => found.placement()?.layout.stripe_bytes.to_string(),
        };
        Ok(text.into())
    }

    /// GNU find takes only the depth and the mode for numbers.
    fn fit(&self, mut value: Vec<u8>) -> Vec<u8> {
        let is_number = matches!(self.letter, b'd' | b'm');
        let padded = |value: Vec<u8>, byte, to: usize| {
            [vec![byte; to.saturating_sub(value.len())], value].concat()
        };
        match self.precision {
            Some(digits) if is_number => value = padded(value, b'0', digits),
            Some(most) => value.truncate(most),
            None => {}
        }
        if self.flags.contains(&b'-') {
            value.resize(self.width.max(value.len()), b' ');
        }
        let has_zeros = is_number && self.precision.is_none() && self.flags.contains(&b'0');
        padded(value, if has_zeros { b'0' } else { b' ' }, self.width)
    }
}

/// The directory and the last name, which keeps one slash at its end.
fn split(path: &[u8]) -> (&[u8], &[u8]) {
    let end = path.iter().rposition(|it| *it != b'/').map_or(0, |it| it + 1);
    let start = path[..end].iter().rposition(|it| *it == b'/');
    let dir = start.map_or(if end == 0 { &b""[..] } else { b"." }, |at| &path[..at]);
    (dir, &path[start.map_or(0, |it| it + 1)..path.len().min(end + 1)])
}

fn group(gid: &u32) -> String {
    Group::from_gid((*gid).into()).ok().flatten().map_or(gid.to_string(), |it| it.name)
}

pub fn letter_of(kind: Kind) -> char {
    match kind {
        Kind::File => 'f',
        Kind::Directory => 'd',
        Kind::Symlink => 'l',
        Kind::Fifo => 'p',
        Kind::Socket => 's',
        Kind::CharDevice => 'c',
        Kind::BlockDevice => 'b',
    }
}

/// As `ls -l` shows it.
fn symbolic(kind: Kind, mode: u16) -> String {
    let three = |(shift, special, letters): (u16, u16, [char; 2])| {
        let has = |bit: u16| mode >> shift & bit != 0;
        let last = if mode & special != 0 { letters } else { ['-', 'x'] };
        [
            ['-', 'r'][usize::from(has(4))],
            ['-', 'w'][usize::from(has(2))],
            last[usize::from(has(1))],
        ]
    };
    let first = if kind == Kind::File { '-' } else { letter_of(kind) };
    let rest = [(6, 0o4000, ['S', 's']), (3, 0o2000, ['S', 's']), (0, 0o1000, ['T', 't'])];
    [first].into_iter().chain(rest.into_iter().flat_map(three)).collect()
}

/// Seconds have ten digits after the point.
fn time(
    Timestamp { seconds, nanos }: Timestamp,
    part: u8,
    zone: &TimeZone,
) -> anyhow::Result<String> {
    let fraction = format!(".{nanos:09}0");
    let format = match part {
        b'@' => return Ok(format!("{seconds}{fraction}")),
        0 => format!("%a %b %e %T{fraction} %Y"),
        b'+' => format!("%F+%T{fraction}"),
        b'S' | b'T' => format!("%{}{fraction}", char::from(part)),
        b'r' => "%I:%M:%S %p".into(),
        _ => format!("%{}", char::from(part)),
    };
    let time = jiff::Timestamp::from_second(seconds)?.to_zoned_datetime(zone.clone());
    Ok(jiff::fmt::strtime::format(format, &time)?)
}
