//! Requests that no honest client makes: a sender's fetch, and a second receipt for one fragment.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Context as _;
use gullwing_client::SendReport;
use gullwing_client::routing::{CircuitKey, EventKind, Exchange, Router};
use gullwing_client::store::StoreError;
use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::directory::{Direction, RelayIndex};
use gullwing_protocol::envelope::open_envelope;
use gullwing_protocol::fragment::{Fragment, verify_fragment};
use gullwing_protocol::key_chain::KeyChain;
use gullwing_protocol::mailbox::{MailboxAddress, MailboxSecret};
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::request::{FragmentForm, MailboxAuthorization, Request, Response, ServedFragment};
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::TokenId;
use gullwing_transport::cell::Destination;
use gullwing_transport::host::Host;

use super::device::Device;
use super::{build_environment, derive_mailbox};
use crate::emulation::EmulatedSockets;
use crate::plan::Defect;
use crate::timeline::Endpoint;

const PAGE_LIMIT: u16 = 64;
/// The client's table whose values start with a mailbox secret and its key chain.
const SECRETS_TABLE: &str = "mailbox_secrets";

/// One mailbox address, reached through a router that is separate from the device's client.
struct RawMailbox {
    router: Router,
    epoch: Epoch,
    address: MailboxAddress,
}

impl RawMailbox {
    fn open_exchange(&self, direction: Direction) -> Exchange {
        self.router.open_exchange(CircuitKey::Mailbox { epoch: self.epoch, direction, address: self.address })
    }

    /// Asks `relays` for the first page, with an authorization that `signer` signs.
    fn start_fetch(&self, relays: &[RelayIndex], signer: &MailboxSecret) -> Exchange {
        let mut exchange = self.open_exchange(Direction::Receive);
        for &index in relays {
            let (key, address) = (signer.derive_epoch_key(&self.router.network_id(), self.epoch), self.address);
            exchange.submit(Destination::Relay(index), move |binding| Request::Fetch {
                authorization: MailboxAuthorization { address, ..key.sign_authorization(&binding) },
                start: TokenPrefix::MIN,
                last_byte: u8::MAX,
                limit: PAGE_LIMIT,
                lease_s: 0,
                cover: Default::default(),
                form: FragmentForm::Full,
            });
        }
        exchange
    }

    /// Sends each request to its relay, and returns how many were answered with `Saved`.
    async fn submit_requests(&self, direction: Direction, requests: Vec<(RelayIndex, Request)>) -> u64 {
        let mut exchange = self.open_exchange(direction);
        for (relay, request) in requests {
            exchange.submit(Destination::Relay(relay), move |_| request.clone());
        }
        collect_responses(exchange).await.1.iter().filter(|response| **response == Response::Saved).count() as u64
    }
}

/// Returns the fragments and the final responses of `exchange`.
async fn collect_responses(mut exchange: Exchange) -> (Vec<Fragment>, Vec<Response>) {
    let (mut fragments, mut responses) = (Vec::new(), Vec::new());
    while let Some(event) = exchange.next_event().await {
        match event.kind {
            EventKind::Fragment(ServedFragment::Full(fragment)) => fragments.push(*fragment),
            EventKind::Completed(response) => responses.push(response),
            _ => {}
        }
    }
    (fragments, responses)
}

impl Device {
    /// The traffic of the returned mailbox is not counted in `bytes_per_device`.
    fn open_raw_mailbox(&self, owner: &MailboxSecret, epoch: Epoch) -> Result<RawMailbox, StoreError> {
        let endpoint = Endpoint::Device(self.index);
        let sockets = Arc::new(EmulatedSockets::new(Arc::clone(self.emulator()), endpoint, Arc::default()));
        let host = Host { clock: self.emulator().build_clock(Endpoint::Service), sockets };
        let router = Router::open(build_environment(host, &self.worker.directory_cache))?;
        Ok(RawMailbox { address: owner.keys().derive_address(&router.network_id(), epoch), router, epoch })
    }

    /// Requests the mailbox of a saved message from its relays, with the sender's own key.
    pub(super) async fn probe_mailbox(&self, recipient: MailboxSecret, report: &SendReport) -> anyhow::Result<()> {
        let (plan, Some(envelope)) = (&self.emulator().plan, report.envelopes.first()) else { return Ok(()) };
        let mailbox = self.open_raw_mailbox(&recipient, envelope.epoch)?;
        let find_relay = |id| Some(mailbox.router.get_directory().find_relay(id)?.index);
        if !envelope.relays.iter().all(|id| find_relay(id).is_some()) {
            // On failure, the probe goes to the relays that the genesis directory lists.
            mailbox.router.synchronize().await.ok();
        }
        let is_leaked = plan.defect == Some(Defect::LeakMailboxSecret);
        let signer = if is_leaked { recipient } else { derive_mailbox(plan.workload.seed, self.index) };
        let relays: Vec<_> = envelope.relays.iter().filter_map(find_relay).collect();
        let (fragments, responses) = collect_responses(mailbox.start_fetch(&relays, &signer)).await;
        let mut records = self.worker.records.lock();
        records.probe_count += u64::from(!responses.is_empty());
        records.unauthorized_fetch_count += u64::from(!fragments.is_empty());
        Ok(())
    }

    fn read_secrets(&self) -> anyhow::Result<(MailboxSecret, KeyChain)> {
        let records = self.store().read(|transaction| transaction.list_records(SECRETS_TABLE, 1))?;
        let (_, value) = records.first().with_context(|| format!("the client's table {SECRETS_TABLE} is empty"))?;
        Ok(borsh::BorshDeserialize::deserialize(&mut &**value)?)
    }

    /// Fetches the current mailbox before the client deletes it. The returned future copies each fragment to a
    /// relay further down the list, and pays that relay too.
    pub(super) async fn prepare_duplicate_receipts(&self) -> anyhow::Result<impl Future<Output = ()> + use<>> {
        let (secret, key_chain) = self.read_secrets()?;
        let mailbox = self.open_raw_mailbox(&secret, self.emulator().plan.get_epoch(self.emulator().clock.now()))?;
        let directory = mailbox.router.get_directory();
        let coding = directory.parameters().coding;
        let group = compute_placement_group(mailbox.epoch, &mailbox.address, directory.parameters().group_count);
        let find_relay = |index: &RelayIndex| Some((*index, directory.get_relay(*index)?.node.id));
        let relays: Vec<_> =
            directory.get_placement(mailbox.epoch, group).preference_list.iter().filter_map(find_relay).collect();
        let (holders, spares) = relays.split_at(relays.len().min(coding.fragment_count.into()));

        let mut envelopes: BTreeMap<TokenId, Vec<_>> = BTreeMap::new();
        let holders: Vec<_> = holders.iter().map(|&(index, _)| index).collect();
        let (fragments, _) = collect_responses(mailbox.start_fetch(&holders, &secret)).await;
        for fragment in fragments.into_iter().filter_map(|fragment| verify_fragment(fragment, coding).ok()) {
            envelopes.entry(fragment.manifest.public.token.compute_id()).or_default().push(fragment);
        }
        let (mut puts, mut receipts) = (Vec::new(), Vec::new());
        for fragments in envelopes.into_values() {
            let Ok(envelope) = open_envelope(&fragments, coding, &secret, &key_chain) else { continue };
            for (fragment, (relay, relay_id)) in fragments.into_iter().zip(spares) {
                let receipt = envelope.receipt_signer.sign_receipt(fragment.index, relay_id);
                let record = ReceiptRecord { manifest: fragment.manifest.public.clone(), receipt };
                receipts.push((*relay, Request::SubmitReceipt(Box::new(record))));
                puts.push((*relay, Request::Put(Box::new(fragment.into_inner()))));
            }
        }
        let worker = Arc::clone(&self.worker);
        Ok(async move {
            mailbox.submit_requests(Direction::Send, puts).await;
            let accepted_count = mailbox.submit_requests(Direction::Receive, receipts).await;
            worker.records.lock().duplicate_receipt_count += accepted_count;
        })
    }
}
