//! `curlew node`.

use curlew_node::{Error, NodeConfig};

use crate::GlobalOptions;
use crate::exit::Failure;
use crate::output::start_logging;

pub fn run_node(options: &GlobalOptions) -> anyhow::Result<()> {
    start_logging(options.json)?;
    NodeConfig::load(options.get_config_path()?)
        .and_then(curlew_node::run_node)
        .map_err(convert_error)
}

/// Gives `error` its exit code.
pub fn convert_error(error: Error) -> anyhow::Error {
    match error {
        Error::InvalidFile(_) => Failure::InvalidInput.with_message(error),
        _ => error.into(),
    }
}
