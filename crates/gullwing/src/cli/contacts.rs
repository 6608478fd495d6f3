//! The `invite` and `contact` commands.

use std::collections::BTreeMap;
use std::io::{self, IsTerminal as _};
use std::sync::mpsc;

use gullwing_client::{Client, ContactChange, ContactChangeReason, ContactLink, Event, compute_name_skeleton};
use qrcode::render::unicode::Dense1x2;
use qrcode::{EcLevel, QrCode};
use serde_json::json;

use super::context::Context;
use super::groups::CHANGE_TIMEOUT;
use super::history::print_message;
use super::identity::open_client;
use super::output::{Output, format_name, format_suggestion, format_timer};
use super::prompts::read_text;
use crate::records::{build_contact_change_record, build_contact_record};

/// Scanners need dark modules on a light background, whatever the terminal's colours are.
const BLACK_ON_WHITE: &str = "\x1b[30;107m";
const DEFAULT_COLOURS: &str = "\x1b[0m";

#[derive(Debug, clap::Args)]
pub(super) struct InviteArguments {
    /// The mailbox to invite to [default: the default mailbox]
    #[arg(long, value_name = "NAME")]
    mailbox: Option<String>,
    /// Show the QR code on stderr even if stdout is not a terminal
    #[arg(long)]
    qr: bool,
    /// Print an invitation for `join`, with which one person needs no network file and sends no link back
    #[arg(long, requires = "name")]
    single_use: bool,
    /// What you will call that person
    #[arg(long, requires = "single_use")]
    name: Option<String>,
    /// A voucher that pays for that person's messages. Anyone who sees the invitation can spend it
    #[arg(long, value_name = "CODE", requires = "single_use")]
    voucher: Option<String>,
}

#[derive(Debug, clap::Subcommand)]
pub(super) enum ContactCommand {
    /// Give a name to the owner of a contact link, or replace a contact's link and keep its history
    Add {
        /// A name of your choice
        name: String,
        /// The link, as pasted. Line breaks and surrounding text are ignored [default: a prompt, or stdin]
        link: Vec<String>,
        /// The mailbox from which you write to this contact [default: a new one for a published link, else the default]
        #[arg(long, value_name = "NAME")]
        mailbox: Option<String>,
    },
    /// Give a stranger the name that is suggested for it, once you know that it is that person
    Accept {
        /// The suggested name, or the stranger's own
        name: String,
    },
    /// List the contacts
    List,
    /// Change a contact's name
    Rename {
        /// The current name
        name: String,
        /// The new name
        new_name: String,
    },
    /// Print the safety number, which is equal on both devices unless someone is between them
    Verify {
        /// The contact's name
        name: String,
    },
    /// Discard the messages of a contact, who is not told. A group that either of you administers sees the other leave
    Block {
        /// The contact's name
        name: String,
    },
    /// Receive the messages of a blocked contact again
    Unblock {
        /// The contact's name
        name: String,
    },
    /// Erase a contact and the messages exchanged with it
    Remove {
        /// The contact's name
        name: String,
    },
}

pub(super) async fn print_invitation(context: &Context, arguments: InviteArguments) -> anyhow::Result<()> {
    let voucher = arguments.voucher.as_deref().map(str::parse).transpose()?;
    let (client, mailbox) = (open_client(context).await?, arguments.mailbox.as_deref());
    let link = match &arguments.name {
        Some(name) => client.create_invitation(name, voucher, mailbox).await?.encode(),
        None => client.get_link(mailbox)?.encode(&client.network_id()),
    };
    if arguments.single_use && voucher.is_none() {
        eprintln!("Without --voucher, only a person who has tokens or a voucher can use this invitation.");
    }
    if arguments.qr || (io::stdout().is_terminal() && !context.output.is_json) {
        let code = QrCode::with_error_correction_level(link.to_uppercase(), EcLevel::L)?;
        for line in code.render::<Dense1x2>().build().lines() {
            eprintln!("{BLACK_ON_WHITE}{line}{DEFAULT_COLOURS}");
        }
    }
    Ok(context.output.print_record(&json!({"link": link}), &link)?)
}

pub(super) async fn run_contact_command(context: &Context, command: ContactCommand) -> anyhow::Result<()> {
    let client = open_client(context).await?;
    match command {
        ContactCommand::Add { name, link, mailbox } => {
            let text = if link.is_empty() { read_text("link")? } else { link.join(" ") };
            let link = ContactLink::parse(&text, &client.network_id())?;
            let mailbox_count = client.list_mailboxes()?.len();
            print_changes(context.output, &client, || client.add_contact_to_mailbox(&name, &link, mailbox.as_deref()))?;
            if let Some(mailbox) = client.list_mailboxes()?.get(mailbox_count) {
                eprintln!(
                    "The link is public, so you write to it from a mailbox of its own: {}",
                    format_name(&mailbox.name)
                );
            }
        }
        ContactCommand::Accept { name } => {
            let name = client.accept_contact(&name)?;
            context.output.print_record(&json!({"name": name}), format!("Accepted {}.", format_name(&name)))?;
        }
        ContactCommand::List => print_contacts(context.output, &client)?,
        ContactCommand::Rename { name, new_name } => client.rename_contact(&name, &new_name)?,
        ContactCommand::Verify { name } => {
            let number = client.get_safety_number(&name)?;
            let text =
                format!("{number}\nCompare this with the number on the device of {name}, in person or by voice.");
            context.output.print_record(&json!({"name": name, "safety_number": number}), text)?;
        }
        ContactCommand::Block { name } => {
            client.block_contact(&name)?;
            // A block can end a membership, which the group must learn.
            client.send_move_notices(CHANGE_TIMEOUT).await?;
        }
        ContactCommand::Unblock { name } => print_changes(context.output, &client, || client.unblock_contact(&name))?,
        ContactCommand::Remove { name } => client.remove_contact(&name)?,
    }
    Ok(())
}

fn print_contacts(output: Output, client: &Client) -> anyhow::Result<()> {
    let mut names_by_skeleton = BTreeMap::new();
    for contact in client.list_contacts()? {
        let (name, mailbox) = (format_name(&contact.name), format_name(&contact.mailbox));
        let suggestion = format_suggestion(contact.suggested_name.as_deref());
        let timer = format_timer(contact.timer_seconds);
        let blocked = if contact.is_blocked { ", blocked" } else { "" };
        let conflict = if contact.has_conflict { ", claimed by a second party" } else { "" };
        let link_state = if contact.has_unacknowledged_move { ", may still have your old link" } else { "" };
        let revocation = match &contact.revoked_contact {
            Some(owner) => format!(", a revoked device of {}", format_name(owner)),
            None if contact.is_revoked => ", has revoked its device: messages wait for its new link".into(),
            None => String::new(),
        };
        let text = format!("{name}{suggestion} (mailbox {mailbox}{blocked}{revocation}{conflict}{link_state}{timer})");
        output.print_record(&build_contact_record(&contact, &client.network_id()), text)?;
        // Only an earlier release can have stored such a pair.
        if let Some(other_name) = names_by_skeleton.insert(compute_name_skeleton(&contact.name), contact.name.clone()) {
            let [first, second] = [&other_name, &contact.name].map(|name| name.escape_default());
            eprintln!("warning: the names \"{first}\" and \"{second}\" look alike: rename one of these contacts");
        }
    }
    Ok(client.confirm_contact_list()?)
}

/// Runs `operation`, and prints the changes of keys and timers that it reports.
fn print_changes(
    output: Output,
    client: &Client,
    operation: impl FnOnce() -> Result<(), gullwing_client::ClientError>,
) -> anyhow::Result<()> {
    let (sender, events) = mpsc::channel();
    client.set_event_handler(move |event| drop(sender.send(event)));
    operation()?;
    for event in events.try_iter() {
        match event {
            Event::ContactChanged(change) => print_contact_change(output, client, &change)?,
            Event::Delivered(delivery) => print_message(output, &delivery.message)?,
            _ => {}
        }
    }
    Ok(())
}

pub(super) fn print_contact_change(output: Output, client: &Client, change: &ContactChange) -> io::Result<()> {
    let (name, network_id) = (format_name(&change.name), client.network_id());
    let text = match change.reason {
        ContactChangeReason::Moved if change.is_recovery => {
            format!(
                "{name} has recovered on a new device. Distrust what the lost one wrote last: a thief may have had it."
            )
        }
        ContactChangeReason::Moved => format!(
            "The keys of {name} changed: it moved to a new mailbox. Compare safety numbers with `gullwing contact verify`."
        ),
        ContactChangeReason::Conflict => format!(
            "Conflict: {} also claims to be {name}, so one of the two has stolen keys. Messages to {name} wait. \
             Get the right link in person, and run `gullwing contact add` with it.",
            change.claimant.as_deref().map_or("a second device".into(), format_name)
        ),
        ContactChangeReason::Replaced => {
            format!("The keys of {name} changed. Its previous link was {}", change.other_link.encode(&network_id))
        }
    };
    output.print_record(&build_contact_change_record(change, &network_id), text)
}
