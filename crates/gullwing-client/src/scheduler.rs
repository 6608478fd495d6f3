//! The order of polls, retries and reports.

mod delivery_queue;
mod follow;
mod inbox;
mod poll;
mod poll_report;
mod reports;

pub(crate) use self::delivery_queue::DeliveryQueue;
pub(crate) use self::follow::run_follower;
pub(crate) use self::inbox::ClientInbox;
pub(crate) use self::poll::{receive_messages, run_poll};
pub use self::poll_report::PollReport;
