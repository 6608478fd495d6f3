//! The handling of one token request.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::request::{MAX_TOKENS_PER_REQUEST, Refusal, Request, Response};
use gullwing_protocol::signature::SigningKey;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::{BlindedToken, IssuerKey, IssuerKeyId};
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_protocol::voucher::Audience;
use gullwing_runtime::clock::Clock as _;
use gullwing_runtime::ledger_health::LedgerMetrics;
use gullwing_transport::corrected_clock::CorrectedClock;
use parking_lot::{Mutex, RwLock};
use prometheus_client::registry::Registry;
use tokio::sync::{Semaphore, SetOnce, watch};

use crate::accounts::{Accounts, Change, RunId, TokenDigest};
use crate::checkpoint::{RevocationChecksum, compute_revocation_checksum};
use crate::debit_log::DebitLog;
use crate::journal::Journal;
use crate::monitor::{Metrics, describe_loss};
use crate::quota::Quota;
use crate::{Credentials, IssuerError, IssuerInputs, VoucherId, VoucherTerms};

/// The most tokens that one revocation debits, so that unlimited vouchers do not saturate the checkpoint.
const MAX_REVOKED_COUNT: u64 = 1 << 44;

/// The state that an issuer's tasks share.
pub(crate) struct Service {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) identity: SigningKey,
    pub(crate) clock: Arc<CorrectedClock>,
    pub(crate) credentials: Arc<dyn Credentials>,
    pub(crate) journal: Journal,
    pub(crate) debit_log: DebitLog,
    pub(crate) directory: watch::Sender<Arc<DirectoryView>>,
    pub(crate) ledger_metrics: LedgerMetrics,
    pub(crate) metrics: Metrics,
    pub(crate) registry: Registry,
    /// Set once the accounts were compared with the ledger's checkpoint, or no validator could be asked for it.
    pub(crate) caught_up: SetOnce<()>,
    /// The voucher whose file was the last that could not be read.
    unreadable_voucher: Mutex<Option<VoucherId>>,
    signers: RwLock<BTreeMap<IssuerKeyId, Arc<TokenSigner>>>,
    /// One permit per worker thread of the runtime. Requests wait here and not in the scheduler's queue, where
    /// they would delay the links.
    signing_permits: Semaphore,
}

impl Service {
    /// Loads the keys that are known to be escrowed, from the genesis and from earlier runs.
    pub(crate) fn open(inputs: &IssuerInputs) -> Result<Self, IssuerError> {
        let mut registry = Registry::with_prefix("gullwing_issuer");
        let service = Self {
            genesis: Arc::clone(&inputs.genesis),
            identity: inputs.identity.clone(),
            clock: Arc::new(CorrectedClock::new(Arc::clone(&inputs.clock), &inputs.genesis.parameters)),
            credentials: Arc::clone(&inputs.credentials),
            journal: Journal::open(Arc::clone(&inputs.disk)).map_err(IssuerError::Journal)?,
            debit_log: DebitLog::new(
                &inputs.identity,
                &inputs.genesis.compute_network_id(),
                Arc::clone(&inputs.credentials),
            ),
            directory: watch::Sender::new(DirectoryView::from_genesis(&inputs.genesis)),
            ledger_metrics: LedgerMetrics::register(&mut registry),
            metrics: Metrics::register(&mut registry),
            registry,
            caught_up: SetOnce::new(),
            unreadable_voucher: Mutex::default(),
            signers: RwLock::default(),
            signing_permits: Semaphore::new(tokio::runtime::Handle::current().metrics().num_workers()),
        };
        service.metrics.export_request_results();
        if service
            .journal
            .lock_state()
            .accounts()
            .network_id
            .is_some_and(|id| id != inputs.genesis.compute_network_id())
        {
            return Err(IssuerError::WrongNetwork);
        }
        let recorded_usage = service.journal.lock_state().accounts().list_usage();
        for epoch in recorded_usage.into_keys() {
            service.load_signer(epoch)?;
        }
        for issuer in
            inputs.genesis.directory.issuers.iter().filter(|issuer| issuer.node.id.0 == inputs.identity.public_key())
        {
            for key in &issuer.keys {
                service.record_escrow(key.compute_id(), key.epoch, issuer.escrow / issuer.keys.len() as u64)?;
            }
        }
        Ok(service)
    }

    fn load_signer(&self, epoch: Epoch) -> Result<(), IssuerError> {
        let signer = self.credentials.find_signer(epoch)?;
        self.signers.write().extend(signer.map(|signer| (signer.public_key().compute_id(), signer)));
        Ok(())
    }

    /// Returns the escrow of one token: a unit per fragment.
    pub(crate) fn get_token_cost(&self) -> u64 {
        self.genesis.parameters.coding.fragment_count.into()
    }

    /// Records that the ledger holds `escrow` units for a key, and returns whether its private half is present.
    pub(crate) fn record_escrow(&self, key_id: IssuerKeyId, epoch: Epoch, escrow: u64) -> Result<bool, IssuerError> {
        let has_signer = || self.signers.read().contains_key(&key_id);
        let load_result = if has_signer() { Ok(()) } else { self.load_signer(epoch) };
        let (has_signer, token_count) = (has_signer(), escrow / self.get_token_cost());
        let mut state = self.journal.lock_state();
        // A key without its file needs an account too, so that lost debits count against it when the file returns.
        let is_usable = has_signer || !self.is_key_expired(epoch, self.clock.now());
        if is_usable && token_count > state.accounts().get_usage(epoch).escrowed_token_count {
            state.record_change(Change::Escrow { epoch, token_count });
        }
        load_result.map(|()| has_signer)
    }

    /// Lowers each key's recorded escrow to the result of `get_escrow`, which is less after a restart of the ledger.
    pub(crate) fn limit_escrows(&self, get_escrow: impl Fn(Epoch) -> u64) {
        let mut state = self.journal.lock_state();
        for (epoch, usage) in state.accounts().list_usage() {
            let token_count = get_escrow(epoch) / self.get_token_cost();
            if token_count < usage.escrowed_token_count {
                state.record_change(Change::Escrow { epoch, token_count });
            }
        }
    }

    /// Returns whether the directory lists a key for `epoch` whose private half is absent. Loads one that has returned.
    pub(crate) fn is_key_lost(&self, epoch: Epoch) -> bool {
        self.list_published_keys().iter().filter(|key| key.epoch == epoch).any(|key| {
            let has_signer = || self.signers.read().contains_key(&key.compute_id());
            !has_signer() && (self.load_signer(epoch).is_err() || !has_signer())
        })
    }

    /// Returns this issuer's keys in the newest known directory, oldest first.
    pub(crate) fn list_published_keys(&self) -> Vec<IssuerKey> {
        let view = self.directory.borrow();
        let entry = view.directory().issuers.iter().find(|issuer| issuer.node.id.0 == self.identity.public_key());
        entry.map(|entry| entry.keys.clone()).unwrap_or_default()
    }

    /// Debits what the voucher has left of `quota`. The accounts must have been compared with the checkpoint, which
    /// may include that debit already.
    fn debit_revocation(&self, voucher_id: VoucherId, quota: u64) {
        let mut state = self.journal.lock_state();
        let token_count = count_revoked_tokens(state.accounts(), &voucher_id, quota);
        if token_count > 0 || !state.accounts().is_revoked(&voucher_id) {
            state.record_change(Change::Revocation { voucher_id, token_count });
        }
    }

    /// Debits the pending revocations, and at the start of a run those that came from the debit log without a debit.
    pub(crate) fn debit_revocations(&self) -> Result<(), IssuerError> {
        if !self.journal.lock_state().accounts().is_run_confirmed() {
            let revoked_ids = self.journal.lock_state().accounts().revoked_ids().clone();
            for voucher_id in revoked_ids {
                if let Ok(Some(terms)) = self.credentials.find_terms(&voucher_id) {
                    self.debit_revocation(voucher_id, terms.token_count);
                }
            }
        }
        self.credentials.list_revocations()?.into_iter().for_each(|(id, quota)| self.debit_revocation(id, quota));
        Ok(())
    }

    /// Puts the pending revocations in the debit log's next record, with or without a ledger. One stays pending until
    /// it is debited and validators have stored it.
    pub(crate) async fn replicate_revocations(&self) -> Result<(), IssuerError> {
        let revocations = self.credentials.list_revocations()?;
        let is_confirmed = self.journal.lock_state().accounts().is_run_confirmed();
        if is_confirmed {
            revocations.iter().for_each(|&(id, quota)| self.debit_revocation(id, quota));
        }
        let ids = Vec::from_iter(revocations.into_iter().map(|(id, _)| id));
        // A record is sent only after the journal is durable.
        if !ids.is_empty() && self.debit_log.replicate_revocations(&ids).await && is_confirmed {
            ids.iter().try_for_each(|id| self.credentials.remove_revocation(id))?;
        }
        Ok(())
    }

    /// Records the debits that the journal lacks, given a checkpoint of `debited_count` from the earlier run `run_id`.
    pub(crate) fn record_earlier_debits(&self, run_id: RunId, debited_count: u64, checksum: RevocationChecksum) {
        let revocations = self.credentials.list_revocations().unwrap_or_default();
        let mut state = self.journal.lock_state();
        let mut settled_ids = state.accounts().revoked_ids().clone();
        revocations.iter().for_each(|(voucher_id, _)| _ = settled_ids.remove(voucher_id));
        // A revocation that the checkpoint does not include would hide lost debits. They are published oldest first.
        let published_count = (0..=revocations.len()).find(|&count| {
            let pending_ids = revocations[..count].iter().map(|(voucher_id, _)| voucher_id);
            compute_revocation_checksum(pending_ids.chain(&settled_ids)) == checksum
        });
        for (voucher_id, quota) in revocations.into_iter().take(published_count.unwrap_or(0)) {
            let token_count = count_revoked_tokens(state.accounts(), &voucher_id, quota);
            state.record_change(Change::PublishedRevocation { voucher_id, token_count });
        }
        let known_count = state.accounts().count_debits_through(run_id);
        if debited_count > known_count {
            state.record_change(Change::Loss { token_count: debited_count - known_count });
            tracing::warn!("{}", describe_loss(state.accounts().get_lost_count()));
        }
    }

    /// Returns whether the tokens of the key of `epoch` can no longer be spent at `time`.
    pub(crate) fn is_key_expired(&self, epoch: Epoch, time: Timestamp) -> bool {
        let parameters = &self.genesis.parameters;
        epoch + parameters.token_lifetime_epochs <= parameters.calendar.get_epoch(time)
    }

    /// Returns whether the key of `epoch` gets no further reserve at `time`, and clients can select a newer one.
    fn is_key_replaced(&self, epoch: Epoch, time: Timestamp) -> bool {
        let current_epoch = self.genesis.parameters.calendar.get_epoch(time);
        epoch + 1 < current_epoch
            && self.list_published_keys().iter().any(|key| epoch < key.epoch && key.epoch <= current_epoch)
    }

    /// Erases the keys that have expired at `certified_time`.
    pub(crate) fn remove_expired_keys(&self, certified_time: Timestamp) -> Result<(), IssuerError> {
        let usage = self.journal.lock_state().accounts().list_usage();
        for epoch in usage.into_keys().filter(|&epoch| self.is_key_expired(epoch, certified_time)) {
            self.signers.write().retain(|_, signer| signer.public_key().epoch != epoch);
            self.credentials.remove_signer(epoch)?;
            self.journal.remove_key(epoch).map_err(IssuerError::Journal)?;
        }
        Ok(())
    }

    /// Returns the error of the last voucher file that could not be read, if it still cannot.
    pub(crate) fn find_voucher_error(&self) -> Option<IssuerError> {
        let voucher_id = (*self.unreadable_voucher.lock())?;
        self.credentials.find_terms(&voucher_id).err()
    }

    pub(crate) async fn handle_request(&self, request: Request) -> Response {
        let result = match request {
            Request::IssueTokens { voucher, issuer_key_id, blinded_tokens } => {
                self.issue_tokens((&voucher).into(), issuer_key_id, &blinded_tokens).await
            }
            Request::GetAllowance { voucher, audience } => self.get_allowance((&voucher).into(), audience).await,
            _ => Err(Refusal::Invalid),
        };
        self.metrics.count_request(result.as_ref().err());
        result.unwrap_or_else(Response::Refused)
    }

    /// Returns the terms of a voucher that exists and is not revoked.
    async fn find_terms(&self, voucher_id: VoucherId) -> Result<VoucherTerms, Refusal> {
        self.caught_up.wait().await;
        let terms = self.credentials.find_terms(&voucher_id);
        let terms = terms.inspect_err(|_| *self.unreadable_voucher.lock() = Some(voucher_id));
        let terms = terms.map_err(report_storage_failure)?.ok_or(Refusal::UnknownVoucher)?;
        if self.journal.lock_state().accounts().is_revoked(&voucher_id) {
            return Err(Refusal::UnknownVoucher);
        }
        Ok(terms)
    }

    async fn get_allowance(&self, voucher_id: VoucherId, audience: Audience) -> Result<Response, Refusal> {
        let mut terms = self.find_terms(voucher_id).await?;
        if audience != Audience::Private {
            let credentials = Arc::clone(&self.credentials);
            let spent_count = self.journal.lock_state().accounts().get_spent_count(&voucher_id);
            let result =
                tokio::task::spawn_blocking(move || credentials.widen_audience(&voucher_id, audience, spent_count))
                    .await;
            result.map_err(report_storage_failure)?.map_err(report_storage_failure)?;
            terms = self.find_terms(voucher_id).await?;
        }
        let quota = self.compute_quota(self.journal.lock_state().accounts(), &voucher_id, &terms);
        Ok(Response::Allowance(quota.report_allowance()))
    }

    async fn issue_tokens(
        &self,
        voucher_id: VoucherId,
        key_id: IssuerKeyId,
        blinded_tokens: &[BlindedToken],
    ) -> Result<Response, Refusal> {
        let terms = self.find_terms(voucher_id).await?;
        if blinded_tokens.is_empty() {
            let quota = self.compute_quota(self.journal.lock_state().accounts(), &voucher_id, &terms);
            if quota.drawable_count == 0 && quota.refusal != Refusal::VoucherExhausted {
                return Err(quota.refusal);
            }
            let (remaining_count, bound_epoch) = quota.report_remaining_count(0);
            return Ok(Response::Tokens { signatures: Vec::new(), remaining_count, bound_epoch });
        }
        if self.is_suspended() {
            return Err(Refusal::IssuerSuspended);
        }
        let signer = self.signers.read().get(&key_id).cloned().ok_or(Refusal::UnknownIssuerKey)?;
        let key = signer.public_key();
        if self.is_key_expired(key.epoch, self.clock.now()) {
            return Err(Refusal::TokenExpired);
        }
        if blinded_tokens.len() > MAX_TOKENS_PER_REQUEST || blinded_tokens.iter().any(|token| token.0 >= key.modulus.0)
        {
            return Err(Refusal::Invalid);
        }
        let (remaining_count, bound_epoch) = self.debit_voucher(voucher_id, &terms, key.epoch, blinded_tokens)?;
        // A retry also waits here, because the debit of its first attempt may not be durable yet.
        self.journal.commit_changes().await.map_err(report_storage_failure)?;
        self.debit_log.replicate_voucher(voucher_id).await.map_err(|_| Refusal::StorageFailure)?;

        let _permit = self.signing_permits.acquire().await;
        tokio::task::yield_now().await;
        let signatures = blinded_tokens.iter().map(|token| signer.sign_blinded(token)).collect::<Result<_, _>>();
        Ok(Response::Tokens { signatures: signatures.map_err(|_| Refusal::Overloaded)?, remaining_count, bound_epoch })
    }

    fn compute_quota(&self, accounts: &Accounts, voucher_id: &VoucherId, terms: &VoucherTerms) -> Quota {
        Quota::compute(accounts, (voucher_id, terms), &self.genesis.parameters.calendar, self.clock.get_steady_time())
    }

    /// Debits the tokens that have not been debited before, and returns [`Quota::report_remaining_count`].
    fn debit_voucher(
        &self,
        voucher_id: VoucherId,
        terms: &VoucherTerms,
        epoch: Epoch,
        blinded_tokens: &[BlindedToken],
    ) -> Result<(u64, Option<Epoch>), Refusal> {
        let mut digests: BTreeSet<_> = blinded_tokens.iter().map(|token| self.compute_digest(token)).collect();
        let mut state = self.journal.remove_debited_digests(epoch, &mut digests);
        let accounts = state.accounts();
        let debit_count = digests.len() as u64;
        let (quota, now) = (self.compute_quota(accounts, &voucher_id, terms), self.clock.get_steady_time());
        if debit_count > quota.drawable_count {
            return Err(quota.refusal);
        }
        let unspent_count = quota.unspent_count - debit_count;
        // Whether the voucher has these tokens left is unknown, so the client is told to retry.
        // A lost revocation debited the quota only up to `MAX_REVOKED_COUNT`, so the excess is no evidence against one.
        let excess_count = terms.token_count.saturating_sub(MAX_REVOKED_COUNT);
        if debit_count > 0 && unspent_count.saturating_sub(excess_count) < accounts.get_lost_count() {
            return Err(Refusal::Overloaded);
        }
        if debit_count > accounts.get_usage(epoch).count_available_tokens() {
            self.metrics.escrow_shortages.inc();
            // A client repeats an overloaded batch before any other, so it must not wait for escrow that never comes.
            return Err(if self.is_key_replaced(epoch, now) { Refusal::UnknownIssuerKey } else { Refusal::Overloaded });
        }
        if debit_count > 0 {
            if quota.needs_epoch_start() && accounts.get_allowance_start(&voucher_id, quota.epoch).is_none() {
                state.record_change(Change::AllowanceStart { voucher_id, epoch: quota.epoch });
            }
            state.record_change(Change::Debit { voucher_id, epoch, digests });
            self.metrics.issued_tokens.inc_by(debit_count);
        }
        Ok(quota.report_remaining_count(debit_count))
    }

    fn compute_digest(&self, blinded_token: &BlindedToken) -> TokenDigest {
        let hash = compute_hash("gullwing/v1/blinded-token-digest", &(&*self.identity.to_seed(), blinded_token));
        TokenDigest::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"))
    }
}

fn count_revoked_tokens(accounts: &Accounts, voucher_id: &VoucherId, quota: u64) -> u64 {
    quota.min(MAX_REVOKED_COUNT).saturating_sub(accounts.get_spent_count(voucher_id))
}

fn report_storage_failure(error: impl std::fmt::Display) -> Refusal {
    tracing::warn!(%error, "cannot access the issuer's files");
    Refusal::StorageFailure
}
