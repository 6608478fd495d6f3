//! The order of polls, retries and reports.

mod attempt;
mod erasure;
mod file_attempt;
mod follow;
mod future_epochs;
mod inbox;
mod maintenance;
mod outbox_task;
mod poll;
mod poll_report;
mod reports;
mod retry;
mod send_markers;

pub(crate) use self::attempt::read_clocks;
pub(crate) use self::erasure::{
    erase_before_read, erase_by_proven_time, erase_expired_messages, read_unexpired, settle_times,
};
pub(crate) use self::follow::run_follower;
pub(crate) use self::inbox::ClientInbox;
pub(crate) use self::maintenance::synchronize_groups;
pub(crate) use self::poll::{PollTarget, run_poll};
pub use self::poll_report::PollReport;
pub(crate) use self::reports::get_last_complete_poll;
pub(crate) use self::retry::{RetryPolicy, attempt_messages, build_pending_report, run_attempts};
