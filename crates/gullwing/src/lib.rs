//! Private messaging over untrusted relays: command line, daemon and local network.

// The default build finds dead code. The client-only build would also report the helpers of the omitted commands.
#![cfg_attr(not(feature = "operator"), allow(dead_code))]

/// Shadows [`std::eprintln`] in this crate. That macro panics if stderr is a closed pipe or a file on a full disk.
macro_rules! eprintln {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        _ = writeln!(std::io::stderr(), $($argument)*);
    }};
}

pub mod cli;
mod daemon;
#[cfg(feature = "operator")]
pub mod founding;
#[cfg(feature = "operator")]
pub mod localnet;
#[cfg(feature = "operator")]
pub mod monitoring_client;
#[cfg(feature = "operator")]
pub mod ports;
pub mod process;
#[cfg(feature = "operator")]
pub mod provision;
mod records;
mod ui;
