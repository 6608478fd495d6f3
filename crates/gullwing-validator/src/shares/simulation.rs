//! Runs the production share managers and ledger through seeded changes of the committee, under faults.
//!
//! Any validator may crash at any write, pause, or be partitioned, and messages are lost, repeated and reordered. One
//! validator is also destroyed, restored from old disks, or a dishonest dealer. Consensus is modelled: it makes a block
//! only while a connected quorum holds the term's shares.

use std::sync::Arc;

use gullwing_consensus::sign_with_shares;
use gullwing_ledger::Ledger;
use gullwing_ledger::executor::SerialExecutor;
use gullwing_ledger::membership::CommitteeChange;
use gullwing_ledger::transaction::{Action, Decision, Proposal, Transaction};
use gullwing_protocol::genesis::{Genesis, NetworkId};
use parking_lot::Mutex;
use rand::SeedableRng as _;
use rand::seq::IndexedRandom as _;

use super::*;

const FOUNDER_COUNT: usize = 4;
const FAULT_STEP_COUNT: usize = 150;
const MAX_RECOVERY_STEP_COUNT: usize = 400;
const STEP_DURATION: Duration = Duration::from_secs(1);
const RESHARING_INTERVAL: Duration = Duration::from_secs(70);

type Files = BTreeMap<String, Vec<u8>>;

#[derive(Default)]
struct Disk {
    files: Files,
    /// Every earlier content.
    images: Vec<Files>,
    /// Makes the next write fail, after it has taken effect if true.
    next_crash: Option<bool>,
}

impl SecretStore for Arc<Mutex<Disk>> {
    fn read_secret(&self, name: &str) -> io::Result<Option<Zeroizing<Vec<u8>>>> {
        Ok(self.lock().files.get(name).cloned().map(Zeroizing::new))
    }

    fn write_secret(&self, name: &str, content: Option<&[u8]>) -> io::Result<()> {
        let Disk { files, images, next_crash } = &mut *self.lock();
        if *next_crash != Some(false) {
            images.push(files.clone());
            files.remove(name);
            files.extend(content.map(|content| (name.to_owned(), content.to_vec())));
        }
        next_crash.take().map_or(Ok(()), |_| Err(io::ErrorKind::Interrupted.into()))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fault {
    Destroyed,
    OldDisk,
    CorruptDealings,
    ConflictingDealings,
    CorruptLog,
    NoLog,
}

const FAULTS: [Fault; 6] = [
    Fault::Destroyed,
    Fault::OldDisk,
    Fault::CorruptDealings,
    Fault::ConflictingDealings,
    Fault::CorruptLog,
    Fault::NoLog,
];

struct Validator {
    identity: SigningKey,
    entry: ValidatorEntry,
    fault: Option<Fault>,
    disk: Arc<Mutex<Disk>>,
    /// The running process, with the term that it has entered.
    process: Option<(ShareManager, Option<u64>)>,
    /// False while it is paused or partitioned.
    is_reachable: bool,
}

#[derive(Clone)]
enum Message {
    Dealing { dealer: usize, player: usize, round: u64, dealing: Vec<u8> },
    Acknowledgement { dealer: usize, player: usize, round: u64, acknowledgement: Vec<u8> },
    Transaction(Box<Transaction>),
}

struct Simulation {
    rng: StdRng,
    genesis: Genesis,
    network_id: NetworkId,
    ledger: Ledger,
    /// The membership and time after each block.
    states: Vec<(Membership, Timestamp)>,
    validators: Vec<Validator>,
    founding_shares: Vec<KeyShare>,
    change: CommitteeChange,
    messages: Vec<Message>,
    mempool: Vec<Transaction>,
}

impl Validator {
    fn new(rng: &mut StdRng) -> Self {
        let (identity, address) = (SigningKey::generate(rng), "validator.invalid:1".to_owned());
        let entry = ValidatorEntry { id: NodeId(identity.public_key()), consensus_address: address.clone(), address };
        Self { identity, entry, fault: None, disk: Arc::default(), process: None, is_reachable: true }
    }

    /// Runs `operation` if the validator is reachable. A failed write ends the process.
    fn use_shares<T>(&mut self, operation: impl FnOnce(&mut ShareManager) -> io::Result<T>) -> Option<T> {
        let result = operation(&mut self.process.as_mut().filter(|_| self.is_reachable)?.0);
        self.process.take_if(|_| result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::Interrupted));
        result.ok()
    }

    fn list_durable_shares(&self) -> Vec<KeyShare> {
        let files = &self.disk.lock().files;
        let secrets = files.get(ROUND_FILE_NAME).map(|bytes| RoundSecrets::decode_file(bytes).unwrap());
        let shares =
            files.get(KEY_SHARE_FILE_NAME).into_iter().chain(secrets.iter().flat_map(|secrets| &secrets.next_share));
        shares.map(|bytes| KeyShare::decode_file(bytes).unwrap()).collect()
    }
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut validators: Vec<_> = (0..=FOUNDER_COUNT).map(|_| Validator::new(&mut rng)).collect();
        validators[..FOUNDER_COUNT].sort_by_key(|validator| validator.entry.id);
        let founders: Vec<_> = validators[..FOUNDER_COUNT].iter().map(|validator| validator.entry.clone()).collect();
        let keys: Vec<_> = founders.iter().map(|founder| founder.id.0).collect();
        let founding_shares = KeyShare::deal_shares(rng.random(), &keys).unwrap();
        for (validator, share) in validators.iter().zip(&founding_shares) {
            validator.disk.lock().files.insert(KEY_SHARE_FILE_NAME.to_owned(), share.encode_file().to_vec());
        }
        let (fault, faulty_index) = (FAULTS[seed as usize % FAULTS.len()], rng.random_range(0..FOUNDER_COUNT));
        validators[faulty_index].fault = Some(fault);
        // An index beyond the founders removes nobody.
        let removed_index = if fault == Fault::Destroyed { faulty_index } else { rng.random_range(0..=FOUNDER_COUNT) };
        let removed = founders.get(removed_index).map(|founder| founder.id).into_iter().collect();
        let change = CommitteeChange { removed, added: vec![validators[FOUNDER_COUNT].entry.clone()] };
        let genesis = Genesis {
            group_key: GroupKey(founding_shares[0].get_group_key()),
            validators: founders,
            ..Genesis::from_toml(include_str!("../../tests/fixtures/v1/network.toml")).unwrap()
        };
        let (ledger, network_id) = (Ledger::new(&genesis), genesis.compute_network_id());
        let states = vec![(ledger.membership().clone(), ledger.timestamp())];
        let (messages, mempool) = Default::default();
        Self { rng, genesis, network_id, ledger, states, validators, founding_shares, change, messages, mempool }
    }

    fn inject_faults(&mut self) {
        for validator in &mut self.validators {
            validator.is_reachable = self.rng.random_bool(if validator.is_reachable { 0.96 } else { 0.3 });
            let disk = &mut *validator.disk.lock();
            match self.rng.random_range(0..50) {
                0 => validator.process = None,
                1 | 2 => disk.next_crash = Some(self.rng.random()),
                3 | 4 if validator.fault == Some(Fault::OldDisk) => {
                    disk.files = disk.images.choose(&mut self.rng).unwrap_or(&disk.files).clone();
                    validator.process = None;
                }
                _ => {}
            }
        }
        self.messages.retain(|_| self.rng.random_bool(0.9));
        self.messages.extend(self.messages.choose(&mut self.rng).cloned());
    }

    /// Starts the validator if necessary, and lets it act on a recent state.
    fn run_validator(&mut self, index: usize) -> Option<()> {
        let validator =
            Some(&mut self.validators[index]).filter(|validator| validator.fault != Some(Fault::Destroyed))?;
        let (_, entered_term) = *validator.process.get_or_insert_with(|| {
            let (store, rng) = (Box::new(Arc::clone(&validator.disk)), StdRng::from_rng(&mut self.rng));
            (
                ShareManager::open(
                    validator.identity.clone(),
                    &[self.genesis.group_key],
                    RESHARING_INTERVAL,
                    store,
                    rng,
                )
                .unwrap(),
                None,
            )
        });
        let height = (self.states.len() - 1).saturating_sub(self.rng.random_range(0..3));
        let (membership, now) = &self.states[height];
        if entered_term < Some(membership.term) {
            validator.use_shares(|shares| shares.enter_term(membership))?;
            validator.process.as_mut()?.1 = Some(membership.term);
        }
        // The state that ends a term is certified by that term's committee.
        if [membership.term, self.states[height.checked_sub(1)?].0.term].map(Some) != [entered_term; 2] {
            return None;
        }
        let round = membership.round;
        let outgoing = validator.use_shares(|shares| shares.advance_resharing(membership, *now))?;
        if membership.change_count == 0 {
            self.send_action(
                index,
                Action::Vote(Proposal { nonce: 0, decision: Decision::ChangeCommittee(self.change.clone()) }),
            );
        }
        outgoing.into_iter().for_each(|message| self.send_message(index, round, message));
        Some(())
    }

    fn send_action(&mut self, index: usize, action: Action) {
        let transaction = Transaction::sign(action, &self.validators[index].identity, &self.network_id);
        self.messages.push(Message::Transaction(Box::new(transaction)));
    }

    fn send_message(&mut self, dealer: usize, round: u64, mut message: Outgoing) {
        let validator = &self.validators[dealer];
        let mut flip_bit = |bytes: &mut [u8]| bytes[self.rng.random_range(0..bytes.len())] ^= 1;
        match (&mut message, validator.fault) {
            (Outgoing::Step(ResharingStep::Log(_)), Some(Fault::NoLog)) => return,
            (Outgoing::Step(ResharingStep::Log(log)), Some(Fault::CorruptLog)) => flip_bit(log),
            (Outgoing::Dealing { dealing, .. }, Some(Fault::CorruptDealings)) => flip_bit(dealing),
            _ => {}
        }
        match message {
            Outgoing::Step(step) => self.send_action(dealer, Action::Reshare { round, step }),
            Outgoing::Dealing { player: entry, dealing } => {
                let player = self.validators.iter().position(|validator| validator.entry == entry).unwrap();
                self.messages.push(Message::Dealing { dealer, player, round, dealing: dealing.to_vec() });
                if let (Some(Fault::ConflictingDealings), Some((shares, _))) = (validator.fault, &validator.process) {
                    let (parameters, share) =
                        (&shares.active_round.as_ref().unwrap().parameters, shares.share.as_ref().unwrap());
                    let equivocating_dealer =
                        parameters.start_dealer(&validator.identity.to_seed(), share, &[0; 32]).unwrap();
                    let dealing = equivocating_dealer.get_unacknowledged_dealings()[&entry.id.0].to_vec();
                    self.messages.push(Message::Dealing { dealer, player, round, dealing });
                }
            }
        }
    }

    fn deliver_message(&mut self, message: Message) {
        match message {
            Message::Dealing { dealer, player, round, dealing } => {
                let id = self.validators[dealer].entry.id;
                let result = self.validators[player].use_shares(|shares| shares.handle_dealing(&id, round, &dealing));
                self.messages.extend(result.map(|acknowledgement| Message::Acknowledgement {
                    dealer,
                    player,
                    round,
                    acknowledgement,
                }));
            }
            Message::Acknowledgement { dealer, player, round, acknowledgement } => {
                let id = self.validators[player].entry.id;
                self.validators[dealer]
                    .use_shares(|shares| shares.handle_acknowledgement(&id, round, &acknowledgement));
            }
            Message::Transaction(transaction) => self.mempool.push(*transaction),
        }
    }

    fn list_survivors(&self) -> impl Iterator<Item = &Validator> {
        self.validators.iter().filter(|validator| validator.fault != Some(Fault::Destroyed))
    }

    fn run_step(&mut self) {
        for index in 0..self.validators.len() {
            self.run_validator(index);
        }
        for message in self.messages.extract_if(.., |_| self.rng.random_bool(0.7)).collect::<Vec<_>>() {
            self.deliver_message(message);
        }
        let membership = self.ledger.membership();
        let processes =
            self.list_survivors().filter(|validator| validator.is_reachable).flat_map(|validator| &validator.process);
        if processes.filter(|(shares, _)| shares.get_share(membership).is_some()).count() >= membership.count_quorum() {
            let now = self.ledger.timestamp() + STEP_DURATION;
            self.ledger.apply_block(now, &std::mem::take(&mut self.mempool), &SerialExecutor);
            self.states.push((self.ledger.membership().clone(), now));
        }
    }

    /// Returns the shares of the ledger's term that a power loss of every validator would leave.
    fn list_current_shares(&self) -> Vec<KeyShare> {
        let Membership { term, sharing_id, .. } = *self.ledger.membership();
        let shares = self.list_survivors().flat_map(Validator::list_durable_shares);
        shares
            .filter(|share| share.get_term() == term && sharing_id.is_none_or(|id| id == compute_sharing_id(share)))
            .collect()
    }

    fn check_signature(&self) -> Result<(), &'static str> {
        let signature = sign_with_shares(&self.list_current_shares(), [1; 32]);
        (signature == sign_with_shares(&self.founding_shares, [1; 32])).then_some(()).ok_or("the committee cannot sign")
    }

    /// Returns whether the change is complete, each member has its share, and no other share is left on any disk.
    fn is_settled(&self) -> bool {
        let membership = self.ledger.membership();
        membership.change_count == 1
            && membership.resharing.is_none()
            && self.list_current_shares().len() == membership.members.len()
            && self.list_survivors().map(|validator| validator.disk.lock().files.len()).sum::<usize>()
                == membership.members.len()
    }

    fn run(mut self, mut after_step: impl FnMut(&mut Self)) -> Result<(), &'static str> {
        let mut checked_state = None;
        for step_index in 0..FAULT_STEP_COUNT + MAX_RECOVERY_STEP_COUNT {
            if step_index < FAULT_STEP_COUNT {
                self.inject_faults();
            } else if self.is_settled() {
                let mixed_shares = [&self.founding_shares[..2], &self.list_current_shares()[..2]].concat();
                return sign_with_shares(&mixed_shares, [1; 32]).map_or(Ok(()), |_| Err("shares of two terms combine"));
            } else {
                self.validators.iter_mut().for_each(|validator| validator.is_reachable = true);
            }
            self.run_step();
            after_step(&mut self);
            let files: Vec<_> = self.validators.iter().map(|validator| validator.disk.lock().files.clone()).collect();
            let state = Some((self.ledger.membership().term, files));
            if state != checked_state {
                self.check_signature()?;
                checked_state = state;
            }
        }
        Err("the change did not settle after the faults ended")
    }
}

fn run_seeds(seeds: impl Iterator<Item = u64>) {
    seeds.for_each(|seed| assert_eq!(Simulation::new(seed).run(|_| {}), Ok(()), "seed {seed}"));
}

#[test]
fn a_change_under_faults_completes_and_the_committee_can_always_sign() {
    run_seeds(0..FAULTS.len() as u64);
}

#[test]
#[ignore = "takes about 20 CPU minutes"]
fn runs_a_thousand_seeds() {
    const THREAD_COUNT: usize = 6;
    std::thread::scope(|scope| {
        for index in 0..THREAD_COUNT as u64 {
            scope.spawn(move || run_seeds((index..1000).step_by(THREAD_COUNT)));
        }
    });
}

#[test]
fn detects_a_confirmation_of_a_share_that_is_not_durable() {
    let lose_round_files = |simulation: &mut Simulation| {
        simulation.validators.iter().for_each(|validator| drop(validator.disk.lock().files.remove(ROUND_FILE_NAME)));
    };
    assert_eq!(Simulation::new(0).run(lose_round_files), Err("the committee cannot sign"));
}

#[test]
fn detects_a_change_that_never_completes() {
    let result = Simulation::new(0).run(|simulation| simulation.validators[FOUNDER_COUNT].process = None);
    assert_eq!(result, Err("the change did not settle after the faults ended"));
}
