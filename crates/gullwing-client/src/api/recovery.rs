//! The recovery code, and recovering from the loss of a device.

use std::time::Duration;

use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::identity::RecoveryCode;
use gullwing_runtime::backoff::Backoff;
use tokio::time::{sleep, timeout_at};

use super::setup::{UNFINISHED_SETUP, UnfinishedSetup, finish_setup};
use crate::messaging::recovery::{self, Renewal, Scope};
use crate::messaging::revocations;
use crate::scheduler::settle_times;
use crate::store::{StoreError, Table, Transaction};
use crate::{Client, ClientError, ErrorKind, Retirement, contacts, identities};

/// The delays between the attempts of a recovery that the network has not answered.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(8));

/// Present if a recovery installed a code that neither the store nor a link confirmed. It outlasts that recovery,
/// because a repetition would compare the code only with itself.
const UNCONFIRMED_CODE: Table<(), ()> = Table::local("unconfirmed_recovery_code");

/// What [`Client::recover`] replaces. The default is everything that the store has.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RecoveryOptions {
    /// Only this mailbox, and those that share an identity with it.
    pub mailbox: Option<String>,
    /// The existing mailbox to which the contacts of `mailbox` move, in place of a new one with the same name.
    pub successor: Option<String>,
    /// The links of further mailboxes of the lost device, even if the store lacks them.
    pub links: Vec<ContactLink>,
}

impl RecoveryOptions {
    fn compute_hash(&self) -> [u8; 32] {
        compute_hash("gullwing/v4/recovery-options", &(&self.mailbox, &self.successor, &self.links))
    }
}

/// The result of [`Client::plan_recovery`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RecoveryPlan {
    /// The mailboxes in use that get new keys.
    pub mailboxes: Vec<String>,
    /// The contacts that get a new link.
    pub recipients: Vec<String>,
    /// Whether an interrupted recovery has replaced the keys already, so that only its revocations are left.
    pub is_resumed: bool,
}

/// The result of [`Client::recover`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RecoveryReport {
    /// Whether the revocations are certified. Otherwise the call must be repeated.
    pub is_certified: bool,
    /// Whether neither a backup nor one of [`RecoveryOptions::links`] showed that the lost device has this code. If it
    /// has another, it is not locked out, although the revocations are certified. Only a contact can check that.
    pub is_code_unconfirmed: bool,
    /// The new link of the recovered mailbox, or of the default one. Absent if no key has been replaced yet.
    pub link: Option<ContactLink>,
    /// Why the revocations are not certified.
    pub pending_reason: Option<String>,
}

impl Client {
    /// Generates a code, and calls [`Client::set_recovery_code`]. A code that is lost before the user has seen it cannot
    /// be replaced, so an application should show one from [`RecoveryCode::generate`] first, and then set it.
    pub fn create_recovery_code(&self) -> Result<RecoveryCode, ClientError> {
        let code = RecoveryCode::generate(&mut self.router().fork_rng());
        self.set_recovery_code(&code).map(|()| code)
    }

    /// Makes `code`, which no device or backup stores, the recovery code. The links change, and the old ones stay valid.
    /// An announcement to each named contact is queued.
    pub fn set_recovery_code(&self, code: &RecoveryCode) -> Result<(), ClientError> {
        self.store().write(|transaction| {
            if UNFINISHED_SETUP.get(transaction, &())? == Some(UnfinishedSetup::RecoveryWithoutBackup) {
                return Err(ClientError::UnfinishedRecovery);
            }
            recovery::install_code(transaction, code, false)?;
            Ok(recovery::announce_certificates(self.router(), transaction, |_| true, true)?)
        })
    }

    /// Like [`Client::set_recovery_code`], directly after [`Client::create`]. An earlier link of the default mailbox
    /// does not stay valid, so the new one is shorter, and the code alone revokes all that a thief can get.
    pub fn set_first_recovery_code(&self, code: &RecoveryCode) -> Result<(), ClientError> {
        if !self.store().read(recovery::is_store_unused)? {
            return self.set_recovery_code(code);
        }
        self.store().write(|transaction| recovery::install_code(transaction, code, true))
    }

    /// Returns whether this call of [`Client::retire_mailbox`] is the procedure for a lost device, which needs
    /// [`Client::recover`] with `name` and `successor`: it is immediate, and the mailbox is from a backup.
    pub fn requires_recovery(
        &self,
        name: &str,
        successor: Option<&str>,
        retirement: Retirement,
    ) -> Result<bool, ClientError> {
        let (mailbox, successor) = (Some(name.to_owned()), successor.map(str::to_owned));
        let options = RecoveryOptions { mailbox, successor, links: Vec::new() };
        if options.successor.is_none() || retirement != Retirement::Immediate {
            return Ok(false);
        }
        self.store().read(|transaction| {
            if revocations::is_recovery_interrupted(self.router(), transaction, options.compute_hash())? {
                return Ok(true);
            }
            let id = identities::find_mailbox_in_use(transaction, Some(name))?.id;
            Ok(identities::get_binding(transaction, id)?.is_restored)
        })
    }

    /// Returns what [`Client::recover`] would do. A backup lacks the later blocks, so show the recipients first.
    pub fn plan_recovery(&self, options: &RecoveryOptions) -> Result<RecoveryPlan, ClientError> {
        self.store().read(|transaction| {
            if revocations::is_recovery_interrupted(self.router(), transaction, options.compute_hash())? {
                return Ok(RecoveryPlan { is_resumed: true, ..RecoveryPlan::default() });
            }
            let (scope, mut plan) = (self.compute_scope(transaction, options)?, RecoveryPlan::default());
            for mailbox in identities::list_mailboxes(transaction)? {
                let is_replaced = mailbox.last_epoch.is_none() && scope.mailbox_ids.contains(&mailbox.id);
                plan.mailboxes.extend(is_replaced.then_some(mailbox.name));
            }
            for contact in contacts::list_contacts(transaction)? {
                plan.recipients.extend(recovery::is_recipient(transaction, &scope, &contact)?.then_some(contact.name));
            }
            Ok(plan)
        })
    }

    /// Fails if [`Client::recover`] would refuse `code` for this store or for one of `links`. A store without a code
    /// accepts any, because it cannot tell which one the lost device has.
    pub fn check_recovery_code(&self, code: &RecoveryCode, links: &[ContactLink]) -> Result<(), ClientError> {
        if links.iter().any(|link| code.find_recovery_key(link.certificate()).is_none()) {
            return Err(ClientError::UnrecoverableLink);
        }
        match self.store().read(identities::get_seed)? {
            Some(seed) if !seed.is_derived_from(code) => Err(ClientError::IncorrectRecoveryCode),
            _ => Ok(()),
        }
    }

    /// Revokes the keys of a lost device, replaces them, and queues the announcements for [`Client::retry_outbox`]. The
    /// store is a restored backup of any age, or one that this client has just created, which gets the default identity
    /// without its contacts.
    ///
    /// It retries until `timeout`, and can be interrupted at any point. Until the report says that it is certified, a repeated call continues it.
    pub async fn recover(
        &self,
        code: &RecoveryCode,
        options: &RecoveryOptions,
        timeout: Duration,
    ) -> Result<RecoveryReport, ClientError> {
        self.check_recovery_code(code, &options.links)?;
        let is_first_attempt = self.store().write(|transaction| {
            let setup = match UNFINISHED_SETUP.get(transaction, &())? {
                Some(_) => return Ok(false),
                None if self.is_created_for_recovery(transaction)? => UnfinishedSetup::RecoveryWithoutBackup,
                None => UnfinishedSetup::Lockout,
            };
            UNFINISHED_SETUP.put(transaction, &(), &setup).map(|()| true)
        })?;
        let result = self.run_recovery(Some(code), options, timeout).await;
        if is_first_attempt && result.is_err() {
            self.store().write(|transaction| finish_setup(transaction, |setup| *setup == UnfinishedSetup::Lockout))?;
        }
        result
    }

    /// Continues the recovery whose [`RecoveryPlan::is_resumed`] is set, which needs no code.
    pub async fn resume_recovery(
        &self,
        options: &RecoveryOptions,
        timeout: Duration,
    ) -> Result<RecoveryReport, ClientError> {
        self.run_recovery(None, options, timeout).await
    }

    async fn run_recovery(
        &self,
        mut code: Option<&RecoveryCode>,
        options: &RecoveryOptions,
        timeout: Duration,
    ) -> Result<RecoveryReport, ClientError> {
        let (deadline, mut backoff) = (gullwing_delivery::compute_deadline(timeout), RETRY_BACKOFF);
        let (mut link, mut reason) = (None, format!("the revocation was not certified within timeout={timeout:?}"));
        // The first check of the clock renews the links of a restored store.
        let get_link = || {
            settle_times(self)?;
            self.get_link(options.successor.as_deref().or(options.mailbox.as_deref()))
        };
        let build_report = |link, pending_reason: Option<String>| {
            let is_code_unconfirmed =
                self.store().read(|transaction| UNCONFIRMED_CODE.get(transaction, &()))?.is_some();
            Ok(RecoveryReport { is_certified: pending_reason.is_none(), is_code_unconfirmed, link, pending_reason })
        };
        loop {
            let attempt = async {
                if let Some(unused_code) = code {
                    self.replace_lost_keys(unused_code, options).await?;
                    code = None;
                }
                link = Some(get_link()?);
                revocations::submit_revocations(self.router(), self.store(), self.wallet()).await?;
                link = Some(get_link()?);
                Ok::<_, ClientError>(self.store().write(|transaction| {
                    finish_setup(transaction, |setup| !matches!(setup, UnfinishedSetup::Join { .. }))?;
                    revocations::end_recovery(transaction)
                })?)
            };
            let error = match timeout_at(deadline, Box::pin(attempt)).await {
                Ok(Ok(())) => return build_report(link, None),
                Ok(Err(error)) if matches!(error.kind(), ErrorKind::Network | ErrorKind::VoucherRequired) => error,
                Ok(Err(error)) => return Err(error),
                Err(_) => break,
            };
            reason = error.to_string();
            let delay = backoff.next_delay(&mut self.router().fork_rng());
            if error.kind() == ErrorKind::VoucherRequired || timeout_at(deadline, sleep(delay)).await.is_err() {
                break;
            }
        }
        build_report(link, Some(reason))
    }

    fn is_created_for_recovery(&self, transaction: &mut dyn Transaction) -> Result<bool, StoreError> {
        let is_marked = UNFINISHED_SETUP.get(transaction, &())? == Some(UnfinishedSetup::RecoveryWithoutBackup);
        Ok((is_marked || self.has_created_store()) && recovery::is_store_unused(transaction)?)
    }

    fn compute_scope(
        &self,
        transaction: &mut dyn Transaction,
        options: &RecoveryOptions,
    ) -> Result<Scope, ClientError> {
        let RecoveryOptions { mailbox, successor, links } = options;
        let mut scope = recovery::compute_scope(transaction, mailbox.as_deref(), successor.as_deref(), links)?;
        // An earlier release's procedure retires one mailbox after another, and has no code for the second.
        if successor.is_some() && identities::get_seed(transaction)?.is_none() {
            for other in identities::list_mailboxes(transaction)? {
                if other.last_epoch.is_none() && identities::get_binding(transaction, other.id)?.is_restored {
                    let other_scope = recovery::compute_scope(transaction, Some(&other.name), None, &[])?;
                    scope.mailbox_ids.extend(other_scope.mailbox_ids);
                    scope.identity_ids.extend(other_scope.identity_ids);
                }
            }
        }
        // Only the mailbox of a store that was created for this recovery is not the lost device's.
        if self.is_created_for_recovery(transaction)? {
            scope = Scope::default();
            scope.identity_ids.insert(identities::find_identity_id(transaction, None)?);
        }
        Ok(scope)
    }

    async fn replace_lost_keys(&self, code: &RecoveryCode, options: &RecoveryOptions) -> Result<(), ClientError> {
        let (router, options_hash) = (self.router(), options.compute_hash());
        let find_key = |certificate| code.find_recovery_key(certificate);
        let mut linked_keys = Vec::new();
        for link in &options.links {
            linked_keys.push((find_key(link.certificate()).ok_or(ClientError::UnrecoverableLink)?, *link));
        }
        let Some((scope, has_code, lost_identities)) = self.store().read(|transaction| {
            let seed = identities::get_seed(transaction)?;
            if seed.as_ref().is_some_and(|seed| !seed.is_derived_from(code)) {
                return Err(ClientError::IncorrectRecoveryCode);
            }
            if revocations::is_recovery_interrupted(self.router(), transaction, options_hash)? {
                return Ok(None);
            }
            let scope = self.compute_scope(transaction, options)?;
            let lost_identities = match seed {
                Some(_) => identities::list_identities(transaction)?,
                // The store is new, or its backup precedes the code.
                None => recovery::derive_successors(transaction, code, scope.mailbox_ids.is_empty())?,
            };
            Ok(Some((scope, seed.is_some(), lost_identities)))
        })?
        else {
            return Ok(());
        };
        let mut renewals = Vec::new();
        for identity in lost_identities.iter().filter(|identity| scope.identity_ids.contains(&identity.id)) {
            let certificate = identity.credentials.certificate();
            let key = code.find_recovery_key(certificate).ok_or(ClientError::IncorrectRecoveryCode)?;
            let (mut credentials, mut revocations) =
                revocations::issue_next_generation(router, &key, certificate.generation()).await?;
            if let Some(predecessor) = &identity.predecessor {
                credentials = credentials.with_predecessor(predecessor);
                revocations.extend(predecessor.sign_revocation(&router.network_id()));
                // The default mailbox of this store has this successor if another was the default at the code's creation.
                let successor = *code.derive_successor(predecessor).certificate();
                if !has_code && successor != *certificate {
                    let key = code.find_recovery_key(&successor).expect("the code derived `successor`");
                    revocations.extend(revocations::issue_next_generation(router, &key, 1).await?.1);
                }
            }
            renewals.push(Renewal { credentials, revocations, link: None });
        }
        for (key, link) in linked_keys {
            let id = key.identity_id();
            if !lost_identities.iter().any(|identity| identity.has_public_id(id))
                && renewals.iter().all(|renewal| renewal.credentials.certificate().identity_id() != id)
            {
                let (credentials, revocations) =
                    revocations::issue_next_generation(router, &key, link.certificate().generation()).await?;
                renewals.push(Renewal { credentials, revocations, link: Some(link) });
            }
        }
        self.store().erase(|transaction| {
            if identities::get_seed(transaction)?.is_none() {
                recovery::install_code(transaction, code, scope.mailbox_ids.is_empty())?;
                if options.links.is_empty() {
                    UNCONFIRMED_CODE.put(transaction, &(), &())?;
                }
            }
            // Another process may have run the same recovery meanwhile, and one generation must have only one key.
            let list_certificates = |identities: &[identities::IdentityRecord]| {
                Vec::from_iter(
                    identities.iter().take(lost_identities.len()).map(|other| *other.credentials.certificate()),
                )
            };
            if list_certificates(&identities::list_identities(transaction)?) != list_certificates(&lost_identities) {
                return Err(ClientError::ConcurrentRecovery);
            }
            recovery::replace_keys(router, transaction, code, &scope, renewals)?;
            // From here on, the pending revocations show that the lockout is unfinished.
            finish_setup(transaction, |setup| matches!(setup, UnfinishedSetup::Restore | UnfinishedSetup::Lockout))?;
            Ok(revocations::begin_recovery(router, transaction, options_hash)?)
        })
    }
}
