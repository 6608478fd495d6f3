//! Keeps the relay registered and active on the ledger, and its directory current.
//!
//! Nothing here is on a message's path: while no validator answers, the relay works on the directory that it has.

mod directory_sync;
mod registration;

use std::sync::Arc;

use gullwing_protocol::directory::{DirectoryView, NodeDescriptor};
use gullwing_protocol::signature::{NodeId, SigningKey};
use gullwing_runtime::disk::Disk;
use gullwing_transport::ledger_client::LedgerClient;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub use self::directory_sync::{DIRECTORY_FILE_NAME, encode_directory_cache, load_directory};
pub use self::registration::{MembershipStatus, Registration};

/// The inputs of [`run_membership`].
pub struct MembershipContext {
    /// The relay's identity key.
    pub identity: SigningKey,
    /// The key of the account that pays the bond.
    pub operator_key: SigningKey,
    /// The keys and address that the directory should list.
    pub node: NodeDescriptor,
    /// A client whose links prove `identity`.
    pub ledger: LedgerClient,
    /// Where the directory is cached.
    pub disk: Arc<dyn Disk>,
    /// Starts with the result of [`load_directory`], and receives each newer version.
    pub directory: watch::Sender<Arc<DirectoryView>>,
    /// Receives the relay's state on the ledger.
    pub status: watch::Sender<MembershipStatus>,
    /// When cancelled, the relay leaves the directory for good.
    pub retirement: CancellationToken,
}

/// Returns a fraction that is uniform over relays. All get a directory version at once, and each postpones the work that
/// can wait by this share of its period, so that the relays of one host or one path do not stall together.
pub(crate) fn derive_stagger(id: &NodeId) -> f64 {
    f64::from(id.0[0]) / 256.0
}

/// Registers, sends heartbeats and follows the directory until the future is dropped.
pub async fn run_membership(context: MembershipContext) {
    futures::join!(
        context.retirement.run_until_cancelled(context.ledger.send_heartbeats()),
        registration::maintain_registration(&context),
        directory_sync::cache_directory(
            &*context.disk,
            context.directory.subscribe(),
            derive_stagger(&context.node.id)
        ),
        directory_sync::follow_directory(&context.ledger, &context.directory),
    );
}
