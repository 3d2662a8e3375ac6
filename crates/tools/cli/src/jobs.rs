//! What the commands about jobs have in common.

use std::ffi::OsStr;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::{anyhow, bail, ensure};
use bytes::Bytes;
use nix::unistd::User;
use shoal_proto::jobs::{Answer, Client, MOST_NAME_BYTES, Request, SHORTEST_PERIOD};
use shoal_proto::level::Level;
use shoal_proto::manager::Refusal;
use shoal_rpc::Endpoint;
use shoal_session::Managers;

use crate::reach::{self, Reach};

pub const UNEXPECTED: &str = "the answer does not fit the question";

/// As mounts know the job, which keep only the start of a long name.
pub fn name(job: &OsStr) -> anyhow::Result<Bytes> {
    ensure!(!job.is_empty(), "the job's name is empty");
    Ok(job.as_bytes().iter().copied().take(MOST_NAME_BYTES).collect())
}

/// A job's name on one line, whatever its user has called it.
pub fn shown(name: &[u8]) -> String {
    crate::output::escaped(OsStr::from_bytes(name).as_ref())
}

pub fn user(uid: u32) -> String {
    User::from_uid(uid.into()).ok().flatten().map_or(uid.to_string(), |it| it.name)
}

/// Gives the mounts in use the time to send their next reports, and so to hear of the latest limits.
pub fn await_reports() {
    std::thread::sleep(SHORTEST_PERIOD * 2);
}

/// With the rights of the user who runs this program.
pub fn ask_mount(path: &Path, request: &Request) -> anyhow::Result<Answer> {
    reach::ask_mount(path, &shoal_vfs::jobs_xattr(request)).map_err(|error| {
        let cause = error.downcast_ref::<io::Error>();
        match cause.map(|it| (it.kind(), it.raw_os_error())) {
            Some((_, Some(nix::libc::EPERM))) => anyhow!("only root may set and clear limits"),
            Some((ErrorKind::StorageFull, _)) => Refusal::NoRoomForLimit.into(),
            Some((ErrorKind::TimedOut, _)) => anyhow!("the managers do not answer"),
            Some((ErrorKind::Unsupported, _)) => {
                anyhow!(
                    "that takes a mount of release 0.6, and level 6; see `shoal upgrade --help`"
                )
            }
            _ => error,
        }
    })
}

pub fn clients(reach: &Reach, job: Option<Bytes>) -> anyhow::Result<Vec<Client>> {
    let config = reach.load()?;
    let managers = Managers::new(&Endpoint::for_client(&config)?, &config.managers);
    reach::block_on(async {
        ensure!(managers.map().await?.has_level(Level::SIX), Refusal::NeedsLevel(Level::SIX));
        match managers.ask_about_jobs(Request::Clients { job }).await? {
            Answer::Clients(clients) => Ok(clients),
            _ => bail!(UNEXPECTED),
        }
    })
}
