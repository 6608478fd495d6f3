//! The `directory` command.

use std::path::PathBuf;

use anyhow::Context as _;
use gullwing_runtime::files::{WithPath as _, export_file};

use super::context::Context;
use super::identity::open_client;

#[derive(Debug, clap::Subcommand)]
pub(super) enum DirectoryCommand {
    /// Write the certified list of relays to a new file
    Export {
        /// The file to create
        file: PathBuf,
    },
    /// Verify and use an exported list, if every known relay is blocked or gone
    Import {
        /// The exported file
        file: PathBuf,
    },
}

pub(super) async fn run_directory_command(context: &Context, command: DirectoryCommand) -> anyhow::Result<()> {
    let client = open_client(context).await?;
    match command {
        DirectoryCommand::Export { file } => Ok(export_file(&file, &client.export_directory())?),
        DirectoryCommand::Import { file } => {
            client.import_directory(&std::fs::read(&file).with_path(&file)?).with_context(|| file.display().to_string())
        }
    }
}
