//! The property that each peer of Bob selects a route at which he receives, although neither writes before the check.

use std::time::Duration;

use gullwing_client::{ContactLink, Retirement, SendStatus};
use gullwing_protocol::identity::Certificate;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::sleep;

use crate::convergence::used_routes::{exchange_automatic_messages, pass_retirements, refill_tokens, run_poll};
use crate::groups::get_code;
use crate::moves::{find_sender, get_contact};
use crate::network::TestNetwork;
use crate::user::{TIMEOUT, User};

const SCENARIO_COUNT: u64 = 96;
const ACTION_COUNT: u64 = 24;
const PEER_NAMES: [&str; 2] = ["gusta", "carol"];

#[derive(Debug, Clone, Copy, PartialEq)]
enum Action {
    Send,
    Poll,
    PeerSend,
    PeerPoll,
    AddCurrentLink,
    AddAnyLink,
    AddPeer,
    Move,
    Retire,
    Readd,
    CreateCode,
    Backup,
    Restore,
    Recover,
}

struct Scenario {
    network: TestNetwork,
    bob: User,
    peers: [User; 2],
    backups: Vec<User>,
    /// Each link that his default mailbox has had.
    links: Vec<ContactLink>,
    has_created_code: bool,
}

fn get_certificate(user: &User) -> Certificate {
    *user.get_link(None).unwrap().certificate()
}

impl Scenario {
    /// In a group, Carol knows Bob's routes also from Gusta's member lists, and he has not named her.
    async fn create(has_group: bool) -> Self {
        let network = TestNetwork::new();
        let (bob, peers) = (User::new(&network, 1), [2, 3].map(|seed| User::new(&network, seed)));
        let ([gusta, carol], link) = (&peers, bob.get_link(None).unwrap());
        for (peer, name) in peers.iter().zip(PEER_NAMES) {
            peer.add_contact("bob", &link).unwrap();
            if !has_group || name == "gusta" {
                bob.add_contact(name, &peer.get_link(None).unwrap()).unwrap();
            }
        }
        if has_group {
            gusta.add_contact("carol", &carol.get_link(None).unwrap()).unwrap();
            carol.add_contact("gusta", &gusta.get_link(None).unwrap()).unwrap();
            refill_tokens(&network, gusta);
            gusta.create_group("team", &["bob", "carol"], TIMEOUT).await.unwrap();
            for user in [&bob, carol] {
                run_poll(&network, user).await;
                user.accept_group("team", TIMEOUT).await.unwrap();
            }
            exchange_automatic_messages(&network, &[gusta, &bob, carol]).await;
        }
        Self { backups: vec![bob.copy_identity(4)], links: vec![link], network, bob, peers, has_created_code: false }
    }

    async fn run_action(&mut self, action: Action, index: usize, rng: &mut StdRng) {
        let (bob, peer, name) = (&self.bob, &self.peers[index], PEER_NAMES[index]);
        [bob, peer].into_iter().for_each(|user| refill_tokens(&self.network, user));
        self.network.publish_directory(&[]);
        let mut mailboxes = bob.list_mailboxes().unwrap();
        mailboxes.retain(|mailbox| mailbox.last_epoch.is_none());
        let (source, new_name) = (&mailboxes.choose(rng).unwrap().name, format!("new-{}", rng.random::<u32>()));
        let target = &mailboxes.choose(rng).unwrap().name;
        let target = if target == source || rng.random() { &new_name } else { target };
        let is_named = bob.list_contacts().unwrap().iter().any(|contact| contact.name == name);
        match action {
            Action::Send if is_named => _ = bob.send(name, b"text", TIMEOUT).await.unwrap(),
            Action::Poll => run_poll(&self.network, bob).await,
            Action::PeerSend => _ = peer.send("bob", b"text", TIMEOUT).await.unwrap(),
            Action::PeerPoll => run_poll(&self.network, peer).await,
            // A link that is added during a conflict decides it, so the user is asked for a current one.
            Action::AddAnyLink if !get_contact(peer, "bob").has_conflict => {
                peer.add_contact("bob", self.links.choose(rng).unwrap()).unwrap();
            }
            Action::AddAnyLink | Action::AddCurrentLink => peer.add_contact("bob", self.links.last().unwrap()).unwrap(),
            Action::AddPeer => bob.add_contact(name, &peer.get_link(None).unwrap()).unwrap(),
            Action::Move if is_named => {
                bob.get_link(Some(target)).or_else(|_| bob.create_mailbox(target)).unwrap();
                bob.move_contact(name, target).unwrap();
            }
            Action::Retire => {
                bob.get_link(Some(target)).or_else(|_| bob.create_mailbox(target)).unwrap();
                bob.retire_mailbox(source, Some(target), Retirement::Graceful).unwrap();
            }
            Action::Readd if is_named => {
                bob.remove_contact(name).unwrap();
                bob.add_contact(name, &peer.get_link(None).unwrap()).unwrap();
            }
            Action::CreateCode if !std::mem::replace(&mut self.has_created_code, true) => {
                bob.set_recovery_code(&get_code(0)).unwrap();
            }
            Action::Backup => self.backups.push(bob.copy_identity(rng.random())),
            Action::Restore => {
                // A restore does not undo a recovery: the device of an earlier backup is revoked.
                let generation = get_certificate(bob).generation().max(1);
                self.backups.retain(|backup| get_certificate(backup).generation().max(1) == generation);
                self.bob = self.backups.choose(rng).unwrap_or(bob).restore_identity(rng.random());
                self.bob.confirm_contact_list().unwrap();
            }
            Action::Recover if self.has_created_code => {
                let backup = self.backups.choose(rng).unwrap_or(bob);
                self.bob = backup.recover_identity(&get_code(0), rng.random()).await;
            }
            _ => {}
        }
        refill_tokens(&self.network, &self.bob);
        self.bob.retry_outbox(TIMEOUT).await.unwrap();
        self.links.push(self.bob.get_link(None).unwrap());
        sleep(Duration::from_secs(5)).await;
    }
}

async fn check_scenario(seed: u64) {
    use Action::*;
    let (mut rng, has_group) = (StdRng::seed_from_u64(seed), seed.is_multiple_of(3));
    let mut scenario = Scenario::create(has_group).await;
    let mut actions = vec![Poll, PeerPoll, Move, Retire, AddCurrentLink];
    let mut groups = vec![&[Send][..], &[PeerSend], &[AddAnyLink], &[AddPeer], &[CreateCode]];
    // `group_order` has the restores and recoveries of members, and a removal ends a membership.
    groups.extend([&[Readd][..], &[Backup, Restore], &[CreateCode, Backup, Recover]].iter().filter(|_| !has_group));
    actions.extend(groups.into_iter().filter(|_| rng.random()).flatten());
    let mut trace = Vec::new();
    for _ in 0..ACTION_COUNT {
        let (action, index) = (*actions.choose(&mut rng).unwrap(), rng.random_range(0..2));
        trace.push((action, index));
        scenario.run_action(action, index, &mut rng).await;
    }

    let Scenario { network, bob, peers, has_created_code, .. } = &scenario;
    let (users, link) = ([bob, &peers[0], &peers[1]], bob.get_link(None).unwrap());
    // A device from before the code cannot outrank the routes that followed it. Its next message shows the conflict.
    let precedes_code = *has_created_code && link.certificate().generation() == 0;
    for name in PEER_NAMES.into_iter().filter(|_| precedes_code) {
        bob.save_text(name, "restored").await;
    }
    exchange_automatic_messages(network, &users).await;
    for peer in peers.iter().filter(|peer| get_contact(peer, "bob").has_conflict) {
        // Only the code and a store that has lacked it make two devices of one owner indistinguishable from a thief.
        let has_two_devices = actions.contains(&Recover) || (*has_created_code && actions.contains(&Restore));
        assert!(has_two_devices, "false conflict: seed={seed}, trace={trace:?}");
        peer.add_contact("bob", &link).unwrap();
    }
    pass_retirements(network, &users).await;
    for (peer, name) in peers.iter().zip(PEER_NAMES) {
        let context = format!("name={name}, seed={seed}, trace={trace:?}");
        assert_eq!(peer.send("bob", name.as_bytes(), TIMEOUT).await.unwrap().status, SendStatus::Saved, "{context}");
        run_poll(network, bob).await;
        let sender = find_sender(bob, name).unwrap_or_else(|| panic!("the probe was lost: {context}"));
        let sender_id = get_contact(bob, &sender).link.unwrap().certificate().identity_id();
        assert_eq!(sender_id, get_certificate(peer).identity_id(), "{context}");
        assert_eq!(bob.list_contacts().unwrap().len(), 2, "{context}");
        exchange_automatic_messages(network, &users).await;
        // The peer knows the id of a generation 1 that a device from before the code lacks.
        let are_numbers_equal = peer.get_safety_number("bob").unwrap() == bob.get_safety_number(&sender).unwrap();
        assert!(are_numbers_equal || precedes_code || sender != name, "{context}");
    }
}

#[tokio::test(start_paused = true)]
async fn every_peer_selects_a_route_in_use_after_random_moves_links_restores_and_recoveries() {
    for seed in 0..SCENARIO_COUNT {
        check_scenario(seed).await;
    }
}
