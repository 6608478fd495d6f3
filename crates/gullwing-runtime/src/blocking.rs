//! Waits inside synchronous calls that async tasks make.

use tokio::runtime::{Handle, RuntimeFlavor};

/// Runs `operation`, which waits for the disk or for a lock. The other tasks of this worker thread, such as those
/// of the links, move to another thread meanwhile.
pub fn run_blocking<T>(operation: impl FnOnce() -> T) -> T {
    match Handle::try_current().map(|runtime| runtime.runtime_flavor()) {
        Ok(RuntimeFlavor::MultiThread) => tokio::task::block_in_place(operation),
        _ => operation(),
    }
}
