//! The moves in envelopes of the formats 1 to 3. These tests start from converted content, and try every order.

use std::sync::Arc;

use borsh::BorshDeserialize as _;
use gullwing_protocol::envelope::{EnvelopeContent, OpenedEnvelope};
use gullwing_protocol::fragment::EnvelopeId;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::identity::{Credentials, RecoveryCode, RevocationId, Route, SignedRoute};
use gullwing_protocol::mailbox::{MailboxKeys, MailboxSecret};
use gullwing_protocol::message::{
    ConversationHeader, GroupId, GroupSettings, MessageId, MessageKind, MessageReference, MessageSeed, PartFormat,
    RemovalSecret, split_message,
};
use gullwing_protocol::receipt::ReceiptSigner;
use gullwing_protocol::revocation_log::{LogHead, RevocationLog};
use gullwing_routing::revocations::unwatch_revocation;
use gullwing_runtime::clock::SystemClock;
use gullwing_transport::socket::SystemSockets;
use gullwing_transport::tls::TlsNetwork;
use itertools::Itertools as _;
use rand::SeedableRng as _;
use rand::rngs::StdRng;

use super::*;
use crate::ContactChangeReason::{self, Conflict, Moved};
use crate::groups::{GroupRecord, save_group};
use crate::model::group::{Administration, Role};
use crate::store::MemoryStore;
use crate::{Client, ContactLink, DirectoryCache, Environment, Genesis, RoutingOptions};

/// An envelope from the mailbox with the first index, which proves the moves from the others, the latest first.
#[derive(Clone, Copy)]
struct LegacyEnvelope {
    mailboxes: &'static [u8],
    /// That of its message, or 0 for a notice.
    sequence: u32,
    previous_sequence: u32,
    epoch_offset: u32,
    /// The route of a sender that has since been upgraded, whose envelope then has today's format.
    upgraded_route: Option<SignedRoute>,
}

fn build_notice(mailboxes: &'static [u8], previous_sequence: u32) -> LegacyEnvelope {
    LegacyEnvelope { mailboxes, sequence: 0, previous_sequence, epoch_offset: 0, upgraded_route: None }
}

fn build_message(mailboxes: &'static [u8], sequence: u32) -> LegacyEnvelope {
    LegacyEnvelope { mailboxes, sequence, previous_sequence: sequence - 1, epoch_offset: 0, upgraded_route: None }
}

fn derive_keys(index: u8) -> MailboxKeys {
    *MailboxSecret::from_bytes([index; 32]).keys()
}

/// Returns a client that has the mailbox 0 as `bob`, on a network that is upgraded in the next epoch.
pub(crate) fn create_client(revoked_ids: &[RevocationId]) -> Client {
    let genesis =
        Genesis::from_toml(include_str!("../../../../gullwing-ledger/tests/fixtures/network-v1.toml")).unwrap();
    let client = Client::new(Environment {
        clock: Arc::new(SystemClock),
        network: Arc::new(TlsNetwork::for_client(Arc::new(SystemSockets::default()))),
        store: Arc::new(MemoryStore::default()),
        rng: StdRng::seed_from_u64(0),
        routing_options: RoutingOptions::default(),
        directory_cache: DirectoryCache::new(Arc::new(genesis)),
    });
    let (client, link) = (client.unwrap(), ContactLink::from_mailbox(&derive_keys(0)));
    let upgrade_epoch = Some(client.router().get_current_epoch() + 1);
    let end = RevocationLog::from_entries(revoked_ids).build_summary(1, upgrade_epoch).end;
    let store_log = |transaction: &mut dyn Transaction| {
        let head = LogHead { timestamp: client.router().now(), end, upgrade_epoch };
        transaction.put_record("revocation_cursor", &[], &encode_value(&head))?;
        transaction.put_record("revocation_log", &[], &encode_value(&revoked_ids))?;
        unwatch_revocation(transaction, &link.certificate().revocation_id())
    };
    client.store().write(store_log).unwrap();
    client.add_contact("bob", &link).unwrap();
    client
}

fn accept_content(
    client: &Client,
    mailbox: &MailboxKeys,
    (content, epoch_offset): (EnvelopeContent, u32),
    events: &mut Vec<Event>,
) {
    let (router, receipt_signer) =
        (client.router(), ReceiptSigner::deserialize_reader(&mut std::io::repeat(0)).unwrap());
    let (content, epoch) = (&OpenedEnvelope { content, receipt_signer }, router.get_current_epoch() + epoch_offset);
    let received = ReceivedEnvelope { id: EnvelopeId(rand::random()), epoch, content };
    client
        .store()
        .write(|transaction| accept_envelope(router, transaction, mailbox.into(), &received, events))
        .unwrap();
}

/// Lets the default mailbox of `client` accept `envelopes`. Returns the changes, and whether Bob wrote each message.
fn accept_envelopes(client: &Client, envelopes: &[LegacyEnvelope]) -> (Vec<ContactChangeReason>, Vec<bool>) {
    let (router, link, mut events) = (client.router(), client.get_link(None).unwrap(), Vec::new());
    for &LegacyEnvelope { mailboxes, sequence, previous_sequence, epoch_offset, upgraded_route } in envelopes {
        let (seed, coding) = (MessageSeed(rand::random()), client.parameters().coding);
        let kind = if sequence == 0 { MessageKind::CONTROL } else { MessageKind::TEXT };
        let mut part = split_message(seed, kind, router.now(), &[], coding).unwrap().remove(0);
        let previous = MessageReference { sequence: previous_sequence, id: MessageId([0; 16]) };
        let previous = (previous_sequence > 0).then_some(previous);
        (part.format, part.header) = (
            upgraded_route.map_or(PartFormat::Legacy, |_| PartFormat::Version4),
            ConversationHeader { sequence, previous, ..Default::default() },
        );
        let route = upgraded_route.unwrap_or(SignedRoute::from_mailbox(&derive_keys(mailboxes[0])));
        let content = EnvelopeContent {
            certificate: *route.certificate(),
            endorsement: route.endorsement().copied(),
            route_revision: route.route().revision,
            route: Some(route),
            recipient_id: link.certificate().identity_id(),
            route_proof: None,
            former_senders: mailboxes[1..].iter().copied().map(derive_keys).collect(),
            advertised_key: None,
            part,
        };
        accept_content(client, link.mailbox(), (content, epoch_offset), &mut events);
    }
    let (mut reasons, mut has_name) = (Vec::new(), Vec::new());
    for event in events {
        match event {
            Event::ContactChanged(change) => reasons.push(change.reason),
            Event::Delivered(delivery) => has_name.push(delivery.message.contact == "bob"),
            _ => {}
        }
    }
    (reasons, has_name)
}

fn is_bob_at(client: &Client, index: u8) -> bool {
    client.list_recipients("bob").unwrap()[0].link == Some(ContactLink::from_mailbox(&derive_keys(index)))
}

#[test]
fn follows_two_moves_and_keeps_the_name_of_the_messages_between_them_in_every_order() {
    let envelopes = [
        build_message(&[0], 1),
        build_notice(&[1, 0], 1),
        build_message(&[1, 0], 2),
        build_notice(&[2, 1, 0], 2),
        build_message(&[2, 1, 0], 3),
    ];
    for envelopes in envelopes.into_iter().permutations(envelopes.len()) {
        let client = create_client(&[]);
        let (reasons, has_name) = accept_envelopes(&client, &envelopes);
        assert!(is_bob_at(&client, 2) && !reasons.contains(&Conflict), "reasons={reasons:?}");
        assert_eq!(has_name, [true; 3]);
        let repeated_notice = LegacyEnvelope { epoch_offset: 1, ..build_notice(&[1, 0], 3) };
        assert_eq!(accept_envelopes(&client, &[repeated_notice]).0, []);
    }
}

#[test]
fn a_former_mailbox_writes_as_a_stranger_and_its_move_is_a_conflict() {
    let client = create_client(&[]);
    let later_message = LegacyEnvelope { epoch_offset: 1, ..build_message(&[0], 1) };
    let envelopes = [build_notice(&[1, 0], 1), build_message(&[0], 2), later_message, build_message(&[2, 0], 2)];
    assert_eq!(accept_envelopes(&client, &envelopes), (vec![Moved, Conflict], vec![false; 3]));
    assert!(is_bob_at(&client, 1));
    client.add_contact("bob", &ContactLink::from_mailbox(&derive_keys(2))).unwrap();
    assert!(!client.list_recipients("bob").unwrap()[0].has_conflict);
    assert_eq!(client.list_history(Some("bob")).unwrap().len(), 1);
}

#[test]
fn no_move_counts_after_the_upgrade_or_from_a_revoked_device() {
    let late_message = LegacyEnvelope { epoch_offset: 2, ..build_message(&[1, 0], 1) };
    assert_eq!(accept_envelopes(&create_client(&[]), &[late_message]), (vec![], vec![false]));
    let client = create_client(&[ContactLink::from_mailbox(&derive_keys(0)).certificate().revocation_id()]);
    assert_eq!(accept_envelopes(&client, &[build_message(&[1, 0], 1)]), (vec![Conflict], vec![false]));
    assert!(is_bob_at(&client, 0));
}

#[test]
fn a_move_joins_the_stranger_that_has_overtaken_it_and_outlasts_a_block() {
    let client = create_client(&[]);
    assert_eq!(accept_envelopes(&client, &[build_message(&[1], 1), build_notice(&[1, 0], 0)]).0, [Moved]);
    assert_eq!((client.list_contacts().unwrap().len(), client.list_history(Some("bob")).unwrap().len()), (1, 1));
    client.block_contact("bob").unwrap();
    let envelopes = [build_message(&[2, 1], 2), build_message(&[1], 3), build_message(&[0], 4)];
    assert_eq!(accept_envelopes(&client, &envelopes), (vec![], vec![]));
    assert!(is_bob_at(&client, 2));
}

#[test]
fn a_stranger_that_repeats_the_proof_of_its_move_is_no_claimant() {
    let envelopes = [build_message(&[5], 1), build_notice(&[6, 5], 1), build_message(&[6, 5], 2)];
    let client = create_client(&[]);
    assert_eq!(accept_envelopes(&client, &envelopes).0, [Moved]);
    assert_eq!(client.list_contacts().unwrap().len(), 2);
}

/// Format 1 proves each move from the last acknowledged mailbox, which is what a thief's move looks like.
#[test]
#[should_panic(expected = "the second move was not followed")]
fn follows_the_second_of_two_moves_that_a_version_1_contact_began() {
    let client = create_client(&[]);
    accept_envelopes(&client, &[build_notice(&[1, 0], 0), build_notice(&[2, 0], 0)]);
    assert!(is_bob_at(&client, 2), "the second move was not followed");
}

/// Format 2 proves only the latest move, and a full envelope proves none.
#[test]
fn follows_three_version_2_moves_in_every_order() {
    let envelopes = [
        build_notice(&[1, 0], 0),
        build_message(&[1], 1),
        build_notice(&[2, 1], 1),
        build_message(&[2, 1], 2),
        build_notice(&[3, 2], 2),
    ];
    for order in (0..envelopes.len()).permutations(envelopes.len()) {
        let client = create_client(&[]);
        let (reasons, _) = accept_envelopes(&client, &Vec::from_iter(order.iter().map(|index| envelopes[*index])));
        assert!(is_bob_at(&client, 3) && !reasons.contains(&Conflict), "order={order:?}, reasons={reasons:?}");
        assert_eq!(accept_envelopes(&client, &[build_message(&[3], 3)]), (vec![], vec![true]), "order={order:?}");
    }
}

#[test]
fn two_moves_from_an_intermediate_mailbox_are_a_conflict_in_every_order() {
    let envelopes = [build_notice(&[1, 0], 0), build_notice(&[2, 1], 0), build_notice(&[3, 1], 0)];
    for envelopes in envelopes.into_iter().permutations(envelopes.len()) {
        let client = create_client(&[]);
        accept_envelopes(&client, &envelopes);
        assert!(client.list_recipients("bob").unwrap()[0].has_conflict);
    }
}

#[test]
fn an_early_move_does_not_count_after_the_upgrade() {
    let client = create_client(&[]);
    let late_notice = LegacyEnvelope { epoch_offset: 2, ..build_notice(&[2, 1], 0) };
    assert_eq!(accept_envelopes(&client, &[late_notice, build_notice(&[1, 0], 0)]).0, [Moved]);
    assert!(is_bob_at(&client, 1));
}

#[test]
fn a_recovery_code_that_is_created_after_a_move_is_pinned_in_every_order() {
    let credentials = Credentials::from_mailbox(&MailboxSecret::from_bytes([1; 32]));
    let successor = RecoveryCode::generate(&mut StdRng::seed_from_u64(0)).derive_successor(&credentials);
    let route = successor.sign_route(Route { revision: 1, mailbox: derive_keys(1) });
    let build_upgraded_message =
        |sequence| LegacyEnvelope { upgraded_route: Some(route), ..build_message(&[1], sequence) };
    let envelopes = [build_notice(&[1, 0], 0), build_message(&[1, 0], 1), build_upgraded_message(2)];
    for envelopes in envelopes.into_iter().permutations(envelopes.len()) {
        let client = create_client(&[]);
        accept_envelopes(&client, &envelopes);
        assert_eq!(accept_envelopes(&client, &[build_upgraded_message(3)]), (vec![], vec![true]));
        assert_eq!(client.list_history(Some("bob")).unwrap().len(), 3);
        assert_eq!(client.list_recipients("bob").unwrap()[0].link, Some(route.into()));
    }
}

#[test]
fn crossing_moves_leave_one_conversation_in_every_order() {
    let envelopes = [build_message(&[1, 0], 1), build_message(&[1], 2)];
    for envelopes in envelopes.into_iter().permutations(envelopes.len()) {
        let client = create_client(&[]);
        let former_link = client.get_link(None).unwrap();
        client.create_mailbox("work").unwrap();
        let mailbox_id = MailboxId::from(client.get_link(Some("work")).unwrap().mailbox());
        // The migration leaves this record after a saved notice of a move from the default mailbox to `work`.
        let record_local_move = |transaction: &mut dyn Transaction| {
            let mut bob = contacts::find_by_name(transaction, "bob")?.unwrap();
            let conversation = &mut bob.conversations[0];
            conversation.identity_id = identities::get_binding(transaction, mailbox_id)?.get_identity_id();
            conversation.mailbox_id = mailbox_id;
            conversation.former_mailbox_ids = vec![former_link.mailbox().into()];
            conversation.former_identity_ids = vec![former_link.certificate().identity_id()];
            contacts::save_contact(transaction, &bob)
        };
        client.store().write(record_local_move).unwrap();
        accept_envelopes(&client, &envelopes);
        let bob = client.store().read(|transaction| contacts::find_by_name(transaction, "bob")).unwrap().unwrap();
        assert_eq!(Vec::from_iter(bob.conversations.iter().map(|conversation| conversation.mailbox_id)), [mailbox_id]);
        assert_eq!(client.list_history(Some("bob")).unwrap().len(), 2);
    }
}

#[test]
fn follows_a_return_to_the_first_mailbox_in_every_order() {
    let envelopes = [
        build_notice(&[1, 0], 0),
        build_message(&[1, 0], 1),
        build_notice(&[0, 1, 0], 1),
        build_message(&[0, 1, 0], 2),
    ];
    for order in (0..envelopes.len()).permutations(envelopes.len()) {
        let client = create_client(&[]);
        let (reasons, has_name) =
            accept_envelopes(&client, &Vec::from_iter(order.iter().map(|index| envelopes[*index])));
        assert!(is_bob_at(&client, 0) && !reasons.contains(&Conflict), "order={order:?}, reasons={reasons:?}");
        assert_eq!(has_name, [true; 2], "order={order:?}");
    }
}

#[test]
fn an_early_return_does_not_undo_a_later_move() {
    let client = create_client(&[]);
    accept_envelopes(&client, &[build_notice(&[0, 1], 1), build_notice(&[1, 0], 2)]);
    assert!(is_bob_at(&client, 1));
}

/// Returns whether the identity of `link` acknowledges the text for the group `group_id`, which Bob sends it.
fn is_group_text_acknowledged(client: &Client, link: ContactLink, group_id: GroupId) -> bool {
    let (router, route) = (client.router(), SignedRoute::from_mailbox(&derive_keys(0)));
    let mut parts =
        split_message(MessageSeed([1; 16]), MessageKind::TEXT, router.now(), b"text", client.parameters().coding);
    let mut part = parts.as_mut().unwrap().remove(0);
    part.header = ConversationHeader { sequence: 1, group_id: Some(group_id), ..Default::default() };
    let content = EnvelopeContent {
        certificate: *route.certificate(),
        endorsement: None,
        route_revision: 0,
        route: Some(route),
        recipient_id: link.certificate().identity_id(),
        route_proof: None,
        former_senders: Vec::new(),
        advertised_key: None,
        part,
    };
    accept_content(client, link.mailbox(), (content, 0), &mut Vec::new());
    let list_acknowledgements = |transaction: &mut dyn Transaction| {
        let conversations = contacts::find_contact(transaction, "bob")?.conversations;
        let conversation = conversations.iter().find(|other| other.mailbox_id == link.mailbox().into()).unwrap();
        Ok::<_, crate::ClientError>(
            ConversationLog::load(transaction, conversation.id)?.list_acknowledgements(transaction)?.0,
        )
    };
    client.store().read(list_acknowledgements).unwrap().iter().any(|stream| !stream.ranges.is_empty())
}

#[test]
fn the_acknowledgement_of_a_group_text_does_not_depend_on_another_identity() {
    for is_member_first in [false, true] {
        let (client, id) = (create_client(&[]), GroupId([1; 16]));
        let (link, tips_link) = (client.get_link(None).unwrap(), client.create_mailbox("tips").unwrap());
        let save_group = |transaction: &mut dyn Transaction| {
            let settings = GroupSettings { name: "team".into(), timer_seconds: None, confirms_immediately: false };
            let mut administration = Administration::new(settings);
            let route = SignedRoute::from_mailbox(&derive_keys(0));
            administration.add_member(
                RemovalSecret([2; 16]),
                "bob".into(),
                route,
                (gullwing_protocol::time::Timestamp(0), None),
            );
            let (identity_id, mailbox_id) = (identities::find_identity_id(transaction, None)?, link.mailbox().into());
            let (name, role) = ("team".into(), Role::Administrator(administration));
            let group = GroupRecord { id, name, identity_id, mailbox_id, confirms_immediately: false, role };
            Ok::<_, crate::ClientError>(save_group(transaction, &group)?)
        };
        client.store().write(save_group).unwrap();
        for is_member in [is_member_first, !is_member_first] {
            let is_acknowledged = is_group_text_acknowledged(&client, if is_member { link } else { tips_link }, id);
            assert_eq!(is_acknowledged, is_member, "is_member_first={is_member_first}");
        }
    }
}
