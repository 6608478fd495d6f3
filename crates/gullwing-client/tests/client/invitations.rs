//! Single-use invitations.

use gullwing_client::{ClientError, Invitation, Notice, PollMode, SendStatus};

use crate::absences::{refill_tokens, skip_days};
use crate::network::TestNetwork;
use crate::user::{TIMEOUT, User, create_mutual_contacts};

/// Returns the notices that the join of `invitee` causes at `inviter`, with the names that are suggested for it.
async fn run_join(invitee: &User, invitation: &Invitation, inviter: &User) -> Vec<(Notice, Option<String>)> {
    invitee.mint_tokens(1);
    assert_eq!(invitee.join(invitation, "gusta", TIMEOUT).await.unwrap().status, SendStatus::Saved);
    let deliveries = inviter.run_poll(PollMode::Full).await.delivered.into_iter();
    deliveries.map(|delivery| (delivery.message.notice.unwrap(), delivery.message.suggested_name)).collect()
}

#[tokio::test(start_paused = true)]
async fn only_the_first_user_can_be_accepted_and_a_new_invitation_displaces_it() {
    let network = TestNetwork::new();
    let [gusta, bob, mallory] = [1, 2, 3].map(|seed| User::new(&network, seed));
    let (invitation, joined) =
        (gusta.create_invitation("bob", None, None).await.unwrap(), [(Notice::Joined, Some("bob".into()))]);
    assert_eq!(run_join(&mallory, &invitation, &gusta).await, joined);
    assert_eq!(run_join(&mallory, &invitation, &gusta).await, []);
    assert_eq!(run_join(&bob, &invitation, &gusta).await, [(Notice::InvitationRefused, None)]);
    assert!(gusta.list_contacts().unwrap().iter().all(|contact| contact.is_stranger));

    let invitation = gusta.create_invitation("bob", None, None).await.unwrap();
    assert!(matches!(gusta.accept_contact("bob"), Err(ClientError::UnknownSuggestion(_))));
    assert_eq!(run_join(&bob, &invitation, &gusta).await, joined);
    assert_eq!(gusta.accept_contact("bob").unwrap(), "bob");
    gusta.save_text("bob", "welcome").await;
    assert_eq!(bob.receive_texts(PollMode::Full).await, ["welcome"]);
    assert_eq!(bob.count_messages().unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn an_invitation_replaces_no_name_at_either_end() {
    let (network, alice, bob) = create_mutual_contacts();
    let carol = User::new(&network, 3);
    assert!(matches!(alice.create_invitation("bob", None, None).await, Err(ClientError::DuplicateContact(_))));
    let invitation = carol.create_invitation("bob", None, None).await.unwrap();
    assert!(matches!(bob.join(&invitation, "alice", TIMEOUT).await, Err(ClientError::DuplicateContact(_))));
    carol.add_contact("bob", &alice.get_link(None).unwrap()).unwrap();
    assert_eq!(run_join(&bob, &invitation, &carol).await, [(Notice::Joined, None)]);
    assert!(matches!(carol.accept_contact("bob"), Err(ClientError::DuplicateContact(_))));
}

#[tokio::test(start_paused = true)]
async fn another_identity_refuses_an_invitation_and_so_does_its_own_after_30_days() {
    let network = TestNetwork::new();
    let [gusta, bob, mallory] = [1, 2, 3].map(|seed| User::new(&network, seed));
    let invitation = gusta.create_invitation("bob", None, None).await.unwrap();
    let altered = Invitation { link: gusta.create_mailbox("other").unwrap(), ..invitation.clone() };
    assert_eq!(run_join(&mallory, &altered, &gusta).await, [(Notice::InvitationRefused, None)]);
    skip_days(&network, 31).await;
    refill_tokens(&network, &bob, 1);
    assert_eq!(run_join(&bob, &invitation, &gusta).await, [(Notice::InvitationRefused, None)]);
}

#[tokio::test(start_paused = true)]
async fn two_uses_that_one_poll_fetches_give_the_name_to_neither() {
    let network = TestNetwork::new();
    let [gusta, bob, mallory] = [1, 2, 3].map(|seed| User::new(&network, seed));
    let invitation = gusta.create_invitation("bob", None, None).await.unwrap();
    bob.mint_tokens(1);
    bob.join(&invitation, "gusta", TIMEOUT).await.unwrap();
    let notices = run_join(&mallory, &invitation, &gusta).await;
    assert!(notices.len() == 2 && notices.iter().all(|(_, name)| name.is_none()), "{notices:?}");
    assert!(notices.contains(&(Notice::InvitationRefused, None)));
    assert!(matches!(gusta.accept_contact("bob"), Err(ClientError::UnknownSuggestion(_))));
}
