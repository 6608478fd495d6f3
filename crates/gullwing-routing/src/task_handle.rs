//! The ownership of a task that the state has requested and the driver runs.

use futures::future::{AbortHandle, AbortRegistration};

/// Stops its task when it is dropped.
pub(crate) struct TaskHandle(AbortHandle);

impl TaskHandle {
    pub fn new() -> (Self, AbortRegistration) {
        let (handle, registration) = AbortHandle::new_pair();
        (Self(handle), registration)
    }
}

impl Drop for TaskHandle {
    fn drop(&mut self) {
        self.0.abort();
    }
}
