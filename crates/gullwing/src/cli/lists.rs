//! The `list` command.

use super::context::Context;
use super::identity::open_client;
use super::output::format_name;
use crate::records::build_list_record;

#[derive(Debug, clap::Subcommand)]
pub(super) enum ListCommand {
    /// Create a list to which `send` can write. Its members do not learn of each other
    Create {
        /// A name that no contact has
        name: String,
        /// The members
        #[arg(required = true, value_name = "CONTACT")]
        contacts: Vec<String>,
    },
    /// Add a member to a list
    Add {
        /// The list
        name: String,
        /// The contact
        contact: String,
    },
    /// Take a member off a list
    Drop {
        /// The list
        name: String,
        /// The member
        contact: String,
    },
    /// Show the members of one list, or of all
    Show {
        /// The list [default: all]
        name: Option<String>,
    },
    /// Remove a list. Its members and their messages stay
    Remove {
        /// The list
        name: String,
    },
}

pub(super) async fn run_list_command(context: &Context, command: ListCommand) -> anyhow::Result<()> {
    let client = open_client(context).await?;
    match command {
        ListCommand::Create { name, contacts } => client.create_broadcast_list(&name, &contacts)?,
        ListCommand::Add { name, contact } => client.add_list_member(&name, &contact)?,
        ListCommand::Drop { name, contact } => client.remove_list_member(&name, &contact)?,
        ListCommand::Show { name } => {
            for list in client.list_broadcast_lists(name.as_deref())? {
                let members = Vec::from_iter(list.members.iter().map(|name| format_name(name)));
                let text = format!("{}: {}", format_name(&list.name), members.join(", "));
                context.output.print_record(&build_list_record(&list), text)?;
            }
        }
        ListCommand::Remove { name } => client.remove_broadcast_list(&name)?,
    }
    Ok(())
}
