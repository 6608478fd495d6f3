//! An operator that asks the ledger for a new onion key in every directory version. The key that opens a request would
//! then show when its client last updated its directory.

use std::time::Duration;

use gullwing_ledger::Rejection;
use gullwing_ledger::transaction::{Action, Transaction};
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_protocol::signature::SigningKey;
use gullwing_transport::ledger_client::LedgerError;
use gullwing_transport::onion::OnionSecret;

use super::observer::Record;
use crate::simulate::world::World;

/// The shortest time between directory versions.
const ROTATION_INTERVAL_MS: u64 = 15_000;

/// Returns a future that keeps asking for new keys for the first relay, and ends if the ledger does not refuse one as a
/// changed key.
pub(super) fn rotate_onion_keys(world: &mut World) -> impl Future<Output = anyhow::Error> + use<> {
    let (ledger, identity, mut rng) = (world.ledger.clone(), world.keys.relays[0].identity.clone(), world.fork_rng());
    let node = world.genesis.directory.relays[0].node.clone();
    async move {
        loop {
            tokio::time::sleep(Duration::from_millis(ROTATION_INTERVAL_MS)).await;
            let onion_key = OnionSecret::derive(&SigningKey::generate(&mut rng)).public_key();
            let action = Action::UpdateNode { node: NodeDescriptor { onion_key, ..node.clone() }, sequence: 0 };
            match ledger.submit_transaction(&Transaction::sign(action, &identity, ledger.network_id())).await {
                Err(LedgerError::Rejected(Rejection::OnionKeyChanged)) => {}
                result => return anyhow::anyhow!("a new onion key had the result {result:?}, expected a rejection"),
            }
        }
    }
}

/// Returns `record` as it would be if the ledger had published each of its operator's keys.
pub(super) fn add_key_dates(mut record: Record) -> Record {
    for trace in record.values_mut() {
        let get_key_midpoint = |time_ms| time_ms - time_ms % ROTATION_INTERVAL_MS + ROTATION_INTERVAL_MS / 2;
        trace.key_date_ms = trace.directory_update_ms.map(get_key_midpoint);
    }
    record
}
