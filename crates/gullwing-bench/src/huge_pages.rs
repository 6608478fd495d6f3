//! Huge pages for the heap of a process that simulates thousands of devices.

#![expect(unsafe_code, reason = "madvise has no safe binding")]

/// The allocator reserves its arena as one mapping, which is longer than any other.
const MIN_ARENA_LENGTH: usize = 256 << 20;

/// Advises the kernel to back the allocator's arena with huge pages. The allocator is built without them, because they
/// would multiply the memory of an idle relay. A failure only costs CPU time (`journal/device-cpu.md`).
pub(crate) fn enable_huge_pages() {
    for line in std::fs::read_to_string("/proc/self/maps").unwrap_or_default().lines() {
        let mut bounds = line.split(['-', ' ']).map(|field| usize::from_str_radix(field, 16));
        if let (Some(Ok(start)), Some(Ok(end))) = (bounds.next(), bounds.next())
            && end - start >= MIN_ARENA_LENGTH
        {
            // SAFETY: `MADV_HUGEPAGE` changes neither the content nor the validity of any memory.
            unsafe { libc::madvise(std::ptr::without_provenance_mut(start), end - start, libc::MADV_HUGEPAGE) };
        }
    }
}
