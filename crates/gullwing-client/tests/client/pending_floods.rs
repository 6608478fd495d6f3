//! Mailboxes with more pending envelopes than the client stores.

use gullwing_client::PollMode::Full;
use gullwing_protocol::fragment::{Fragment, sign_manifest};
use gullwing_protocol::seal_tag::SealTag;
use gullwing_protocol::token::SpendableToken;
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
            let inputs = std::iter::zip(originals[..3].iter().cycle(), flood_tokens.iter().cycle());
            let flood: Vec<_> = inputs.take(2200).map(|(fragment, token)| forge_fragment(fragment, token)).collect();
            // Three indexes of one token make the client request the full form at once.
            let mut pages = vec![originals[..3].iter().map(|fragment| forge_fragment(fragment, &tokens[9])).collect()];
            pages.extend(flood.chunks(1100).map(<[_]>::to_vec));
            let liar = *nodes.fragments.keys().next_back().unwrap();
            nodes.storage.forged_pages.insert(liar, pages);
        }
        assert_eq!(bob.receive_texts(Full).await, ["hello"], "token_count={}", flood_tokens.len());
    }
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
