//! Mailboxes with more pending envelopes than the client stores.

use gullwing_client::PollMode::Full;
use gullwing_protocol::fragment::{Fragment, sign_manifest};
use gullwing_protocol::seal_tag::SealTag;
use gullwing_protocol::token::SpendableToken;
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use tokio::time::sleep;

use crate::network::{DAY, TOKEN_SIGNER};
use crate::user::{TIMEOUT, create_conversation};

/// Returns a valid fragment of a new envelope for the address of `fragment`.
fn forge_fragment(fragment: &Fragment, token: &SpendableToken) -> Fragment {
    let (public, mut private) = (fragment.manifest.public.clone(), fragment.manifest.private.clone());
    private.seal_tag = SealTag(rand::random());
    let manifest = sign_manifest(token, public.epoch, public.group, public.receipt_hashes, private);
    Fragment { manifest, ..fragment.clone() }
}

#[tokio::test(start_paused = true)]
async fn delivers_although_one_holder_serves_thousands_of_valid_envelopes() {
    let mut tokens: Vec<_> = (0..1109).map(|_| TOKEN_SIGNER.mint_token(&mut rand::rng())).collect();
    tokens.sort_by_cached_key(|token| token.token().compute_id());
    let mut texts = Vec::new();
    for flood_tokens in [&tokens[9..10], &tokens[9..]] {
        let (network, alice, bob) = create_conversation();
        alice.import_tokens(vec![tokens[8].clone()]).unwrap();
        alice.send("bob", b"hello", TIMEOUT).await.unwrap();
        {
            let nodes = &mut network.lock().nodes;
            let originals: Vec<_> = nodes.fragments.values().map(|fragments| fragments[0].clone()).collect();
            // Two honest holders list the message only on their second page.
            let first_page: Vec<_> = tokens[..8].iter().map(|token| forge_fragment(&originals[0], token)).collect();
            nodes.fragments.values_mut().take(2).for_each(|fragments| fragments.extend(first_page.clone()));
            // The other two serve it in the full form, because they have an incomplete envelope.
            nodes.fragments.values_mut().skip(2).for_each(|fragments| fragments.push(first_page[0].clone()));
            let inputs = std::iter::zip(originals[..3].iter().cycle(), flood_tokens.iter().cycle());
            let flood: Vec<_> = inputs.take(2048).map(|(fragment, token)| forge_fragment(fragment, token)).collect();
            // Three indexes of one token make the client request the full form at once.
            let mut pages = vec![originals[..3].iter().map(|fragment| forge_fragment(fragment, &tokens[9])).collect()];
            // The client accepts two more pages that do not advance, each of at most 1,024 fragments.
            pages.extend(flood.chunks(1024).map(<[_]>::to_vec));
            let liar = *nodes.fragments.keys().next_back().unwrap();
            nodes.storage.forged_pages.insert(liar, pages);
        }
        texts.push(bob.receive_texts(Full).await);
    }
    assert_eq!(texts, [["hello"]; 2]);
}

#[tokio::test(start_paused = true)]
async fn reports_each_of_300_envelopes_as_pending_and_then_as_missing() {
    let (network, alice, bob) = create_conversation();
    let mut holders = Vec::new();
    for _ in 0..300 {
        holders = alice.save_text("bob", "hello").await;
    }
    network.lock().nodes.fragments.retain(|relay, _| holders[3..].contains(relay));
    for delay in [DAY, 8 * DAY] {
        let report = bob.run_poll(Full).await;
        assert_eq!((report.pending.len(), report.is_complete), (300, true));
        bob.suspend();
        sleep(delay).await;
        network.publish_directory(&[]);
    }
    assert_eq!(bob.run_poll(Full).await.missing.len(), 300);
}

#[tokio::test(start_paused = true)]
async fn delivers_every_message_among_more_pending_envelopes_than_fit_in_memory() {
    let ((network, alice, bob), mut rng) = (create_conversation(), StdRng::seed_from_u64(0));
    let mut mint_tokens = |count| (0..count).map(|_| TOKEN_SIGNER.mint_token(&mut rng)).collect::<Vec<_>>();
    alice.import_tokens(mint_tokens(100)).unwrap();
    for _ in 0..100 {
        alice.send("bob", b"hello", TIMEOUT).await.unwrap();
    }
    {
        let fragments = &mut network.lock().nodes.fragments;
        let holders: Vec<_> = fragments.keys().copied().collect();
        fragments.retain(|relay, _| holders[..3].contains(relay));
        for token in mint_tokens(3000) {
            let manifest = forge_fragment(&fragments[&holders[0]][0], &token).manifest;
            for held_fragments in fragments.values_mut().take(2) {
                held_fragments.push(Fragment { manifest: manifest.clone(), ..held_fragments[0].clone() });
            }
        }
    }
    let report = bob.run_poll(Full).await;
    assert_eq!((report.delivered.len(), report.pending.len(), report.is_complete), (100, 2048, false));
}

#[tokio::test(start_paused = true)]
async fn one_holder_with_one_token_cannot_fill_the_store_with_undecryptable_envelopes() {
    let (network, alice, bob) = create_conversation();
    let liar = alice.save_text("bob", "hello").await[0];
    {
        let (nodes, token) = (&mut network.lock().nodes, TOKEN_SIGNER.mint_token(&mut rand::rng()));
        let originals: Vec<_> = nodes.fragments.values().take(3).map(|fragments| fragments[0].clone()).collect();
        let forge_envelope = |_| {
            let manifest = forge_fragment(&originals[0], &token).manifest;
            originals
                .iter()
                .map(|fragment| Fragment { manifest: manifest.clone(), ..fragment.clone() })
                .collect::<Vec<_>>()
        };
        let pages = (0..4).map(|_| (0..100).flat_map(forge_envelope).collect()).collect();
        nodes.storage.forged_pages.insert(liar, pages);
    }
    // Each fragment then arrives after the last one has been committed.
    network.lock().faults.byte_duration = std::time::Duration::from_micros(2);
    assert_eq!(bob.receive_texts(Full).await, ["hello"]);
    let discarded_count = bob.count_discarded_envelopes().unwrap();
    assert!((1..=2).contains(&discarded_count), "discarded_count={discarded_count}");
}
