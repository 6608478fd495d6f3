//! The Gullwing client library: an identity with its contacts, mailboxes and messages.
//!
//! ```no_run
//! use std::path::Path;
//! use std::time::Duration;
//!
//! use gullwing_client::{Client, ClientOptions, ContactLink, Genesis, PollMode};
//!
//! # async fn run(passphrase: &str, voucher: &str, link: &str) -> Result<(), Box<dyn std::error::Error>> {
//! let genesis = Genesis::from_toml(&std::fs::read_to_string("network.toml")?)?;
//! let client = Client::create(Path::new("alice"), passphrase, genesis, ClientOptions::default()).await?;
//! client.add_voucher(&voucher.parse()?)?;
//! client.add_contact("bob", &ContactLink::parse(link, &client.network_id())?)?;
//!
//! let timeout = Duration::from_secs(20);
//! let report = client.send("bob", b"Hello", timeout).await?;
//! println!("{}: {:?}", report.id, report.status);
//!
//! for delivery in client.poll(PollMode::Full, timeout).await?.delivered {
//!     println!("{}: {}", delivery.message.contact, String::from_utf8_lossy(&delivery.message.body));
//! }
//! client.suspend();
//! # Ok(())
//! # }
//! ```
//!
//! Async methods use the network and need a Tokio runtime. Each commits its progress as it goes, so dropping its
//! future or killing the process loses nothing. The other methods only run a short local transaction.

mod api;
mod backup;
mod cipher;
mod client;
mod configured_sockets;
mod contacts;
mod conversations;
mod error;
mod event_log;
mod files;
mod groups;
mod history;
mod identities;
mod invitations;
mod limits;
mod lists;
mod message_options;
mod messaging;
mod migration;
mod model;
mod names;
mod options;
mod passphrase;
mod provisional_times;
mod received_ids;
mod scheduler;
mod search;
pub mod store;
mod timers;
mod unlisted;
mod unsent_texts;
mod withheld;

use gullwing_delivery::receive;
pub use gullwing_delivery::receive::{IncompleteCause, PollMode};
pub use gullwing_delivery::{send, tokens};
pub use gullwing_protocol::contact_link::ContactLink;
pub use gullwing_protocol::genesis::{Genesis, NetworkId};
pub use gullwing_protocol::identity::{RecoveryCode, RecoveryCodeError};
pub use gullwing_protocol::invitation::{Invitation, InvitationError};
pub use gullwing_protocol::message::{MAX_FILE_LENGTH, MessageId};
pub use gullwing_protocol::voucher::Voucher;
pub use gullwing_routing as routing;

pub use self::api::contacts::Contact;
pub use self::api::events::EventPage;
pub use self::api::files::{IncomingFile, OutgoingFile};
pub use self::api::groups::{Group, GroupMember};
pub use self::api::history::HistoryQuery;
pub use self::api::lists::BroadcastList;
pub use self::api::mailboxes::Mailbox;
pub use self::api::overview::{ConversationSummary, GroupSummary, Warning};
pub use self::api::recovery::{RecoveryOptions, RecoveryPlan, RecoveryReport};
pub use self::api::retained_events::{ConsumerRegistration, RetainedEvent};
pub use self::api::send::RecipientReport;
pub use self::api::setup::UnfinishedSetup;
pub use self::api::status::Status;
pub use self::cipher::StoreKey;
pub use self::client::Client;
pub use self::error::{ClientError, ErrorKind};
pub use self::identities::Retirement;
pub use self::messaging::messages::sort_deliveries;
pub use self::messaging::submission::SendOptions;
pub use self::model::content::{FileInfo, Notice};
pub use self::model::event::{
    ContactChange, ContactChangeReason, Delivery, Event, MissingMessage, OverlapWait, PendingMessage,
};
pub use self::model::group::GroupState;
pub use self::model::message::{DeliveryState, Message, MessageCopy, MessageDirection};
pub use self::model::send_report::{EnvelopeReport, OutboxEntry, SendReport, SendStatus};
pub use self::names::{clean_name, compute_name_skeleton, validate_name};
pub use self::options::ClientOptions;
pub use self::passphrase::{generate_passphrase, is_passphrase_guessable};
pub use self::routing::{DirectoryCache, Environment, RoutingOptions};
pub use self::scheduler::PollReport;
