//! Inviting a person with one link, and joining with one.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::invitation::{Invitation, InvitationSecret};
use gullwing_protocol::message::{Instruction, MessageId};
use gullwing_protocol::voucher::{Audience, Voucher};
use gullwing_transport::genesis_download::download_genesis;
use gullwing_transport::tls::TlsNetwork;
use rand::RngExt as _;
use rand::seq::SliceRandom as _;

use super::setup::{UnfinishedSetup, finish_setup};
use crate::contacts::{self, find_contact, suggestions};
use crate::messaging::content::queue_instruction;
use crate::messaging::time_corrections::export_link;
use crate::messaging::{links, recipients, routes};
use crate::names::{self, Namespace, clean_name};
use crate::store::StoreError;
use crate::{Client, ClientError, ClientOptions, ContactLink, Notice, SendReport, identities, invitations};

impl Client {
    /// Returns an invitation to `mailbox`, or to the default one, that is valid for 30 days. Its first user arrives as a
    /// stranger for which `name` is suggested. It cancels an earlier invitation for `name`, and a restore cancels all.
    ///
    /// Anyone who sees it can spend `voucher`. The call fails unless the issuer confirms that the voucher can pay.
    pub async fn create_invitation(
        &self,
        name: &str,
        voucher: Option<Voucher>,
        mailbox: Option<&str>,
    ) -> Result<Invitation, ClientError> {
        if let Some(voucher) = voucher {
            self.wallet().check_voucher(voucher).await?;
            self.wallet().announce_audience(voucher, Audience::Invitation).await?;
        }
        let mut rng = self.router().fork_rng();
        let secret = InvitationSecret(rng.random());
        let link = self.store().write(|transaction| {
            let name = recipients::reserve_name(transaction, name)?;
            names::release_name(transaction, Namespace::Recipient, &name)?;
            let identity_id = identities::find_identity_id(transaction, mailbox)?;
            invitations::insert_invitation(self.router(), transaction, (identity_id, secret), name)?;
            export_link(self.router(), transaction, mailbox)
        })?;
        let mut sources = self.router().get_directory().list_mirrors();
        sources.shuffle(&mut rng);
        let mut invitation = Invitation { network_id: self.network_id(), link, secret, voucher, sources: Vec::new() };
        invitation.add_sources(sources);
        Ok(invitation)
    }

    /// Returns whether [`Client::create_invitation`] for `name` would cancel an invitation, or take the suggested name
    /// from the stranger who has used one.
    pub fn has_invitation(&self, name: &str) -> Result<bool, ClientError> {
        let name = clean_name(name);
        self.store().read(|transaction| {
            let mut has_invitation = invitations::has_invitation(self.router(), transaction, &name)?;
            for id in suggestions::list_candidates(transaction, &name)? {
                has_invitation |= suggestions::is_invited(transaction, id)?;
            }
            Ok(has_invitation)
        })
    }

    /// Like [`Client::create`], on the network of `invitation`, whose genesis and directory it first downloads through the
    /// proxy of `options`. Call [`Client::join`] next.
    pub async fn create_from_invitation(
        data_directory: &Path,
        passphrase: &str,
        invitation: &Invitation,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        if Self::exists(data_directory)? {
            return Err(StoreError::AlreadyExists(data_directory.to_owned()).into());
        }
        options.validate()?;
        let sockets = options.clone().merge_config_file(data_directory)?.build_sockets();
        let network = Arc::new(TlsNetwork::for_client(sockets));
        let download = download_genesis(network, &invitation.network_id, &invitation.sources).await;
        let (genesis, directory) = download.map_err(ClientError::GenesisUnavailable)?;
        let client = Self::create(data_directory, passphrase, genesis, options).await?;
        directory.map(|directory| client.import_directory(&directory.encode_file())).transpose()?;
        Ok(client)
    }

    /// Stores the voucher of `invitation`, adds the inviter as `name`, and writes to it as [`Client::transmit_message`]
    /// does. It replaces no contact, and can be repeated.
    pub async fn join(
        &self,
        invitation: &Invitation,
        name: &str,
        timeout: Duration,
    ) -> Result<SendReport, ClientError> {
        if invitation.network_id != self.network_id() {
            return Err(ClientError::ForeignInvitation);
        }
        let (router, link) = (self.router(), &invitation.link);
        if self.is_own_link(link)? {
            return Err(ClientError::OwnInvitation);
        }
        let (id, events) = self.store().write(|transaction| {
            let owner_id = links::find_owner(transaction, link)?.map(|owner| owner.id);
            if let Some(other) = contacts::find_by_name(transaction, name)?.filter(|other| Some(other.id) != owner_id) {
                return Err(ClientError::DuplicateContact(other.name));
            }
            let events = links::add_contact(router, transaction, name, link, None)?;
            let conversation_id = find_contact(transaction, name)?.get_reply_conversation().id;
            routes::check_conversation(router, transaction, conversation_id)?;
            let instruction = Instruction::Join(invitation.secret);
            let id = queue_instruction(router, transaction, (conversation_id, None), &instruction, None)?;
            let notice_id = MessageId(compute_truncated_hash("gullwing/v5/join-notice", &invitation.secret));
            self.insert_own_notice(transaction, (name, Some(notice_id)), Notice::Joined)?;
            finish_setup(transaction, |setup| matches!(setup, UnfinishedSetup::Join { .. }))?;
            Ok((id, self.log_events(transaction, events)?))
        })?;
        self.emit_events(events);
        invitation.voucher.map(|voucher| self.add_voucher(&voucher)).transpose()?;
        self.transmit_message(id, timeout).await
    }

    /// Returns whether `link` leads to one of this user's identities.
    pub fn is_own_link(&self, link: &ContactLink) -> Result<bool, ClientError> {
        let identities = self.store().read(identities::list_identities)?;
        Ok(identities.iter().any(|identity| identity.has_public_id(link.certificate().identity_id())))
    }

    /// Gives a stranger its suggested name, and returns that. `name` is that name, or the stranger's own.
    pub fn accept_contact(&self, name: &str) -> Result<String, ClientError> {
        self.store().write(|transaction| {
            let contact = match suggestions::list_candidates(transaction, &clean_name(name))?[..] {
                [id] => contacts::get_contact(transaction, id)?,
                [] => None,
                _ => return Err(ClientError::AmbiguousSuggestion(clean_name(name))),
            };
            let (mut contact, new_name) = match contact {
                Some(contact) => (contact, name.to_owned()),
                None => {
                    let contact = contacts::find_by_name(transaction, name)?;
                    let contact = contact.ok_or_else(|| ClientError::UnknownSuggestion(clean_name(name)))?;
                    let new_name = suggestions::get_suggested_name(transaction, &contact)?;
                    let new_name = new_name.unwrap_or_else(|| contact.name.clone());
                    (contact, new_name)
                }
            };
            links::rename_contact(self.router(), transaction, &mut contact, &new_name)?;
            Ok(contact.name)
        })
    }
}
