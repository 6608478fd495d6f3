//! Sending and reading files.

use std::io::Read as _;
use std::path::Path;
use std::time::Duration;

use gullwing_delivery::compute_deadline;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::message::{
    CHUNK_LENGTH, FileDescriptor, MAX_FILE_LENGTH, MessageId, compute_chunk_hash, compute_file_hash,
    count_file_envelopes,
};
use gullwing_protocol::request::Refusal;
use gullwing_runtime::files::{WithPath as _, export_file};
use rand::RngExt as _;
use tokio::time::{Instant, timeout_at};

use crate::messaging::drafts::Draft;
use crate::messaging::file_reception::list_incomplete_files;
use crate::messaging::release::has_thread;
use crate::messaging::submission::has_submission;
use crate::model::content::{clean_file_name, clean_media_type};
use crate::model::ids::FileKey;
use crate::model::message::MessageDirection;
use crate::scheduler::read_unexpired;
use crate::store::StoreError;
use crate::tokens::TokenError;
use crate::{Client, ClientError, RecipientReport, SendOptions, contacts, files, groups, history, unlisted};

/// The tokens that are fetched before the first chunk of a file is sent. They take one round trip.
const FIRST_REDEMPTION_COUNT: usize = 128;

/// The tokens of this many windows of chunks are fetched ahead. A fast link sends two during one redemption.
const TOKEN_LEAD_WINDOW_COUNT: usize = 8;

/// A file to send. Its content is sent as it is, with any metadata.
#[derive(Clone)]
pub struct OutgoingFile {
    /// Only its last path component is sent.
    pub name: String,
    /// By default, the one that the name's extension suggests.
    pub media_type: Option<String>,
    /// At most [`MAX_FILE_LENGTH`] bytes.
    pub content: Vec<u8>,
}

/// A file of which only a part has arrived. The history lists it once it is complete.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct IncomingFile {
    /// The sender's name.
    pub contact: String,
    /// The group to which it was sent.
    pub group: Option<String>,
    /// The bytes that have arrived, rounded up to whole chunks.
    pub received_length: usize,
    /// What its sender claims, rounded in the same way. Without a claim, it is one chunk more than has arrived.
    pub total_length: usize,
}

impl OutgoingFile {
    /// Reads the file at `path`. It reads no more than the limit allows, so `path` may be a pipe or a device.
    pub fn read(path: &Path) -> Result<Self, ClientError> {
        let mut content = Vec::new();
        let result =
            std::fs::File::open(path).and_then(|file| file.take(MAX_FILE_LENGTH as u64 + 1).read_to_end(&mut content));
        result.with_path(path).map_err(ClientError::File)?;
        check_file_length(content.len())?;
        Ok(Self { name: path.to_string_lossy().into_owned(), media_type: None, content })
    }

    fn build_descriptor(&self) -> FileDescriptor {
        let name = clean_file_name(&self.name);
        let media_type = self.media_type.as_deref().or_else(|| mime_guess::from_path(&name).first_raw());
        let chunk_hashes = Vec::from_iter(self.content.chunks(CHUNK_LENGTH).map(compute_chunk_hash));
        FileDescriptor {
            media_type: clean_media_type(media_type.unwrap_or_default()),
            name,
            length: self.content.len() as u32,
            hash: compute_file_hash(self.content.len(), &chunk_hashes),
        }
    }
}

fn check_file_length(length: usize) -> Result<(), ClientError> {
    if length <= MAX_FILE_LENGTH { Ok(()) } else { Err(ClientError::FileTooLong) }
}

impl Client {
    /// Returns the tokens that a file of `length` bytes costs for the contact, list or group `name`. A recipient that lacks
    /// the user's link can cost one more.
    pub fn compute_file_cost(&self, name: &str, length: usize) -> Result<usize, ClientError> {
        check_file_length(length)?;
        Ok(self.list_recipients(name)?.len() * count_file_envelopes(length, self.parameters().coding))
    }

    /// Like [`Client::send_message`], for a file. It is saved once all of it is, and any later attempt continues it.
    ///
    /// If the vouchers are known not to cover [`Client::compute_file_cost`], the call fails and changes nothing.
    pub async fn send_file(
        &self,
        name: &str,
        file: &OutgoingFile,
        options: &SendOptions,
        timeout: Duration,
    ) -> Result<Vec<RecipientReport>, ClientError> {
        let (client, mut needs_prefetch) = (self.bind_interruption(), false);
        if !self.store().read(|transaction| has_submission(transaction, options))? {
            tokio::select! {
                biased;
                () = client.get_interruption().cancelled_owned() => {}
                result = self.prepare_file(name, file.content.len(), timeout / 2) => needs_prefetch = result?,
            }
        }
        client.send_prepared_file(name, file, needs_prefetch, options, timeout).await
    }

    /// The first step of [`Client::send_file`], which queues nothing and can therefore be cancelled: it fetches the first
    /// tokens for a file of `length` bytes, for at most `timeout`. Returns `needs_prefetch` for the second.
    pub async fn prepare_file(&self, name: &str, length: usize, timeout: Duration) -> Result<bool, ClientError> {
        let token_count = self.compute_file_cost(name, length)?;
        self.check_file_tokens(name, token_count, compute_deadline(timeout)).await
    }

    /// The second step of [`Client::send_file`], which commits the file to the outbox before it uses the network.
    pub async fn send_prepared_file(
        &self,
        name: &str,
        file: &OutgoingFile,
        needs_prefetch: bool,
        options: &SendOptions,
        timeout: Duration,
    ) -> Result<Vec<RecipientReport>, ClientError> {
        check_file_length(file.content.len())?;
        let (body, key) = (encode_value(&file.build_descriptor()), FileKey(self.router().fork_rng().random()));
        // The first chunks leave while the tokens of the later ones are fetched. Each reports its own lack of tokens.
        let prefetch_tokens = async {
            if needs_prefetch && let Ok(token_count) = self.compute_file_cost(name, file.content.len()) {
                self.prefetch_file_tokens(key, token_count).await.ok();
            }
            std::future::pending().await
        };
        let draft = Draft { body: &body, file: Some((key, &file.content)) };
        tokio::select! {
            biased;
            result = prefetch_tokens => result,
            result = self.send_draft(name, draft, options, timeout) => result,
        }
    }

    /// Keeps the stock ahead of the chunks of the file with `key`, which costs `token_count`. The lead follows the window of
    /// chunks, so on a slow link the requests for tokens delay a short message less than a chunk does.
    async fn prefetch_file_tokens(&self, key: FileKey, token_count: usize) -> Result<(), TokenError> {
        let (window, coding) = (&self.active_sends().chunk_window, self.parameters().coding);
        let chunk_cost = count_file_envelopes(CHUNK_LENGTH, coding) - count_file_envelopes(0, coding);
        let queue = window.join_file_queue(Some(key));
        let (mut started_counts, mut due_count) = (queue.started_count.subscribe(), 0);
        while let Ok(started_count) = started_counts.wait_for(|count| *count > due_count).await.map(|count| *count) {
            let lead_count = TOKEN_LEAD_WINDOW_COUNT * window.get_length();
            let remaining_count = token_count.saturating_sub(started_count * chunk_cost);
            self.wallet().prefetch(remaining_count.min(lead_count * chunk_cost)).await?;
            due_count = started_count + lead_count / 4;
        }
        Ok(())
    }

    /// Fails if no voucher can provide `token_count` tokens for `name`, today or on a later day. Without an issuer's answer
    /// until `deadline`, the stored quotas decide. Returns whether the user's own vouchers must provide more than the device
    /// has afterwards.
    async fn check_file_tokens(&self, name: &str, token_count: usize, deadline: Instant) -> Result<bool, ClientError> {
        let find_shortage = || {
            let status = self.get_status()?;
            let available_count = status.count_available_tokens();
            let is_short = status.vouchers.iter().all(|voucher| voucher.remaining_count.is_some())
                && available_count < token_count as u64;
            Ok::<_, ClientError>(is_short.then_some(ClientError::TooFewTokens { token_count, available_count }))
        };
        let prefetch_tokens = async |count| timeout_at(deadline, self.wallet().prefetch(count)).await.ok();
        // A redemption also updates the quotas, which other holders of a voucher may have lowered.
        let first_count = token_count.min(self.count_tokens()? + FIRST_REDEMPTION_COUNT);
        let mut result = if find_shortage()?.is_none() { prefetch_tokens(first_count).await } else { None };
        // A stored quota may precede a refill, or be only the rest of a day's allowance. The issuers tell, and a request for
        // the whole file redeems nothing unless it is covered. A bound covers it only once its tokens are drawn.
        if find_shortage()?.is_some() || (matches!(result, Some(Ok(()))) && self.wallet().has_bounded_quota()?) {
            result = prefetch_tokens(token_count).await;
        }
        let error = match (find_shortage()?, result) {
            (_, Some(Err(TokenError::Refused(Refusal::AllowanceExhausted)))) => return Ok(false),
            (_, Some(Err(error @ TokenError::AllowanceTooSmall { .. }))) => error.into(),
            (Some(error), _) => error,
            (None, Some(Err(error))) if !error.is_retriable() => error.into(),
            (None, _) => return Ok(first_count < token_count),
        };
        let is_group = self.store().read(|transaction| groups::find_id(transaction, name))?.is_some();
        let link_voucher = match &self.list_recipients(name)?[..] {
            [contact] if !is_group => contact.link.and_then(|link| link.voucher),
            _ => None,
        };
        match timeout_at(deadline, self.wallet().redeem_link_voucher(&link_voucher.ok_or(error)?, token_count)).await {
            Ok(Err(error)) if !error.is_retriable() => Err(error.into()),
            _ => Ok(false),
        }
    }

    /// Returns the files that are arriving, oldest first.
    pub fn list_incoming_files(&self) -> Result<Vec<IncomingFile>, ClientError> {
        self.store().read(|transaction| {
            let mut files = Vec::new();
            for (message, progress) in list_incomplete_files(transaction)? {
                if let Some(contact) = contacts::get_contact(transaction, message.record.contact_id)?
                    && !contact.is_blocked
                    && has_thread(self.router(), transaction, &message)?
                {
                    files.push(IncomingFile {
                        contact: contact.name,
                        group: message.record.group_id.map_or(Ok(None), |id| groups::get_name(transaction, id))?,
                        received_length: progress.available_count.min(progress.required_count) * CHUNK_LENGTH,
                        total_length: progress.required_count * CHUNK_LENGTH,
                    });
                }
            }
            Ok(files)
        })
    }

    /// Returns the content of the file of the received or sent message `id`.
    pub fn read_file(&self, id: MessageId) -> Result<Vec<u8>, ClientError> {
        read_unexpired(self, |transaction| {
            let id = unlisted::find_entry_id(transaction, id)?;
            let record = match history::get_record(transaction, (MessageDirection::Incoming, id))? {
                None => history::get_record(transaction, (MessageDirection::Outgoing, id))?,
                record => record,
            };
            let key =
                record.ok_or(ClientError::UnknownMessage(id))?.file_key.ok_or(ClientError::MessageWithoutFile(id))?;
            let mut content = Vec::new();
            for index in 0..files::count_chunks(transaction, key)? {
                let build_error = || StoreError::Corrupt(format!("the file of message {id} lacks chunk {index}"));
                content.extend(files::get_chunk(transaction, key, index)?.ok_or_else(build_error)?);
            }
            Ok(content)
        })
    }

    /// Writes the result of [`Client::read_file`] to a new file at `path`, which only its owner can read. It never overwrites.
    pub fn export_file(&self, id: MessageId, path: &Path) -> Result<(), ClientError> {
        export_file(path, &self.read_file(id)?).map_err(ClientError::File)
    }
}
