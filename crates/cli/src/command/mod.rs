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

mod top;
mod df;
mod getdirstripe;
mod setdirstripe;
mod find;
mod manpages;
mod completions;
mod bench;
mod check;
mod evict;
mod fsck;
mod getstripe;
mod init;
mod keys;
mod local;
mod manager;
mod meta;
mod mount;
mod object;
mod server;
mod setstripe;
mod status;

commands! {
    Local => local,
    Top => top,
    Df => df,
    Getdirstripe => getdirstripe,
    Setdirstripe => setdirstripe,
    Find => find,
    Manpages => manpages,
    Completions => completions,
    Mount => mount,
    Status => status,
    Getstripe => getstripe,
    Setstripe => setstripe,
    Server => server,
    Evict => evict,
    Manager => manager,
    Meta => meta,
    Bench => bench,
    Check => check,
    Init => init,
    Keys => keys,
    Fsck => fsck,
    Object => object,
}
