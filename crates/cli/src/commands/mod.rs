//! One module for each subcommand. A module has a documented `Arguments` type with a method
//! `run(self, &GlobalOptions) -> anyhow::Result<()>`, and one line in `register_commands!`.

mod admin;
mod alias;
mod audit;
mod bench;
mod cache;
mod cap;
mod check;
mod completions;
mod cp;
mod create;
mod delete;
mod demo;
mod du;
mod get;
mod http;
mod ln;
mod local;
mod lock;
mod log;
mod ls;
mod man_pages;
mod manager;
mod mkdir;
mod mount;
mod mv;
mod nbd;
mod prefetch;
mod put;
mod read;
mod recode;
mod recover;
mod resolve;
mod rm;
mod salvage;
mod server;
mod snapshot;
mod stat;
mod status;
mod sync;
mod trash;
mod truncate;
mod version;
mod write;

use crate::options::GlobalOptions;

macro_rules! register_commands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        pub enum Command {
            $($variant($module::Arguments),)*
        }

        impl Command {
            /// Runs the subcommand to its end.
            pub fn run(self, options: &GlobalOptions) -> anyhow::Result<()> {
                match self {
                    $(Self::$variant(arguments) => arguments.run(options),)*
                }
            }
        }
    };
}

// `--help` lists the commands in this order.
register_commands! {
    Demo => demo,
    Local => local,
    Create => create,
    Put => put,
    Get => get,
    Read => read,
    Write => write,
    Truncate => truncate,
    Version => version,
    Log => log,
    Snapshot => snapshot,
    Delete => delete,
    Resolve => resolve,
    Lock => lock,
    Stat => stat,
    Check => check,
    Salvage => salvage,
    Cap => cap,
    Alias => alias,
    Mkdir => mkdir,
    Ls => ls,
    Mv => mv,
    Rm => rm,
    Ln => ln,
    Cp => cp,
    Sync => sync,
    Recode => recode,
    Du => du,
    Trash => trash,
    Mount => mount,
    Prefetch => prefetch,
    Recover => recover,
    Nbd => nbd,
    Http => http,
    Bench => bench,
    Status => status,
    Server => server,
    Manager => manager,
    Cache => cache,
    Admin => admin,
    Audit => audit,
    Completions => completions,
    ManPages => man_pages,
}
