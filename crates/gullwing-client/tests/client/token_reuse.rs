//! Tokens that are spent twice, as after a sender's store is restored from a copy.

use gullwing_client::PollMode::{Full, Routine};
use gullwing_client::SendStatus;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::fragment::{Fragment, PublicManifest};
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::token::SpendableToken;
use gullwing_protocol::token_reuse::ReuseProof;
use gullwing_protocol::tombstone::{Tombstone, TombstoneTarget};

use crate::network::{TOKEN_SIGNER, TestNetwork};
use crate::storage::StorageFault;
use crate::user::{TIMEOUT, User, create_conversation, create_conversation_on};

fn mint_tokens(token_count: usize) -> Vec<SpendableToken> {
    (0..token_count).map(|_| TOKEN_SIGNER.mint_token(&mut rand::rng())).collect()
}

/// Saves `text` with `token` as the only token of `sender`, and returns its holders.
async fn save_with_token(network: &TestNetwork, sender: &User, token: &SpendableToken, text: &str) -> Vec<RelayIndex> {
    sender.import_tokens(vec![token.clone()]).unwrap();
    let report = sender.send("bob", text.as_bytes(), TIMEOUT).await.unwrap();
    assert_eq!(report.status, SendStatus::Saved, "{report:?}");
    report.relays.iter().map(|id| network.lock().nodes.directory.find_relay(id).unwrap().index).collect()
}

#[tokio::test(start_paused = true)]
async fn seals_again_until_a_token_is_unspent_and_leaves_no_other_fragment() {
    let (network, alice, bob) = create_conversation();
    let (tokens, mut holders) = (mint_tokens(10), Vec::new());
    for token in &tokens {
        holders = save_with_token(&network, &alice, token, "before").await;
    }
    assert_eq!(bob.receive_texts(Routine).await.len(), 10);
    alice.import_tokens(tokens).unwrap();
    assert_eq!(alice.save_text("bob", "after").await, holders);
    assert_eq!(network.lock().nodes.count_fragments(), 5);
    assert_eq!(bob.receive_texts(Routine).await, ["after"]);
}

#[tokio::test(start_paused = true)]
async fn delivers_both_envelopes_of_a_token_whose_reuse_no_relay_reported() {
    for is_first_delivered_early in [false, true] {
        let (network, alice, bob) = create_conversation();
        let token = mint_tokens(1).remove(0);
        let holders = save_with_token(&network, &alice, &token, "first").await;
        if is_first_delivered_early {
            assert_eq!(bob.receive_texts(Full).await, ["first"]);
        }
        network.set_silent_relays(&holders);
        save_with_token(&network, &alice, &token, "second").await;
        network.set_silent_relays(&[]);
        bob.run_poll(Full).await;
        let mut texts = bob.list_received_texts();
        texts.sort();
        assert_eq!(texts, ["first", "second"]);
        assert_eq!(network.lock().nodes.count_fragments(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn delivers_both_envelopes_of_a_token_that_repair_has_moved_to_the_same_relays() {
    for (mode, index_offset) in itertools::iproduct!([Routine, Full], 0..2) {
        let (network, alice, bob) = create_conversation();
        let token = mint_tokens(1).remove(0);
        let mut holders = save_with_token(&network, &alice, &token, "first").await;
        network.set_silent_relays(&holders);
        let other_holders = save_with_token(&network, &alice, &token, "second").await;
        network.set_silent_relays(&[]);
        holders.rotate_left(index_offset);
        for (source, target) in std::iter::zip(other_holders, holders) {
            let fragments = &mut network.lock().nodes.fragments;
            let moved_fragments = fragments.remove(&source).unwrap();
            fragments.entry(target).or_default().extend(moved_fragments);
        }
        let mut texts = bob.receive_texts(mode).await;
        texts.sort();
        assert_eq!(texts, ["first", "second"], "mode={mode:?}, index_offset={index_offset}");
    }
}

#[tokio::test(start_paused = true)]
async fn signs_a_queued_tombstone_of_version_1_again() {
    let (network, alice, bob) = create_conversation();
    let token = mint_tokens(1).remove(0);
    let holders = save_with_token(&network, &alice, &token, "hello").await;
    network.set_storage_fault(&holders, StorageFault::RefusesAcknowledgements);
    assert_eq!(bob.receive_texts(Full).await, ["hello"]);
    let mut transaction = bob.store.begin_transaction(gullwing_client::store::AccessMode::Write).unwrap();
    let [(id, record)] = transaction.list_records("envelope_acknowledgements", usize::MAX).unwrap().try_into().unwrap();
    transaction.delete_record("envelope_acknowledgements", &id).unwrap();
    // The released records, whose tombstones have a whole token id as their target, and whose signatures are invalid.
    let fragments = network.lock().nodes.fragments.clone();
    for relay in &holders {
        let Fragment { manifest, index, .. } = &fragments[relay][0];
        let key = [&id[..], &encode_value(relay)].concat();
        let (tombstone, receipt) =
            ((token.token().compute_id(), [1_u8; 64]), Some((&manifest.public, index, [1_u8; 128])));
        let value = [&key[..], &record[..36], &encode_value(&(tombstone, receipt, [0_u8; 9]))].concat();
        transaction.put_record("acknowledgements", &key, &value).unwrap();
    }
    transaction.put_record("record_version", &[], &4_u32.to_le_bytes()).unwrap();
    transaction.commit().unwrap();
    let bob = User::open(&network, bob.store.clone(), 9);
    network.set_storage_fault(&holders, StorageFault::ReturnsEmptyPages);
    tokio::time::sleep(10 * TIMEOUT).await;
    bob.run_poll(Full).await;
    assert_eq!(network.lock().nodes.count_fragments(), 0);
}

#[tokio::test(start_paused = true)]
async fn three_relays_that_falsely_report_reuse_cost_no_further_token() {
    assert_false_reports_cost_no_token(TestNetwork::new()).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "false refusals have cost tokens")]
async fn three_relays_of_a_small_network_that_falsely_report_reuse_cost_no_further_token() {
    assert_false_reports_cost_no_token(TestNetwork::with_relay_count(30, |_| {})).await;
}

async fn assert_false_reports_cost_no_token(network: TestNetwork) {
    let (network, alice, _bob) = create_conversation_on(network);
    let (holders, tokens) = (alice.save_text("bob", "first").await, mint_tokens(8));
    for (token, &relay) in itertools::iproduct!(&tokens, &holders[..3]) {
        let spent_tokens = &mut network.lock().nodes.storage.spent_tokens;
        spent_tokens.insert((relay, token.token().compute_id()), *spent_tokens.values().next().unwrap());
    }
    alice.import_tokens(tokens).unwrap();
    let report = alice.send("bob", b"second", TIMEOUT).await;
    assert_eq!(alice.get_status().unwrap().token_count, 7, "false refusals have cost tokens");
    assert_eq!(report.unwrap().status, SendStatus::Saved);
}

#[tokio::test(start_paused = true)]
async fn three_relays_that_prove_a_reuse_cause_a_new_seal() {
    let (network, alice, _bob) = create_conversation();
    let token = mint_tokens(1).remove(0);
    let holders = save_with_token(&network, &alice, &token, "first").await;
    network.set_silent_relays(&holders[3..]);
    alice.import_tokens(vec![token]).unwrap();
    // The new seal lacks a token.
    alice.send("bob", b"second", TIMEOUT).await.unwrap_err();
    assert_eq!(network.lock().nodes.count_fragments(), 5);
}

#[tokio::test(start_paused = true)]
async fn a_relay_cannot_forge_a_proof_of_reuse() {
    let (network, alice, _bob) = create_conversation();
    let holder = alice.save_text("bob", "first").await[0];
    alice.save_text("bob", "second").await;
    let [own, other] = [0, 1].map(|index| network.lock().nodes.fragments[&holder][index].manifest.clone());
    let tombstone = Tombstone {
        target: TombstoneTarget::new(own.public.token.compute_id().into(), (&other.public).into()),
        signature: own.public.signature,
    };
    for proof in [
        ReuseProof::Manifest(own.public.clone()),
        ReuseProof::Manifest(other.public.clone()),
        ReuseProof::Manifest(PublicManifest { token: own.public.token.clone(), ..other.public }),
        ReuseProof::Tombstone(tombstone),
    ] {
        assert!(!proof.proves_reuse(&own, network.genesis.parameters.coding));
    }
}
