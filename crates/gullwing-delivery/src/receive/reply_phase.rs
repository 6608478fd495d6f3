//! Which delivery of a round the guards of a reply avoid.

use std::sync::Arc;

use gullwing_protocol::time::Epoch;
use gullwing_routing::Router;
use parking_lot::Mutex;

/// The newest past epoch from which the fetches of one round have delivered. A reply can avoid the storage of only one
/// such epoch, and most likely answers the newest, in whichever order the fetches commit.
#[derive(Clone, Default)]
pub(super) struct ReplyPhase(Arc<Mutex<Epoch>>);

impl ReplyPhase {
    pub(super) fn record_delivery(&self, router: &Router, epoch: Epoch) {
        let mut newest_epoch = self.0.lock();
        // No reply uses the phase of the current epoch.
        if epoch >= *newest_epoch && epoch.phase() != router.get_current_epoch().phase() {
            *newest_epoch = epoch;
            if let Err(error) = router.record_delivery(epoch) {
                tracing::warn!(%error, "the time of a delivery was not saved");
            }
        }
    }
}
