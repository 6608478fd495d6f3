//! Polls and subscriptions.
//!
//! | Term | Meaning |
//! | --- | --- |
//! | Address | One mailbox in one epoch. It has its own circuit and its own stored `progress`. |
//! | `plan` | What to ask about one address. |
//! | `address_fetch` | A *fetch*: the requests of one plan, which list, commit and acknowledge its `envelopes`. |
//! | Source | One storage relay of a fetch. |
//! | `round` | Fetches that start together. `poll` runs one for all mailboxes, and `follow` repeats one for each. |
//! | Deferred | Said of a relay that the `assignment` leaves to a later fetch, because it has another role in the round. |
//! | Pending | Said of an envelope or message of which too little has arrived. |
//!
//! No module imports one of a later group in this list.

// Records and values.
mod absence;
mod acknowledgement;
mod address;
mod backlog_locks;
mod closure;
mod deferral;
mod departures;
mod failures;
mod key_cache;
mod matching;
mod old_epochs;
mod poll_gate;
mod preparation;
mod progress;
mod receiver;
mod recent_listings;
mod reply_phase;
mod report;
mod retry_schedule;
mod superseded;
mod time_limit;
pub(crate) mod visibility;
mod withheld_parts;

// Planning.
mod assignment;
mod cover;
mod plan;
mod replacement_holders;

// One address.
mod address_fetch;
mod assembler;
mod envelopes;

// Several addresses.
mod deferred_fetches;
mod expiry;
mod follow;
mod follower_deferrals;
mod poll;
mod round;
mod search;

pub use self::deferral::get_max_delay;
pub use self::envelopes::{count_discarded_envelopes, delete_parts};
pub use self::follow::Follower;
pub use self::progress::clear_final_responses;
pub use self::receiver::{ReceiveState, Receiver};
pub use self::report::{IncompleteCause, PollMode, PollOutcome};
pub use self::superseded::{count_lost_envelopes, delete_tag_keys, take_lost_envelopes};
