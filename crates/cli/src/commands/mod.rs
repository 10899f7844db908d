//! One module for each subcommand. A module has a documented `Arguments` type with a method
//! `run(self, &GlobalOptions) -> anyhow::Result<()>`, and one line in `register_commands!`.

mod admin;
mod bench;
mod cap;
mod check;
mod completions;
mod create;
mod delete;
mod demo;
mod get;
mod local;
mod man_pages;
mod mount;
mod nbd;
mod put;
mod read;
mod resolve;
mod salvage;
mod server;
mod stat;
mod truncate;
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
    Delete => delete,
    Resolve => resolve,
    Stat => stat,
    Check => check,
    Salvage => salvage,
    Cap => cap,
    Mount => mount,
    Nbd => nbd,
    Bench => bench,
    Server => server,
    Admin => admin,
    Completions => completions,
    ManPages => man_pages,
}
