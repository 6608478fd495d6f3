//! The public methods of [`crate::Client`].

mod backup;
pub(crate) mod contacts;
mod data_directory;
pub(crate) mod events;
pub(crate) mod files;
pub(crate) mod groups;
pub(crate) mod history;
mod invitations;
pub(crate) mod lists;
pub(crate) mod mailboxes;
mod outbox;
pub(crate) mod overview;
mod own_notices;
mod receive;
pub(crate) mod recovery;
pub(crate) mod retained_events;
pub(crate) mod send;
pub(crate) mod setup;
pub(crate) mod status;
mod timers;
mod tip_lines;
mod tokens;
