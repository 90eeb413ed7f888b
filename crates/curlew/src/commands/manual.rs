//! `curlew completions` and `curlew man-pages`, generated from the argument definitions.

use std::path::Path;

use clap::CommandFactory;
use clap_complete::Shell;
use curlew_storage::files::add_path;

use crate::{CommandLine, output};

pub fn print_completions(shell: Shell) -> anyhow::Result<()> {
    // The generator panics on a write error, such as a closed pipe.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut CommandLine::command(), "curlew", &mut script);
    Ok(output::print_line(str::from_utf8(&script)?.trim_end())?)
}

pub fn write_man_pages(output_directory: &Path) -> anyhow::Result<()> {
    std::fs::create_dir_all(output_directory)
        .and_then(|()| clap_mangen::generate_to(CommandLine::command(), output_directory))
        .map_err(|error| add_path(error, "write man pages to", output_directory).into())
}
