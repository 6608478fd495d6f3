//! The relay crate's refusal checks, against relay processes.

#[path = "../../../gullwing-relay/tests/service/circuit.rs"]
mod circuit;
#[path = "../../../gullwing-relay/tests/service/envelope.rs"]
mod envelope;
mod flood;
#[path = "../../../gullwing-relay/tests/service/refusals.rs"]
mod refusals;

use gullwing::provision::Role;
use gullwing_issuer::load_token_signer;
use gullwing_protocol::directory::DirectoryView;
use gullwing_transport::host::Host;
use gullwing_transport::tls::TlsNetwork;

use self::envelope::Target;
use crate::harness::TestNetwork;

fn build_target(network: &TestNetwork) -> Target {
    let issuer_directory = &network.get_node(network.list_ids(Role::Issuer)[0]).node.data_directory;
    let epoch = network.get_epoch();
    Target {
        network: TlsNetwork::for_client(Host::default().sockets),
        directory: DirectoryView::from_genesis(&network.genesis),
        epoch,
        signer: load_token_signer(issuer_directory, epoch).unwrap(),
        // A new network has no old key, so this one's lifetime is violated at its other end.
        expired_signer: load_token_signer(issuer_directory, epoch + 1).unwrap(),
    }
}

#[tokio::test]
async fn refuses_unauthorized_access_invalid_tokens_and_a_sender_receipt() {
    let network = TestNetwork::start(&[]);
    let target = build_target(&network);
    refusals::check_mailbox_access(&target).await;
    refusals::check_tokens(&target).await;
    refusals::check_receipts(&target).await;
    assert_eq!(network.sum_relay_metric("stored_receipts"), 1);
}
