//! The `backup` and `restore` commands.

use std::path::Path;

use anyhow::Context as _;
use gullwing_client::Client;
use gullwing_runtime::files::{WithPath as _, export_file};
use serde_json::json;

use super::context::Context;
use super::identity::{CLIENT_ROLE, unlock_client};
use super::prompts::read_passphrase;
use super::send::refill_tokens;

pub(super) async fn write_backup(context: &Context, path: &Path) -> anyhow::Result<()> {
    let (client, passphrase) = unlock_client(context).await?;
    export_file(path, &client.create_backup(&passphrase).await?)?;
    let file = path.display().to_string();
    Ok(context
        .output
        .print_record(&json!({"file": file}), format!("Wrote {file}, encrypted under your passphrase."))?)
}

pub(super) async fn restore_backup(context: &Context, path: &Path) -> anyhow::Result<()> {
    let backup = std::fs::read(path).with_path(path)?;
    let data_directory = context.get_data_directory(CLIENT_ROLE)?;
    let options = context.client_options.clone();
    let client = Client::restore_backup(&data_directory, &read_passphrase(path)?, backup, options)
        .await
        .with_context(|| format!("cannot restore {}", path.display()))?;
    refill_tokens(&client).await;
    let (contact_count, message_count) = (client.list_contacts()?.len(), client.count_messages()?);
    let text = format!(
        "Restored {contact_count} contacts and {message_count} messages in {}.\n\
         Stop using the original: each message goes to only one of the two. If it is lost, run `gullwing recover` now.\n\
         Otherwise check `gullwing contact list`: until then, `receive` sends nothing to your contacts.",
        data_directory.display()
    );
    Ok(context.output.print_record(&json!({"contact_count": contact_count, "message_count": message_count}), text)?)
}
