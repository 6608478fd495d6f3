//! The erasure of memory that is no longer in use, so that a copy of the process shows only its current state.

use std::alloc::{GlobalAlloc, Layout};
use std::time::Duration;

/// The system allocator takes 7% of a relay's CPU time.
#[global_allocator]
static ALLOCATOR: ZeroingAllocator<mimalloc::MiMalloc> = ZeroingAllocator(mimalloc::MiMalloc);

const STACK_ERASURE_INTERVAL: Duration = Duration::from_secs(3);
/// Exceeds the stack that a relay's tasks use.
const ERASED_STACK_LENGTH: usize = 256 << 10;

/// Zeroes each block before it is freed. The default `realloc` copies and then frees, so it leaves no copy either.
struct ZeroingAllocator<A>(A);

#[expect(unsafe_code, reason = "an allocator has no safe interface")]
// SAFETY: Every call is forwarded to an allocator with its arguments unchanged.
unsafe impl<A: GlobalAlloc> GlobalAlloc for ZeroingAllocator<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The contract is the caller's.
        unsafe { self.0.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The contract is the caller's.
        unsafe { self.0.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: `pointer` is a live block of `layout` that the caller no longer uses.
        unsafe {
            pointer.write_bytes(0, layout.size());
            // The compiler may otherwise remove a write that precedes a deallocation.
            zeroize::optimization_barrier(&pointer);
            self.0.dealloc(pointer, layout);
        }
    }
}

/// Periodically zeroes what returned calls have left on the stack. As a task of a runtime with one thread, it covers the
/// frames of all other tasks.
pub(crate) async fn erase_stack_periodically() {
    loop {
        tokio::time::sleep(STACK_ERASURE_INTERVAL).await;
        zeroize::zeroize_stack::<ERASED_STACK_LENGTH>();
    }
}

#[cfg(test)]
#[expect(unsafe_code, reason = "an allocator has no safe interface")]
mod tests {
    use std::alloc::System;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    /// Counts the freed blocks that are all zeros.
    #[derive(Default)]
    struct CountingAllocator(AtomicUsize);

    // SAFETY: Every call is forwarded to the system allocator.
    unsafe impl GlobalAlloc for CountingAllocator {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            // SAFETY: The contract is the caller's.
            unsafe { System.alloc(layout) }
        }

        unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
            // SAFETY: The block is live, and the test has initialized it.
            unsafe {
                let is_zeroed = std::slice::from_raw_parts(pointer, layout.size()).iter().all(|&byte| byte == 0);
                self.0.fetch_add(is_zeroed.into(), Ordering::Relaxed);
                System.dealloc(pointer, layout);
            }
        }
    }

    #[test]
    fn zeroes_a_block_that_is_moved_or_freed() {
        let allocator = ZeroingAllocator(CountingAllocator::default());
        // SAFETY: Each block is used within its layout until it is reallocated or freed.
        unsafe {
            let first_pointer = allocator.alloc(Layout::new::<[u8; 100]>());
            first_pointer.write_bytes(7, 100);
            let second_pointer = allocator.realloc(first_pointer, Layout::new::<[u8; 100]>(), 60);
            assert_eq!(std::slice::from_raw_parts(second_pointer, 60), [7; 60]);
            allocator.dealloc(second_pointer, Layout::new::<[u8; 60]>());
        }
        assert_eq!(allocator.0.0.into_inner(), 2);
    }
}
