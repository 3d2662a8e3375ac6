//! Reads a workload file.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;
use std::time::Duration;

use encoding_rs_io::DecodeReaderBytesBuilder;
use serde::Deserialize;
use serde_json::{Map, Value};

use super::{ADDED_FIELDS, about};
use crate::Error;
use crate::crew::Shape;
use crate::op::Op;

/// The fields that hold whole numbers, and those that hold text.
const WHOLE_FIELDS: [&str; 7] = ["clients", "ranks", "rank", "size", "seed", "offset", "mode"];
const TEXT_FIELDS: [&str; 3] = ["op", "path", "to"];
/// Below this, a number with a decimal point has lost no digit.
const EXACT_BELOW: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;
/// As much of a job's name as a mount passes on.
const MOST_JOB_BYTES: usize = 32;

type Fields = Map<String, Value>;

/// A workload file, or the share of it that some clients run.
pub struct Workload {
    pub shape: Shape,
    pub(super) phases: Vec<Phase>,
}

#[derive(Default)]
pub(super) struct Phase {
    pub name: String,
    /// Over all clients.
    pub operations: u64,
    pub steps: BTreeMap<u64, Vec<Step>>,
}

#[derive(Deserialize)]
pub(super) struct Step {
    rank: u64,
    #[serde(default)]
    pub at_ms: f64,
    #[serde(skip)]
    pub job: Option<String>,
    #[serde(flatten)]
    pub op: Op,
    /// The start of its line in the history: the workload's fields, without the closing brace. It is
    /// made before the barrier, as all that can be.
    #[serde(skip)]
    pub opening: String,
}

impl Workload {
    /// Checks every line, and keeps the operations of the `wanted` clients.
    pub(super) fn open(path: &Path, wanted: impl Fn(u32) -> bool) -> Result<Self, Error> {
        if !path.metadata().map_err(about(path))?.is_file() {
            let why = "a workload must be a regular file, as every worker reads it again";
            return Err(about(path)(io::Error::other(why)));
        }
        Self::read(File::open(path).map_err(about(path))?, wanted)
    }

    /// The text is UTF-8, unless a byte order mark says that it is UTF-16.
    fn read(input: impl Read, wanted: impl Fn(u32) -> bool) -> Result<Self, Error> {
        let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
        let mut workload = None;
        for (index, line) in BufReader::new(text).lines().enumerate() {
            let line = line.map_err(|error| error.to_string());
            let parsed = line.and_then(|line| match &mut workload {
                _ if line.trim().is_empty() => Ok(()),
                None => Self::from_header(&parse(&line)?).map(|empty| workload = Some(empty)),
                Some(workload) => workload.add(parse(&line)?, &wanted),
            });
            parsed.map_err(|why| Error::Workload { line: index + 1, why })?;
        }
        workload.ok_or(Error::Workload { line: 1, why: "the header is missing".into() })
    }

    fn from_header(fields: &Fields) -> Result<Self, String> {
        let shape = Shape::deserialize(fields).map_err(|error| format!("the header: {error}"))?;
        if shape.clients == 0 || shape.ranks == 0 {
            return Err("there must be a client and a rank".into());
        }
        Ok(Self { shape, phases: Vec::new() })
    }

    fn add(&mut self, mut fields: Fields, wanted: impl Fn(u32) -> bool) -> Result<(), String> {
        if !fields.contains_key("op") && !fields.contains_key("rank") {
            let name = fields.get("phase").ok_or("it has neither an `op` nor a `phase`")?;
            let name = name.as_str().ok_or(format!("`phase` is {name}, and must be text"))?;
            self.phases.push(Phase { name: name.into(), ..Phase::default() });
            return Ok(());
        }
        let step = Step::deserialize(&fields).map_err(|error| error.to_string())?;
        if step.rank >= self.shape.ranks {
            return Err(format!("the header has no rank {}", step.rank));
        }
        Duration::try_from_secs_f64(step.at_ms).map_err(|error| format!("at_ms: {error}"))?;
        let job = fields.get("job").map(job_name).transpose()?.filter(|name| !name.is_empty());
        let phase = self.phases.last_mut().ok_or("an operation before the first phase")?;
        phase.operations += 1;
        if wanted(self.shape.client_of(step.rank)) {
            fields.retain(|field, _| !ADDED_FIELDS.contains(&field.as_str()));
            let mut opening = Value::Object(fields).to_string();
            opening.pop();
            phase.steps.entry(step.rank).or_default().push(Step { job, opening, ..step });
        }
        Ok(())
    }
}

/// A table that is saved as JSON Lines has `null` in its empty cells, and so `4096.0` in the others.
fn parse(line: &str) -> Result<Fields, String> {
    let mut fields: Fields = serde_json::from_str(line).map_err(|error| {
        let why = error.to_string().replace(" at line 1 column ", " at column ");
        format!("{why}; each line must be one JSON object")
    })?;
    for (name, value) in fields.iter_mut().filter(|(_, value)| !value.is_null()) {
        if WHOLE_FIELDS.contains(&name.as_str()) {
            let complaint = || format!("`{name}` is {value}, and must be a whole number from 0 up");
            *value = whole(value).ok_or_else(complaint)?.into();
        } else if TEXT_FIELDS.contains(&name.as_str()) && !value.is_string() {
            return Err(format!("`{name}` is {value}, and must be text"));
        } else if name == "at_ms" && !value.is_number() {
            return Err(format!("`{name}` is {value}, and must be a number"));
        }
    }
    let is_ours =
        |name: &str| [&WHOLE_FIELDS[..], &TEXT_FIELDS, &["at_ms", "job"]].concat().contains(&name);
    fields.retain(|name, value| !(value.is_null() && is_ours(name)));
    Ok(fields)
}

fn whole(value: &Value) -> Option<u64> {
    let is_whole = |number: &f64| number.fract() == 0.0 && (0.0..EXACT_BELOW).contains(number);
    value.as_u64().or_else(|| value.as_f64().filter(is_whole).map(|number| number as u64))
}

/// Slurm's own names for jobs are numbers.
fn job_name(value: &Value) -> Result<String, String> {
    match (value, whole(value)) {
        (_, Some(number)) => Ok(number.to_string()),
        (Value::String(name), _) if !name.contains('\0') => {
            Ok(name[..name.floor_char_boundary(MOST_JOB_BYTES)].into())
        }
        _ => Err(format!("`job` is {value}, and must be a name or a whole number")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAD: &str =
        "{\"workload\": \"x\", \"clients\": 2, \"ranks\": 4}\n{\"phase\": \"one\"}\n";

    #[test]
    fn a_bad_line_is_named_before_anything_runs() {
        for bad in [
            r#"{"rank": 4, "op": "stat", "path": "/"}"#,
            r#"{"rank": 0, "op": "dance", "path": "/"}"#,
            r#"{"rank": 0, "op": "create", "path": "/f"}"#,
            r#"{"rank": 0, "op": "stat", "path": "/", "at_ms": -1}"#,
            r#"{"rank": 0, "op": "stat", "path": "/", "job": ["a"]}"#,
            r#"{"rank": 0, "op": "truncate", "path": "/f", "size": 1.5}"#,
            r#"{"rank": 0, "Op": "stat", "path": "/", "phase": "one"}"#,
            r#"{"clients": 2, "ranks": 4}"#,
        ] {
            let read = Workload::read(format!("{HEAD}{bad}").as_bytes(), |_| false);
            assert!(matches!(read, Err(Error::Workload { line: 3, .. })), "{bad}");
        }
    }

    #[test]
    fn a_workload_reads_the_same_however_it_was_saved() {
        let plain = r#"{"rank": 1, "op": "truncate", "path": "/é", "size": 9, "job": "71"}"#;
        let row = r#"{"phase": null, "rank": 1.0, "op": "truncate", "path": "/é", "size": 9.0,
            "seed": null, "at_ms": null, "job": 71.0}"#;
        let marked = format!("\u{feff}{HEAD}\n{plain}\n").replace('\n', "\r\n");
        for saved in [
            format!("{HEAD}{plain}").into_bytes(),
            format!("{HEAD}{}", row.replace('\n', "")).into_bytes(),
            marked.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            marked.into_bytes(),
        ] {
            let workload = Workload::read(&saved[..], |_| true).unwrap();
            let step = &workload.phases[0].steps[&1][0];
            assert_eq!(step.op, Op::Truncate { path: "/é".into(), size: 9 });
            assert_eq!(step.job.as_deref(), Some("71"));
        }
    }
}
