//! Puts, pages, pushes, receipts and the calendar of a mailbox.

use std::time::Duration;

use bytesize::ByteSize;
use gullwing_protocol::compact::{ProofNonce, TokenPrefix};
use gullwing_protocol::cover::{CoverRequest, Padding};
use gullwing_protocol::directory::Direction;
use gullwing_protocol::fragment::EnvelopeId;
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::request::{FragmentForm, Refusal, Request, Response, ServedFragment};

use crate::circuit::{build_fetch, wait_until};
use crate::network::TestNetwork;
use crate::refusals::assert_refused;

#[tokio::test]
async fn pages_a_backlog_in_token_order() {
    let TestNetwork { target, .. } = &TestNetwork::start().await;
    let mailbox = target.create_mailbox();
    let mut expected_ids = Vec::new();
    for _ in 0..70 {
        expected_ids.push(target.store_envelope(&mailbox).await.id);
    }
    expected_ids.sort();
    let mut circuit = target.open_circuit(Direction::Receive, &mailbox.storage).await;
    let first = circuit.fetch_page(&mailbox.key, TokenPrefix::MIN, 0).await;
    let second = circuit.fetch_page(&mailbox.key, first.next_start.unwrap(), 0).await;
    assert_eq!((first.fragments.len(), second.next_start), (64, None));
    let fragments = first.fragments.iter().chain(&second.fragments);
    assert!(fragments.map(|fragment| fragment.manifest.public.token.compute_id()).eq(expected_ids));
}

#[tokio::test]
async fn pushes_only_the_fragments_of_the_subscribed_mailbox() {
    let TestNetwork { target, .. } = &TestNetwork::start().await;
    let mailbox = target.create_mailbox();
    let mut circuit = target.open_circuit(Direction::Receive, &mailbox.storage).await;
    assert_eq!(circuit.fetch_page(&mailbox.key, TokenPrefix::MIN, 600).await.fragments, []);
    let other = std::iter::repeat_with(|| target.create_mailbox()).find(|other| other.storage == mailbox.storage);
    target.store_envelope(&other.unwrap()).await;
    let fragment = target.store_envelope(&mailbox).await.fragments.remove(0);
    assert_eq!(circuit.receive_response().await, Ok(Response::Push(ServedFragment::Full(Box::new(fragment)))));
}

#[tokio::test]
async fn pads_a_page_pushes_cover_and_deletes_nothing_for_its_acknowledgement() {
    let TestNetwork { target, .. } = &TestNetwork::start().await;
    let mailbox = target.create_mailbox();
    let fragment = target.store_envelope(&mailbox).await.fragments.remove(0);
    // Until the relay has caught up, it would refuse the fetch below.
    target.open_circuit(Direction::Receive, &mailbox.storage).await.fetch_fragments(&mailbox.key).await;
    let mut circuit = target.open_circuit(Direction::Receive, &mailbox.storage).await;
    assert_eq!(
        circuit.exchange_request(&Request::AcknowledgeCover(None, Padding::new(EnvelopeId([1; _])))).await,
        Ok(Response::Refused(Refusal::Unauthorized))
    );
    let (authorization, cover) =
        (circuit.sign_authorization(&mailbox.key), CoverRequest::new(2, [std::time::Duration::from_millis(50)]));
    let (form, coding) = (FragmentForm::Compact, Coding { required_count: 3, fragment_count: 5 });
    circuit
        .send_request(&Request::Fetch {
            authorization,
            start: TokenPrefix::MIN,
            last_byte: u8::MAX,
            limit: 8,
            lease_s: 60,
            cover,
            form,
        })
        .await;
    let mut expected_responses = vec![
        Response::Fragment(form.convert_fragment(&fragment, coding)),
        Response::FetchEnd { fragment_count: 2, next_start: None, status: Default::default(), hint_age_s: 0 },
    ];
    expected_responses
        .extend(cover.list_page_padding(1).map(|index| Response::Fragment(form.build_cover(index, coding))));
    expected_responses.extend(cover.list_pushes().map(|(_, index)| Response::Push(form.build_cover(index, coding))));
    for _ in 0..4 {
        let mut response = circuit.receive_response().await.unwrap();
        if let Response::FetchEnd { status, hint_age_s, .. } = &mut response {
            assert!(!status.is_final());
            (*status, *hint_age_s) = Default::default();
        }
        expected_responses.retain(|expected| *expected != response);
    }
    assert_eq!(expected_responses, []);
    assert_eq!(
        circuit.exchange_request(&Request::AcknowledgeCover(None, Padding::new(EnvelopeId([1; _])))).await,
        Ok(Response::Saved)
    );
    assert_eq!(circuit.fetch_page(&mailbox.key, TokenPrefix::MIN, 0).await.fragments, [fragment]);
}

#[tokio::test]
async fn sends_the_proofs_of_a_page_and_their_cover_in_one_response() {
    let TestNetwork { target, .. } = &TestNetwork::start().await;
    let mailbox = target.create_mailbox();
    let fragment = target.store_envelope(&mailbox).await.fragments.remove(0);
    let mut circuit = target.open_circuit(Direction::Receive, &mailbox.storage).await;
    circuit.fetch_fragments(&mailbox.key).await;
    let (form, coding) = (FragmentForm::Proof(ProofNonce([1; _])), Coding { required_count: 3, fragment_count: 5 });
    let (authorization, cover) = (circuit.sign_authorization(&mailbox.key), CoverRequest::new(2, []));
    let (start, last_byte) = (TokenPrefix::MIN, u8::MAX);
    let request = Request::Fetch { authorization, start, last_byte, limit: 8, lease_s: 0, cover, form };
    let Ok(Response::ProofPage { proofs, next_start: None, .. }) = circuit.exchange_request(&request).await else {
        panic!("the response is not the only page of proofs");
    };
    assert_eq!(proofs, [form.convert_fragment(&fragment, coding), form.build_cover(1, coding)]);
}

#[tokio::test]
async fn renews_a_lease_only_on_a_channel_that_the_mailbox_has_authorized() {
    let TestNetwork { target, .. } = &TestNetwork::start().await;
    let mailbox = target.create_mailbox();
    let mut circuit = target.open_circuit(Direction::Receive, &mailbox.storage).await;
    let renewal = Request::RenewLease { lease_s: 60, cover: CoverRequest::new(0, [std::time::Duration::from_secs(1)]) };
    assert_eq!(circuit.exchange_request(&renewal).await, Ok(Response::Refused(Refusal::Unauthorized)));
    circuit.fetch_fragments(&mailbox.key).await;
    assert!(matches!(circuit.exchange_request(&renewal).await, Ok(Response::FetchEnd { fragment_count: 0, .. })));
    assert!(circuit.receive_response().await.unwrap().is_push());
}

#[tokio::test(start_paused = true)]
async fn erases_an_authorization_100_s_after_its_lease_and_accepts_it_again() {
    let TestNetwork { target, .. } = &TestNetwork::start().await;
    let mailbox = target.create_mailbox();
    let mut circuit = target.open_circuit(Direction::Receive, &mailbox.storage).await;
    let build_renewal = |lease_s| Request::RenewLease { lease_s, cover: CoverRequest::default() };
    for _ in 0..2 {
        circuit.fetch_fragments(&mailbox.key).await;
        for (idle_s, lease_s) in [(55, 120), (175, 0)] {
            tokio::time::sleep(Duration::from_secs(idle_s)).await;
            assert!(matches!(circuit.exchange_request(&build_renewal(lease_s)).await, Ok(Response::FetchEnd { .. })));
        }
        tokio::time::sleep(Duration::from_secs(100)).await;
        assert_eq!(circuit.exchange_request(&build_renewal(0)).await, Ok(Response::Refused(Refusal::Unauthorized)));
    }
}

#[tokio::test]
async fn pushes_cover_in_the_form_of_the_latest_lease() {
    let TestNetwork { target, .. } = &TestNetwork::start().await;
    let mailbox = target.create_mailbox();
    let mut circuit = target.open_circuit(Direction::Receive, &mailbox.storage).await;
    circuit.fetch_fragments(&mailbox.key).await;
    let cover = CoverRequest::new(0, [std::time::Duration::from_secs(3)]);
    for (form, cover) in [(FragmentForm::Compact, cover), (FragmentForm::Full, cover.without_pushes())] {
        let (authorization, start) = (circuit.sign_authorization(&mailbox.key), TokenPrefix::MIN);
        circuit
            .send_request(&Request::Fetch {
                authorization,
                start,
                last_byte: u8::MAX,
                limit: 8,
                lease_s: 60,
                cover,
                form,
            })
            .await;
    }
    for _ in 0..2 {
        assert!(matches!(circuit.receive_response().await, Ok(Response::FetchEnd { fragment_count: 0, .. })));
    }
    let (_, envelope_index) = cover.list_pushes().next().unwrap();
    let fragment = FragmentForm::Full.build_cover(envelope_index, Coding { required_count: 3, fragment_count: 5 });
    assert_eq!(circuit.receive_response().await, Ok(Response::Push(fragment)));
}

#[tokio::test]
async fn refuses_a_corrupt_fragment_and_a_put_outside_the_preference_list() {
    let TestNetwork { target, .. } = &TestNetwork::start().await;
    let mailbox = target.create_mailbox();
    let mut fragment = Box::new(target.seal_envelope(&mailbox).fragments.remove(0));
    let members = &target.directory.get_placement(target.epoch, mailbox.group).members;
    let mut relays = target.directory.directory().relays.iter();
    let unlisted = relays.find(|relay| relay.class.phase == target.epoch.phase() && !members.contains(&relay.index));
    let mut circuit = target.open_circuit(Direction::Send, unlisted.unwrap()).await;
    assert_refused(&mut circuit, Request::Put(fragment.clone()), Refusal::NotCandidate).await;
    fragment.data[0] ^= 1;
    let mut circuit = target.open_circuit(Direction::Send, &mailbox.storage).await;
    assert_refused(&mut circuit, Request::Put(fragment), Refusal::Invalid).await;
}

#[tokio::test]
async fn acknowledges_idempotently_and_does_not_restore_a_deleted_fragment() {
    let TestNetwork { target, .. } = &TestNetwork::start().await;
    let mailbox = target.create_mailbox();
    let envelope = target.store_envelope(&mailbox).await;
    let mut circuit = target.open_circuit(Direction::Receive, &mailbox.storage).await;
    let mut sender = target.open_circuit(Direction::Send, &mailbox.storage).await;
    for _ in 0..2 {
        let receipt = envelope.receipt_signer.sign_receipt(0, &mailbox.storage.node.id);
        assert_eq!(circuit.acknowledge_envelope(&mailbox.key, envelope.target, Some(receipt)).await, Response::Saved);
        assert_eq!(sender.put_fragment(&envelope.fragments[0]).await, Ok(Response::Saved));
        assert_eq!(circuit.fetch_fragments(&mailbox.key).await, []);
    }
}

#[tokio::test]
async fn accepts_a_compact_acknowledgement_only_on_the_owner_channel() {
    let TestNetwork { target, .. } = &TestNetwork::start().await;
    let mailbox = target.create_mailbox();
    let envelope = target.store_envelope(&mailbox).await;
    let receipt = Box::new(envelope.receipt_signer.sign_receipt(0, &mailbox.storage.node.id));
    let request = Request::AcknowledgeCompact(mailbox.key.sign_tombstone(envelope.target), receipt);
    let mut circuit = target.open_circuit(Direction::Receive, &mailbox.storage).await;
    assert_refused(&mut circuit, request.clone(), Refusal::Unauthorized).await;
    circuit.fetch_fragments(&target.create_mailbox().key).await;
    assert_refused(&mut circuit, request.clone(), Refusal::Unauthorized).await;

    assert_eq!(circuit.fetch_fragments(&mailbox.key).await, envelope.fragments[..1]);
    for _ in 0..2 {
        assert_eq!(circuit.exchange_request(&request).await, Ok(Response::Saved));
    }
    assert_eq!(circuit.fetch_fragments(&mailbox.key).await, []);
}

#[tokio::test]
async fn refuses_an_invalid_tombstone_on_the_owner_channel() {
    let TestNetwork { target, .. } = &TestNetwork::start().await;
    let mailbox = target.create_mailbox();
    let envelope = target.store_envelope(&mailbox).await;
    let receipt = Box::new(envelope.receipt_signer.sign_receipt(0, &mailbox.storage.node.id));
    let request = Request::AcknowledgeCompact(target.create_mailbox().key.sign_tombstone(envelope.target), receipt);
    let mut circuit = target.open_circuit(Direction::Receive, &mailbox.storage).await;
    circuit.fetch_fragments(&mailbox.key).await;
    assert_refused(&mut circuit, request, Refusal::Unauthorized).await;
    assert_eq!(circuit.fetch_fragments(&mailbox.key).await, envelope.fragments[..1]);
}

#[tokio::test]
async fn erases_an_envelope_but_refuses_its_receipt_with_a_wrong_preimage() {
    let TestNetwork { target, .. } = &TestNetwork::start().await;
    let mailbox = target.create_mailbox();
    let envelope = target.store_envelope(&mailbox).await;
    let mut circuit = target.open_circuit(Direction::Receive, &mailbox.storage).await;
    let mut receipt = Box::new(envelope.receipt_signer.sign_receipt(0, &mailbox.storage.node.id));
    receipt.preimage.0[0] ^= 1;
    circuit.fetch_fragments(&mailbox.key).await;
    let request = Request::AcknowledgeCompact(mailbox.key.sign_tombstone(envelope.target), receipt);
    assert_refused(&mut circuit, request, Refusal::Invalid).await;
    assert_eq!(circuit.fetch_fragments(&mailbox.key).await, []);
}

#[tokio::test]
async fn erases_a_whole_batch_on_the_owner_channel_although_one_receipt_is_invalid() {
    let TestNetwork { target, .. } = &TestNetwork::start().await;
    for (first_preimage_mask, expected) in [(0, Response::Saved), (1, Response::Refused(Refusal::Invalid))] {
        let (mailbox, mut batch) = (target.create_mailbox(), Vec::new());
        for _ in 0..gullwing_protocol::request::ACKNOWLEDGEMENT_BATCH_LENGTH {
            let envelope = target.store_envelope(&mailbox).await;
            let receipt = envelope.receipt_signer.sign_receipt(0, &mailbox.storage.node.id);
            batch.push((mailbox.key.sign_tombstone(envelope.target), receipt));
        }
        batch[0].1.preimage.0[0] ^= first_preimage_mask;
        let request = Request::AcknowledgeBatch(batch.try_into().unwrap());
        let mut circuit = target.open_circuit(Direction::Receive, &mailbox.storage).await;
        assert_refused(&mut circuit, request.clone(), Refusal::Unauthorized).await;
        assert_eq!(circuit.fetch_fragments(&mailbox.key).await.len(), 5);
        assert_eq!(circuit.exchange_request(&request).await, Ok(expected));
        assert_eq!(circuit.fetch_fragments(&mailbox.key).await, []);
    }
}

#[tokio::test]
async fn ignores_a_stranger_tombstone_that_precedes_the_put() {
    let TestNetwork { target, .. } = &TestNetwork::start().await;
    let mailbox = target.create_mailbox();
    let envelope = target.seal_envelope(&mailbox);
    let mut circuit = target.open_circuit(Direction::Receive, &mailbox.storage).await;
    circuit.acknowledge_envelope(&target.create_mailbox().key, envelope.target, None).await;
    let mut sender = target.open_circuit(Direction::Send, &mailbox.storage).await;
    assert_eq!(sender.put_fragment(&envelope.fragments[0]).await, Ok(Response::Saved));
    assert_eq!(circuit.fetch_fragments(&mailbox.key).await, envelope.fragments[..1]);
}

#[tokio::test]
async fn asks_for_the_manifest_of_a_receipt_that_follows_the_deletion() {
    let TestNetwork { target, .. } = &TestNetwork::start().await;
    let mailbox = target.create_mailbox();
    let mut envelope = target.store_envelope(&mailbox).await;
    let mut circuit = target.open_circuit(Direction::Receive, &mailbox.storage).await;
    assert_eq!(circuit.acknowledge_envelope(&mailbox.key, envelope.target, None).await, Response::Saved);
    let receipt = envelope.receipt_signer.sign_receipt(0, &mailbox.storage.node.id);
    let response = circuit.acknowledge_envelope(&mailbox.key, envelope.target, Some(receipt.clone())).await;
    assert_eq!(response, Response::Refused(Refusal::UnknownManifest));
    let record = ReceiptRecord { manifest: envelope.fragments.remove(0).manifest.public, receipt: receipt.clone() };
    assert_eq!(circuit.exchange_request(&Request::SubmitReceipt(Box::new(record))).await, Ok(Response::Saved));
    assert_eq!(circuit.acknowledge_envelope(&mailbox.key, envelope.target, Some(receipt)).await, Response::Saved);
}

#[tokio::test]
async fn keeps_a_final_response_after_a_restart_with_an_earlier_clock() {
    let mut network = TestNetwork::start().await;
    let (mailbox, epoch) = (network.target.create_mailbox(), network.target.epoch);
    let mut circuit = network.target.open_circuit(Direction::Receive, &mailbox.storage).await;
    assert!(!circuit.fetch_page(&mailbox.key, TokenPrefix::MIN, 0).await.is_final);
    let cutoff = network.calendar.get_put_cutoff(epoch);
    network.set_time(cutoff);
    network.certify_time(&mailbox.storage, cutoff).await;
    wait_until(async || circuit.fetch_page(&mailbox.key, TokenPrefix::MIN, 0).await.is_final.then_some(())).await;

    network.set_time(network.calendar.get_start(epoch));
    network.restart_relay(&mailbox.storage, |_| {}).await;
    let put = Request::Put(Box::new(network.target.seal_envelope(&mailbox).fragments.remove(0)));
    let mut sender = network.target.open_circuit(Direction::Send, &mailbox.storage).await;
    let response = wait_until(async || sender.exchange_request(&put).await.ok()).await;
    assert_eq!(response, Response::Refused(Refusal::EpochClosed));
}

#[tokio::test]
async fn serves_an_epoch_from_its_opening_until_its_expiry() {
    let network = TestNetwork::start().await;
    let TestNetwork { target, calendar, .. } = &network;
    let mailbox = target.create_mailbox();
    let fragment = target.store_envelope(&mailbox).await.fragments.remove(0);
    network.set_time(calendar.get_put_opening(target.epoch) - Duration::from_millis(1));
    let mut sender = target.open_circuit(Direction::Send, &mailbox.storage).await;
    assert_eq!(sender.put_fragment(&fragment).await, Ok(Response::Refused(Refusal::EpochClosed)));

    network.set_time(calendar.get_expiry(target.epoch) - Duration::from_millis(1));
    let mut circuit = target.open_circuit(Direction::Receive, &mailbox.storage).await;
    assert_eq!(circuit.fetch_fragments(&mailbox.key).await, [fragment]);
    network.set_time(calendar.get_expiry(target.epoch));
    let fetch = build_fetch(circuit.sign_authorization(&mailbox.key));
    assert_refused(&mut circuit, fetch, Refusal::EpochClosed).await;
}

#[tokio::test]
async fn stores_for_a_quiet_mailbox_and_still_serves_a_flooded_one() {
    let mut network = TestNetwork::start().await;
    let flooded = network.target.create_mailbox();
    network.restart_relay(&flooded.storage, |inputs| inputs.config.disk_limit = ByteSize::mib(1)).await;
    let target = &network.target;
    let mut sender = target.open_circuit(Direction::Send, &flooded.storage).await;
    let mut saved_count = 0;
    let response = loop {
        match sender.put_fragment(&target.seal_envelope(&flooded).fragments[0]).await.unwrap() {
            Response::Saved if saved_count < 1024 => saved_count += 1,
            response => break response,
        }
    };
    assert_eq!(response, Response::Refused(Refusal::StorageFull));

    let quiet = std::iter::repeat_with(|| target.create_mailbox()).find(|quiet| quiet.storage == flooded.storage);
    target.store_envelope(&quiet.unwrap()).await;
    let mut owner = target.open_circuit(Direction::Receive, &flooded.storage).await;
    for _ in 0..saved_count {
        let target = (&owner.fetch_fragments(&flooded.key).await[0].manifest.public).into();
        assert_eq!(owner.acknowledge_envelope(&flooded.key, target, None).await, Response::Saved);
    }
    assert_eq!(owner.fetch_fragments(&flooded.key).await, []);
}

#[tokio::test]
async fn responds_to_every_fetch_of_a_burst_by_shortening_its_pages() {
    let TestNetwork { target, .. } = &TestNetwork::start().await;
    let mailbox = target.create_mailbox();
    for _ in 0..64 {
        target.store_envelope(&mailbox).await;
    }
    let mut circuits = Vec::new();
    for _ in 0..100 {
        let mut circuit = target.open_circuit(Direction::Receive, &mailbox.storage).await;
        assert_eq!(circuit.fetch_fragments(&mailbox.key).await.len(), 64);
        circuits.push(circuit);
    }
    let pages = futures::future::join_all(circuits.iter_mut().map(|circuit| circuit.fetch_fragments(&mailbox.key)));
    assert!(pages.await.iter().all(|fragments| !fragments.is_empty()));
}

#[tokio::test]
async fn refuses_the_puts_of_a_suspended_issuer_and_still_delivers_its_fragments() {
    let mut network = TestNetwork::start().await;
    let mailbox = network.target.create_mailbox();
    let envelope = network.target.store_envelope(&mailbox).await;
    let issuer = network.target.directory.directory().issuers[0].index;
    network
        .certify_directory(&mailbox.storage, |directory| {
            directory.settings.suspended_issuers.insert(issuer);
            directory.settings.updated_at = directory.timestamp;
        })
        .await;
    let mut owner = network.target.open_circuit(Direction::Receive, &mailbox.storage).await;
    assert_eq!(owner.fetch_fragments(&mailbox.key).await, envelope.fragments[..1]);
    let receipt = envelope.receipt_signer.sign_receipt(0, &mailbox.storage.node.id);
    assert_eq!(owner.acknowledge_envelope(&mailbox.key, envelope.target, Some(receipt)).await, Response::Saved);
    let fragment = network.target.seal_envelope(&mailbox).fragments.remove(0);
    let mut sender = network.target.open_circuit(Direction::Send, &mailbox.storage).await;
    let response = wait_until(async || sender.put_fragment(&fragment).await.ok()).await;
    assert_eq!(response, Response::Refused(Refusal::IssuerSuspended));
}

#[tokio::test]
async fn gives_the_claim_worker_no_receipt_with_an_invalid_signature() {
    let mut network = TestNetwork::start().await;
    let (mailbox, (sender, receiver)) = (network.target.create_mailbox(), tokio::sync::oneshot::channel());
    network
        .restart_relay(&mailbox.storage, |inputs| {
            inputs.wrap_store = Box::new(|store| sender.send(store.clone()).ok().map(|()| store).unwrap());
        })
        .await;
    let mut owner = network.target.open_circuit(Direction::Receive, &mailbox.storage).await;
    let (store, key_id) = (receiver.await.unwrap(), network.target.signer.public_key().compute_id());
    let mut receipts = Vec::new();
    for payee in [owner.middle.node.id, mailbox.storage.node.id] {
        let envelope = network.target.store_envelope(&mailbox).await;
        let receipt = envelope.receipt_signer.sign_receipt(0, &payee);
        receipts.push(receipt.clone());
        owner.fetch_fragments(&mailbox.key).await;
        let request = Request::AcknowledgeCompact(mailbox.key.sign_tombstone(envelope.target), Box::new(receipt));
        assert_eq!(owner.exchange_request(&request).await, Ok(Response::Saved));
        assert_eq!(owner.fetch_fragments(&mailbox.key).await, []);
    }
    assert_eq!(store.flush_receipts(&key_id).await.unwrap(), 2);
    let records = store.read_receipts(&key_id, 0..2).unwrap();
    assert!(records.iter().map(|(_, record)| &record.receipt).eq(&receipts[1..]));
}

#[tokio::test]
async fn a_page_of_a_mailbox_with_an_unreadable_fragment_does_not_end_as_an_answer() {
    let mut network = TestNetwork::start().await;
    let (mailbox, disk) = (network.target.create_mailbox(), gullwing_runtime::memory_disk::MemoryDisk::default());
    network.restart_relay(&mailbox.storage, |inputs| inputs.disk = std::sync::Arc::new(disk.clone())).await;
    network.target.store_envelope(&mailbox).await;
    let mut circuit = network.target.open_circuit(Direction::Receive, &mailbox.storage).await;
    assert_eq!(circuit.fetch_fragments(&mailbox.key).await.len(), 1);
    disk.set_reads_failing(true);
    let request = circuit.build_fetch(&mailbox.key, TokenPrefix::MIN, 0);
    assert_refused(&mut circuit, request, Refusal::CatchingUp).await;
}
