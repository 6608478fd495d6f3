//! Threshold signatures of the messages that a quorum of validators approves.
//!
//! A validator sends its partial signature as a request until it has a quorum of them. A validator that has
//! approved the same message replies with its own. One that has not ignores the request, and asks in its turn, so
//! a peer cannot make it store anything.
//!
//! A message is signed without a namespace. It cannot be mistaken for a vote, whose signed bytes are longer.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use commonware_codec::{Copying, DecodeExt as _, Encode as _};
use commonware_cryptography::bls12381::primitives::ops::{self, threshold};
use commonware_cryptography::bls12381::primitives::variant::{MinSig, PartialSignature, Variant as _};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Receiver as _, Recipients};
use commonware_parallel::Sequential;
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::ThresholdSignature;
use crate::key_share::{KeyShare, decode_validator_key};
use crate::network::{ChannelReceiver, SharedSender};

/// The approved messages that are kept for slower validators: under 1 MB for a committee of four.
const MAX_SESSION_COUNT: usize = 1024;
const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(500);

/// The message, the sender's partial signature of it, and whether the sender requests a reply.
type WireMessage = ([u8; 32], PartialSignature<MinSig>, bool);

struct Session {
    message: [u8; 32],
    own_partial: PartialSignature<MinSig>,
    /// At most one per validator. They are verified only if their combination is invalid.
    partials: Mutex<Vec<PartialSignature<MinSig>>>,
    signature: SetOnce<ThresholdSignature>,
}

pub(crate) struct ThresholdSigner {
    key_share: KeyShare,
    pub(crate) sender: SharedSender,
    sessions: Mutex<VecDeque<Arc<Session>>>,
}

impl ThresholdSigner {
    pub(crate) fn new(key_share: KeyShare) -> Self {
        Self { key_share, sender: SharedSender::default(), sessions: Mutex::default() }
    }

    pub(crate) async fn sign_message(&self, message: [u8; 32]) -> ThresholdSignature {
        loop {
            let session = self.find_session(&message).unwrap_or_else(|| self.start_session(message));
            if !session.signature.initialized() {
                self.send_partial(Recipients::All, &session, true);
            }
            if let Ok(signature) = tokio::time::timeout(RETRANSMISSION_INTERVAL, session.signature.wait()).await {
                return *signature;
            }
        }
    }

    pub(crate) async fn receive_partials(&self, mut receiver: ChannelReceiver) {
        while let Ok((peer, bytes)) = receiver.recv().await {
            self.handle_message(peer, bytes.as_ref());
        }
    }

    /// Returns whether `bytes` are the partial signature of `peer`, not yet verified, for an approved message.
    pub(crate) fn handle_message(&self, peer: PublicKey, bytes: &[u8]) -> bool {
        let Ok((message, partial, is_request)) = WireMessage::decode(Copying(bytes)) else { return false };
        let Some(session) = self.find_session(&message) else { return false };
        if self.key_share.output.players().position(&peer) != Some(partial.index.into()) {
            return false;
        }
        if is_request {
            self.send_partial(Recipients::One(peer), &session, false);
        }
        self.add_partial(&session, partial);
        true
    }

    fn find_session(&self, message: &[u8; 32]) -> Option<Arc<Session>> {
        self.sessions.lock().iter().find(|session| session.message == *message).cloned()
    }

    fn start_session(&self, message: [u8; 32]) -> Arc<Session> {
        let share = &self.key_share.share;
        let own_partial = PartialSignature {
            index: share.index,
            value: ops::sign::<MinSig>(&share.private, MinSig::MESSAGE, &message),
        };
        let session = Arc::new(Session { message, own_partial, partials: Mutex::default(), signature: SetOnce::new() });
        self.add_partial(&session, session.own_partial.clone());
        let mut sessions = self.sessions.lock();
        sessions.push_front(Arc::clone(&session));
        sessions.truncate(MAX_SESSION_COUNT);
        session
    }

    fn send_partial(&self, recipients: Recipients<PublicKey>, session: &Session, is_request: bool) {
        let message: WireMessage = (session.message, session.own_partial.clone(), is_request);
        self.sender.send_message(recipients, message.encode());
    }

    fn add_partial(&self, session: &Session, partial: PartialSignature<MinSig>) {
        let sharing = self.key_share.output.public();
        let mut partials = session.partials.lock();
        if session.signature.initialized() || partials.iter().any(|known| known.index == partial.index) {
            return;
        }
        partials.push(partial);
        let Ok(signature) = threshold::recover(sharing, partials.iter(), &Sequential) else { return };
        let is_valid =
            |key: &_, value: &_| ops::verify::<MinSig>(key, MinSig::MESSAGE, &session.message, value).is_ok();
        if is_valid(sharing.public(), &signature) {
            let signature = signature.encode()[..].try_into().expect("a compressed G1 point has 48 bytes");
            session.signature.set(signature).expect("the lock on partials excludes another writer");
        } else {
            partials.retain(|partial| {
                sharing.partial_public(partial.index).is_ok_and(|key| is_valid(&key, &partial.value))
            });
        }
    }
}

/// Signs `message` without a network. Returns `None` unless `key_shares` are a quorum of one committee.
pub fn sign_with_shares(key_shares: &[KeyShare], message: [u8; 32]) -> Option<ThresholdSignature> {
    let mut signers = key_shares.iter().cloned().map(ThresholdSigner::new);
    let combiner = signers.next()?;
    let session = combiner.start_session(message);
    for signer in signers {
        combiner.add_partial(&session, signer.start_session(message).own_partial.clone());
    }
    session.signature.get().copied()
}

/// Signs `message` together with the other holders of shares like `key_share`. `exchange` sends its argument to
/// them, and returns what each has sent.
pub async fn sign_with_committee(
    key_share: &KeyShare,
    message: [u8; 32],
    exchange: impl AsyncFnOnce(Vec<u8>) -> io::Result<Vec<([u8; 32], Vec<u8>)>>,
) -> io::Result<ThresholdSignature> {
    let signer = ThresholdSigner::new(key_share.clone());
    let session = signer.start_session(message);
    let own_message: WireMessage = (message, session.own_partial.clone(), false);
    for (validator, bytes) in exchange(own_message.encode().to_vec()).await? {
        signer.handle_message(decode_validator_key(&validator)?, &bytes);
    }
    session.signature.get().copied().ok_or_else(|| io::Error::other("no quorum of validators signed the same message"))
}

/// Returns whether `signature` is that of `message` under the group key of `key_share`.
pub(crate) fn verify_signature(key_share: &KeyShare, message: &[u8; 32], signature: &ThresholdSignature) -> bool {
    let group_key = key_share.output.public().public();
    <_>::decode(Copying(signature))
        .is_ok_and(|value| ops::verify::<MinSig>(group_key, MinSig::MESSAGE, message, &value).is_ok())
}
