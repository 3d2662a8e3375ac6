//! The subcommands. Each file has an `Args`, with examples in its help, and a `run`.
//!
//! A failure is returned, with what to do next in its message; `main` prints it and exits 1.

/// Makes `Command` from one line for each subcommand, in the order of `shoal --help`.
macro_rules! commands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        pub enum Command {
            $($variant($module::Args),)*
        }

        impl Command {
            pub fn run(self) -> anyhow::Result<()> {
                match self { $(Self::$variant(args) => $module::run(args),)* }
            }
        }
    };
}

mod backup;
mod bench;
mod changelog;
mod clients;
mod completions;
mod df;
mod du;
mod evict;
mod fid2path;
pub mod find;
mod fsck;
mod getdirstripe;
mod getstripe;
mod init;
mod jobstats;
mod keys;
mod limit;
mod local;
mod manager;
mod manpages;
mod meta;
mod migrate;
mod mount;
mod object;
mod project;
mod purge;
mod quota;
mod replicas;
mod restore;
mod resume_collection;
mod rm;
mod server;
mod setdirstripe;
mod setquota;
mod setstripe;
mod status;
mod top;
mod undelete;
mod upgrade;

commands! {
    Local => local,
    Mount => mount,
    Df => df,
    Du => du,
    Find => find,
    Rm => rm,
    Purge => purge,
    Undelete => undelete,
    Changelog => changelog,
    Fid2path => fid2path,
    Getstripe => getstripe,
    Setstripe => setstripe,
    Migrate => migrate,
    Getdirstripe => getdirstripe,
    Setdirstripe => setdirstripe,
    Quota => quota,
    Setquota => setquota,
    Project => project,
    Status => status,
    Top => top,
    Jobstats => jobstats,
    Limit => limit,
    Clients => clients,
    Evict => evict,
    Server => server,
    Replicas => replicas,
    Upgrade => upgrade,
    Fsck => fsck,
    Backup => backup,
    Restore => restore,
    ResumeCollection => resume_collection,
    Bench => bench,
    Init => init,
    Keys => keys,
    Manager => manager,
    Meta => meta,
    Object => object,
    Completions => completions,
    Manpages => manpages,
}
