//! Private messaging over untrusted relays: command line, daemon and local network.

/// Shadows [`std::eprintln`] in this crate. That macro panics if stderr is a closed pipe or a file on a full disk.
macro_rules! eprintln {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        _ = writeln!(std::io::stderr(), $($argument)*);
    }};
}

pub mod cli;
mod daemon;
pub mod founding;
pub mod localnet;
pub mod monitoring_client;
pub mod ports;
pub mod process;
pub mod provision;
mod records;
mod ui;
