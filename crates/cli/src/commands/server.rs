//! `truckee server`.

use std::str::FromStr;

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use strum::VariantNames;
use truckee_config::ServerConfig;
use truckee_server::{DirectIo, IoEngine, IoOptions};

use crate::exit::UsageError;
use crate::options::GlobalOptions;
use crate::runtime::{Threading, run_future};
use crate::signals::listen_for_shutdown;

/// Runs the storage server that --config describes, in the foreground
#[derive(clap::Args)]
pub struct Arguments {
    /// How disk requests are executed; auto uses io_uring where the kernel permits it
    #[arg(long, value_name = "ENGINE", default_value_t, env = "TRUCKEE_IO_ENGINE")]
    #[arg(value_parser = build_variant_parser::<IoEngine>())]
    io_engine: IoEngine,
    /// Which disk requests bypass the page cache, if the file system supports that
    #[arg(long, value_name = "REQUESTS", default_value_t, env = "TRUCKEE_DIRECT_IO")]
    #[arg(value_parser = build_variant_parser::<DirectIo>())]
    direct_io: DirectIo,
}

fn build_variant_parser<T>() -> impl TypedValueParser<Value = T>
where
    T: VariantNames + FromStr<Err = strum::ParseError> + Clone + Send + Sync + 'static,
{
    PossibleValuesParser::new(T::VARIANTS).try_map(|name| name.parse::<T>())
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let path = options.config.as_deref();
        let path = path.ok_or_else(|| UsageError("a server needs --config FILE".into()))?;
        let config = ServerConfig::load(path)?;
        let io_options = IoOptions { engine: self.io_engine, direct_io: self.direct_io };
        // Replacing a share is atomic only on one thread.
        run_future(Threading::Single, async {
            let signal = listen_for_shutdown()?;
            Ok(truckee_server::run_server(config, io_options, async { _ = signal.await }).await?)
        })
    }
}
