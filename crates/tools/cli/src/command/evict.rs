use anyhow::{bail, ensure};
use shoal_proto::SessionId;
use shoal_proto::manager::{Refusal, Request};
use shoal_session::ManagerError::Refused;

use crate::output::Output;
use crate::reach::Reach;

/// End a client's session at once: its locks are freed, and its unflushed writes dropped.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  shoal evict 4711\n  shoal evict --host n0421")]
pub struct Args {
    /// As `shoal status` or `shoal clients` names it.
    #[arg(required_unless_present = "host")]
    session: Option<u64>,
    /// End the sessions of all clients on this host.
    #[arg(long, conflicts_with = "session")]
    host: Option<String>,
    #[command(flatten)]
    reach: Reach,
    #[command(flatten)]
    output: Output,
}

pub fn run(Args { session, host, reach, output }: Args) -> anyhow::Result<()> {
    let mut sessions = Vec::from_iter(session.map(SessionId));
    if let Some(host) = &host {
        let clients = crate::jobs::clients(&reach, None)?.into_iter();
        let mut found = Vec::from_iter(clients.filter(|it| is_named(&it.host, host)));
        if found.iter().any(|it| it.host.eq_ignore_ascii_case(host)) {
            found.retain(|it| it.host.eq_ignore_ascii_case(host));
        }
        ensure!(!found.is_empty(), "no client is on {host}; `shoal clients` lists their hosts");
        if let Some(other) = found.iter().find(|it| !it.host.eq_ignore_ascii_case(&found[0].host)) {
            bail!("{host} may be {:?} or {:?}; give the whole name", found[0].host, other.host);
        }
        sessions.extend(found.iter().map(|it| it.session));
    }
    for session in &sessions {
        match reach.operate(&Request::EndSession(*session)) {
            // It has ended by itself since it was listed.
            Err(error)
                if host.is_some()
                    && matches!(error.downcast_ref(), Some(Refused(Refusal::NoSuchSession))) => {}
            outcome => outcome?,
        }
    }
    let ended = sessions.iter().map(|it| format!("Session {} has ended.", it.0));
    output.confirm(Vec::from_iter(ended).join("\n"))
}

/// A batch system knows a node by its name without the domain.
fn is_named(host: &str, wanted: &str) -> bool {
    let short = host.split('.').next().unwrap_or(host);
    host.eq_ignore_ascii_case(wanted) || short.eq_ignore_ascii_case(wanted)
}
