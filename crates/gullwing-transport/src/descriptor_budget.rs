//! Divides a validator's or issuer's limit on open files, so that no peer can take the descriptors that files need.

/// The descriptors for files, the runtimes, the monitoring endpoint and connections to validators.
const RESERVED_COUNT: usize = 256;

/// The most sockets of each kind.
#[derive(Debug, Clone, Copy)]
pub struct DescriptorBudget {
    /// Established incoming links.
    pub max_link_count: usize,
    /// Unfinished handshakes of incoming links. Half as many more may be about to close.
    pub max_handshake_count: usize,
    /// Each of a validator's probes, forwarding trials and consensus handshakes.
    pub max_auxiliary_count: usize,
}

impl DescriptorBudget {
    /// Returns the budget for `open_file_limit`, which is `None` if there is no limit.
    pub fn new(open_file_limit: Option<u64>) -> Self {
        let limit = open_file_limit.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX);
        let unit = (limit / 32).max(1);
        Self {
            max_link_count: limit.saturating_sub(6 * unit + RESERVED_COUNT).max(limit / 4),
            max_handshake_count: 2 * unit,
            max_auxiliary_count: unit,
        }
    }
}
