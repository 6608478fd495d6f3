//! The client's side of the onion transport: guards, circuits, the directory and the corrected clock.
//!
//! A [`Router`] opens [`Exchange`]s, which deliver requests on a circuit and fail over between guards and middles. The
//! crate knows requests and responses, and nothing of messages or contacts. `docs/routing.md` defines its terms.
//!
//! Each layer uses only those above it in this table:
//!
//! | Modules | Job |
//! | --- | --- |
//! | `timers`, `sample`, `overlap`, `budget`, `refusals`, `delay`, `window`, `device_network`, `guard_link`, `link_table`, `path`, `circuit` | The parts of the state |
//! | `context`, `directory_pushes`, `guard_selection`, `roles` | What all exchanges share, and the choice of a guard and a middle |
//! | `request`, `retry`, `request_table`, `state` | Requests, and the retry policy |
//! | `driver`, `router`, `exchange`, `revocations` | The lock, tasks, sleeps and network |
//!
//! All but the last layer are synchronous: they take an event and the time, and queue cells, events and tasks.

mod budget;
mod certified_time;
mod checked_time;
mod circuit;
mod circuit_id;
mod clock;
mod context;
mod delay;
mod device_network;
mod directory;
mod directory_pushes;
mod driver;
mod error;
mod exchange;
mod guard_link;
mod guard_selection;
mod guard_set;
mod link_table;
mod options;
mod overlap;
mod page_log;
mod path;
mod refusals;
mod request;
mod request_table;
mod retry;
pub mod revocations;
mod roles;
mod router;
mod sample;
mod state;
mod suspension;
mod timers;
mod window;

pub use self::budget::Priority;
pub use self::checked_time::CheckedTime;
pub use self::circuit_id::CircuitKey;
pub use self::clock::ClockReading;
pub use self::directory::DirectoryCache;
pub use self::error::RoutingError;
pub use self::exchange::Exchange;
pub use self::options::RoutingOptions;
pub use self::overlap::Overlap;
pub use self::request::{Event, EventKind, RequestId};
pub use self::router::{Environment, PushRequirement, Router};
