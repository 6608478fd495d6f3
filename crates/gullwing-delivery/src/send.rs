//! One attempt to save a message: seal it, put its fragments and hedge the late ones.
//!
//! Tokens are taken in the transaction that stores the sealed fragments, and every later attempt of the epoch repeats
//! those fragments. A token therefore signs one manifest, whatever crashes. A store that was restored from a copy has
//! tokens that are already spent, so a message whose token the relays have seen is sealed again.
//!
//! Any process can save, withdraw or redirect a message during an attempt. Each transaction that creates or reuses a
//! seal therefore checks that the message is still queued for its recipient.

mod candidates;
mod epoch;
mod progress;
mod upload;

use std::sync::Arc;
use std::time::Duration;

use gullwing_protocol::directory::{Direction, GuardHalf};
use gullwing_protocol::envelope::SealError;
use gullwing_protocol::fragment::Fragment;
use gullwing_protocol::mailbox::MailboxKeys;
use gullwing_protocol::message::MessageId;
use gullwing_protocol::request::Refusal;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::SpendableToken;
use gullwing_protocol::voucher::Voucher;
use gullwing_routing::{Router, RoutingError};
use gullwing_runtime::store::{Store, StoreError, Transaction};

use self::epoch::{confirm_epoch, is_epoch_usable};
use self::progress::{PROGRESS, UploadState};
pub use self::progress::{Saved, SavedEnvelope, delete_progress, read_progress};
use self::upload::{Upload, UploadOutcome};
use crate::tokens::{MAX_PREFETCH_COUNT, TokenError, TokenWallet};

/// The most times that one attempt seals a message again for a reused token, unless untried tokens are left. The last
/// seal goes to whichever relays accept it, so false refusals cannot block a message.
const MAX_RESEAL_COUNT: u64 = MAX_PREFETCH_COUNT;

/// How often an attempt that waits for the network checks that its message is still queued.
const QUEUE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The least time between two such checks of one client. Thousands of waiting attempts would otherwise occupy the store.
const MIN_QUEUE_CHECK_SPACING: Duration = Duration::from_millis(5);

/// The reason that the last put of an attempt failed.
#[derive(Debug, Clone, thiserror::Error)]
pub enum PutError {
    /// The preference list is shorter than n.
    #[error("too few storage relays are active")]
    TooFewRelays,
    /// The relay refused the fragment.
    #[error(transparent)]
    Refused(Refusal),
    /// The relay was not reached.
    #[error(transparent)]
    Routing(RoutingError),
}

/// The reason that an attempt did not save the message.
#[derive(Debug, thiserror::Error)]
pub enum SendError {
    /// An envelope has fewer than n acknowledgements.
    #[error("{acknowledged_count} of {fragment_count} relays acknowledged the message: {cause}")]
    Unacknowledged {
        /// The lowest number of acknowledgements of an envelope.
        acknowledged_count: usize,
        /// n.
        fragment_count: u8,
        /// The last failure.
        cause: PutError,
    },
    /// No guard was reached, so nothing was sealed or spent.
    #[error(transparent)]
    Routing(#[from] RoutingError),
    /// Too few tokens are available. None was spent.
    #[error(transparent)]
    Token(#[from] TokenError),
    /// The message cannot be sealed. No token was spent.
    #[error(transparent)]
    Seal(#[from] SealError),
    /// The message was saved, withdrawn, given another recipient or sealed again during the attempt.
    #[error("the message is no longer queued for this recipient")]
    NotQueued,
    /// The relays acknowledged the message under an epoch that no certified time has reached.
    #[error("the relays have the message, but no validator confirms their date: it is saved once one does")]
    UnconfirmedEpoch,
    /// The local store failed.
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl SendError {
    /// Returns whether a later attempt may succeed without the user's action.
    pub fn is_retriable(&self) -> bool {
        match self {
            Self::Unacknowledged { .. } | Self::Routing(_) | Self::NotQueued | Self::UnconfirmedEpoch => true,
            Self::Token(error) => error.is_retriable(),
            Self::Seal(_) | Self::Store(_) => false,
        }
    }
}

/// Seals a message for an epoch with one token per envelope, and returns each envelope's n fragments.
pub type SealFunction<'a> = dyn Fn(Epoch, &[SpendableToken]) -> Result<Vec<Vec<Fragment>>, SealError> + Sync + 'a;

/// Returns whether a message is still in the outbox, for the same recipient.
pub type QueuePredicate<'a> = dyn Fn(&mut dyn Transaction) -> Result<bool, StoreError> + Sync + 'a;

/// Records the latest seal of a message. Returns false if a concurrent seal has invalidated it.
pub type CommitFunction<'a> = dyn Fn(&mut dyn Transaction) -> Result<bool, StoreError> + Sync + 'a;

/// A message of the outbox.
pub struct OutgoingMessage<'a> {
    /// The key of its stored progress.
    pub id: MessageId,
    /// The number of its envelopes.
    pub envelope_count: usize,
    /// The mailbox for which `seal` seals it.
    pub recipient: &'a MailboxKeys,
    /// Ends the attempt when it returns false.
    pub is_queued: &'a QueuePredicate<'a>,
    /// The guards through which it is sent.
    pub guard_half: GuardHalf,
    /// Called once for each epoch in which it is sent, and again if the relays refuse a token.
    pub seal: &'a SealFunction<'a>,
    /// Called in the transaction that stores the result of `seal`. If it returns false, the message is sealed again.
    pub commit_seal: &'a CommitFunction<'a>,
    /// Called when one of its envelopes is saved.
    pub record_progress: &'a (dyn Fn() + Sync),
}

impl OutgoingMessage<'_> {
    fn check_queued(&self, transaction: &mut dyn Transaction) -> Result<(), SendError> {
        if (self.is_queued)(transaction)? { Ok(()) } else { Err(SendError::NotQueued) }
    }
}

/// Puts messages on their storage relays.
#[derive(Clone)]
pub struct Sender {
    router: Router,
    wallet: TokenWallet,
    store: Arc<dyn Store>,
    /// Held for [`MIN_QUEUE_CHECK_SPACING`] after each check.
    queue_check_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Sender {
    /// Creates a sender that pays with `wallet` and records its progress in `store`.
    pub fn new(router: Router, wallet: TokenWallet, store: Arc<dyn Store>) -> Self {
        Self { router, wallet, store, queue_check_lock: Arc::default() }
    }

    /// Returns a sender that also spends the tokens from `link_voucher`.
    pub fn with_link_voucher(&self, link_voucher: Option<Voucher>) -> Self {
        Self { wallet: self.wallet.with_link_voucher(link_voucher), ..self.clone() }
    }

    /// Makes one attempt, which continues the earlier ones. It succeeds once n distinct relays have acknowledged the n
    /// fragments of every envelope. The caller then calls [`delete_progress`]. Cancel-safe.
    pub async fn send(&self, message: &OutgoingMessage<'_>) -> Result<Saved, SendError> {
        let watch_queue = async || loop {
            tokio::time::sleep(QUEUE_CHECK_INTERVAL).await;
            let _guard = self.queue_check_lock.lock().await;
            self.store.read(|transaction| message.check_queued(transaction))?;
            tokio::time::sleep(MIN_QUEUE_CHECK_SPACING).await;
        };
        loop {
            tokio::select! {
                biased;
                () = self.router.wait_for_send_class_replacement() => {}
                result = self.upload_with_current_directory(message) => return result,
                result = watch_queue() => return result,
            }
        }
    }

    async fn upload_with_current_directory(&self, message: &OutgoingMessage<'_>) -> Result<Saved, SendError> {
        self.router.set_default_guard_half(message.guard_half);
        self.router.load_polled_operators()?;
        let directory_version = self.router.get_directory().version();
        let result = self.upload_message(message).await;
        if let Err(SendError::Unacknowledged { cause, .. }) = &result
            && !matches!(cause, PutError::Routing(error) if error.is_guard_failure())
            && Box::pin(self.router.synchronize_through(Direction::Send)).await.is_ok()
            && self.router.get_directory().version() > directory_version
        {
            // The failure may be due to a directory that was made during a partition.
            return self.upload_message(message).await;
        }
        result
    }

    async fn upload_message(&self, message: &OutgoingMessage<'_>) -> Result<Saved, SendError> {
        let (mut reseal_count, mut allows_reseal) = (0, true);
        loop {
            let upload = self.start_upload(message).await?;
            match upload.run(allows_reseal).await? {
                UploadOutcome::Saved(saved) if confirm_epoch(&self.router, saved.epoch).await => return Ok(saved),
                UploadOutcome::Saved(_) | UploadOutcome::HolderDeparted => {}
                UploadOutcome::TokenReused => {
                    reseal_count += 1;
                    let has_new_tokens =
                        reseal_count == 1 && Box::pin(self.wallet.replace_stock(message.envelope_count)).await.is_ok();
                    allows_reseal = !has_new_tokens
                        && (reseal_count < MAX_RESEAL_COUNT
                            || self.wallet.get_token_count()? >= 2 * message.envelope_count);
                }
            }
        }
    }

    /// Returns the stored seal of `message`, unless it is for another recipient or the relays would refuse it.
    fn load_seal(
        &self,
        transaction: &mut dyn Transaction,
        message: &OutgoingMessage,
    ) -> Result<Option<UploadState>, SendError> {
        message.check_queued(transaction)?;
        let (network_id, directory) = (self.router.network_id(), self.router.get_directory());
        Ok(PROGRESS.get(transaction, &message.id)?.filter(|progress| {
            is_epoch_usable(&self.router, progress.epoch)
                && progress.get_first_manifest().private.address
                    == message.recipient.derive_address(&network_id, progress.epoch)
                && !progress.has_suspended_token(&directory)
        }))
    }

    /// Returns whether an attempt can continue without tokens. Fails if `message` is no longer queued.
    pub fn has_seal(&self, message: &OutgoingMessage) -> Result<bool, SendError> {
        Ok(self.store.read(|transaction| self.load_seal(transaction, message))?.is_some())
    }

    /// Returns the upload of the stored seal, or else of a new one.
    async fn start_upload<'a>(&'a self, message: &'a OutgoingMessage<'_>) -> Result<Upload<'a>, SendError> {
        loop {
            if let Some(progress) = self.store.read(|transaction| self.load_seal(transaction, message))? {
                return Ok(Upload::new(&self.router, &*self.store, message, progress));
            }
            self.wallet.prefetch(message.envelope_count).await?;
            // Without a guard link nothing is sealed: an offline client would otherwise spend tokens in every epoch.
            let epoch = self.router.get_current_epoch();
            self.router.connect_for_send(message.guard_half, message.envelope_count == 1).await?;
            if is_epoch_usable(&self.router, epoch)
                && let Some(upload) = self.try_seal_message(message, epoch)?
            {
                return Ok(upload);
            }
        }
    }

    /// Returns `None` if a concurrent send took the tokens, invalidated the seal or stored its own.
    fn try_seal_message<'a>(
        &'a self,
        message: &'a OutgoingMessage,
        epoch: Epoch,
    ) -> Result<Option<Upload<'a>>, SendError> {
        let Some(reservation) = self.wallet.reserve_tokens(epoch, message.envelope_count)? else { return Ok(None) };
        let progress = UploadState::new(epoch, (message.seal)(epoch, &reservation.tokens)?);
        Upload::new(&self.router, &*self.store, message, progress).store_seal(|transaction| {
            self.router.save_certified_time(transaction)?;
            Ok(self.load_seal(transaction, message)?.is_none()
                && (message.commit_seal)(transaction)?
                && reservation.spend_tokens(transaction)?)
        })
    }
}
