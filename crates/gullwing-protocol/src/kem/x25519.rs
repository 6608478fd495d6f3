//! AWS-LC's X25519 through its C interface. The binding in `aws-lc-rs` allocates three objects for each agreement, and
//! first tries to parse the peer's key as DER (`journal/device-cpu.md`).

#![expect(unsafe_code, reason = "X25519 on plain arrays has no safe binding")]

use crate::secret::Secret;

/// Returns the public half of `private_key`.
pub(crate) fn compute_public_key(private_key: &Secret) -> [u8; 32] {
    aws_lc_rs::init();
    let mut public_key = [0; 32];
    // SAFETY: the function reads and writes 32 bytes, which is the length of both arrays.
    unsafe { aws_lc_sys::X25519_public_from_private(public_key.as_mut_ptr(), private_key.as_bytes().as_ptr()) };
    public_key
}

/// Returns the agreement of `private_key` and `peer_key`, or `None` if `peer_key` has low order.
pub(crate) fn compute_shared_point(private_key: &Secret, peer_key: &[u8; 32]) -> Option<Secret> {
    aws_lc_rs::init();
    let mut point = Secret::new([0; 32]);
    // SAFETY: the function reads and writes 32 bytes, which is the length of all three arrays.
    let status = unsafe {
        aws_lc_sys::X25519(point.as_bytes_mut().as_mut_ptr(), private_key.as_bytes().as_ptr(), peer_key.as_ptr())
    };
    (status == 1).then_some(point)
}
