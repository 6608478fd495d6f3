//! The chunks of an incoming file. Its descriptor is withheld until they are all there and intact.

use gullwing_delivery::inbox::PendingMessage;
use gullwing_protocol::hash::{compute_truncated_hash, encode_value};
use gullwing_protocol::message::{FileChunk, FileDescriptor, GroupId, MessageId};

use super::members::is_party;
use super::release::release_message;
use crate::contacts::ContactRecord;
use crate::model::event::Event;
use crate::model::ids::{FileKey, LocalIdentityId};
use crate::received_ids::is_message_delivered;
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::withheld::{self, WithheldMessage};
use crate::{files, groups};

/// Joining the chunks that two local identities have received would show their sender that both have one owner.
fn derive_file_key(identity_id: LocalIdentityId, descriptor_id: MessageId) -> FileKey {
    FileKey(compute_truncated_hash("gullwing/v4/received-file", &(identity_id, descriptor_id)))
}

/// Returns whether the files of `contact`, if it exists, count against the share of strangers. Those that a member
/// sends to the group `group_id` do not, because the user has accepted that group.
pub(super) fn is_share_limited(
    transaction: &mut dyn Transaction,
    contact: Option<&ContactRecord>,
    group_id: Option<GroupId>,
) -> Result<bool, StoreError> {
    let Some(contact) = contact else { return Ok(true) };
    let group = group_id.filter(|_| contact.is_stranger).map_or(Ok(None), |id| groups::get_group(transaction, id))?;
    let mut parties = group.into_iter().flat_map(|group| group.role.list_recipients());
    Ok(contact.is_stranger && !parties.any(|party| party.is_joined && is_party(contact, &party)))
}

/// Gives the message `id` its file, if its body is a descriptor. It takes over the chunks that have preceded it.
pub(super) fn attach_file(
    transaction: &mut dyn Transaction,
    id: MessageId,
    message: &mut WithheldMessage,
) -> Result<(), StoreError> {
    if FileDescriptor::decode(&message.body).is_some() {
        let key = *message.record.file_key.insert(derive_file_key(message.arrival.0, id));
        files::add_reference(transaction, key)?;
        withheld::delete_messages(transaction, &[MessageId(key.0)])?;
    }
    Ok(())
}

/// Stores the chunk in `message`, which is from `contact`, and delivers the file that it completes.
pub(super) fn apply_chunk(
    router: &Router,
    transaction: &mut dyn Transaction,
    (contact, mut message): (&ContactRecord, WithheldMessage),
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let Some(FileChunk { descriptor_id, index, chunk_count, bytes }) = FileChunk::decode(&message.body) else {
        return Ok(());
    };
    let (key, group_id) = (derive_file_key(message.arrival.0, descriptor_id), message.record.group_id);
    if WithheldMessage::load(transaction, descriptor_id)?.is_none_or(|other| other.record.file_key != Some(key)) {
        if is_message_delivered(transaction, descriptor_id)? {
            return Ok(());
        }
        // A message without a descriptor is never released. It has their number, and makes the chunks expire, or go
        // with their sender.
        if WithheldMessage::load(transaction, MessageId(key.0))?.is_none() {
            (message.record.file_key, message.body) = (Some(key), encode_value(&chunk_count));
            message.insert(transaction, MessageId(key.0))?;
            files::add_reference(transaction, key)?;
        }
    }
    let stranger_id = is_share_limited(transaction, Some(contact), group_id)?.then_some(contact.id);
    let is_new = files::insert_chunk(transaction, (key, index.into()), &bytes, stranger_id)?;
    if is_new { release_message(router, transaction, descriptor_id, events) } else { Ok(()) }
}

/// Returns whether `message` has no file, or an intact one.
pub(super) fn is_file_complete(
    transaction: &mut dyn Transaction,
    message: &WithheldMessage,
) -> Result<bool, StoreError> {
    let Some(key) = message.record.file_key else { return Ok(true) };
    FileDescriptor::decode(&message.body)
        .map_or(Ok(false), |descriptor| files::is_intact(transaction, key, &descriptor))
}

/// Returns the files that lack chunks. One has an id once its descriptor has arrived.
pub(crate) fn list_incomplete_files(
    transaction: &mut dyn Transaction,
) -> Result<Vec<(WithheldMessage, PendingMessage)>, StoreError> {
    let mut files = Vec::new();
    for id in withheld::list_file_ids(transaction)? {
        if let Some(message) = WithheldMessage::load(transaction, id)?
            && let Some(key) = message.record.file_key
        {
            let descriptor = FileDescriptor::decode(&message.body);
            let claimed_count = borsh::from_slice::<u16>(&message.body).map_or(0, usize::from);
            let pending = PendingMessage {
                id: descriptor.as_ref().map(|_| id),
                epoch: message.arrival.1,
                available_count: files::count_chunks(transaction, key)? as usize,
                required_count: descriptor.map_or(claimed_count, |descriptor| descriptor.count_chunks() as usize),
            };
            files.extend(
                (pending.id.is_none() || pending.available_count < pending.required_count)
                    .then_some((message, pending)),
            );
        }
    }
    Ok(files)
}

/// Returns the files whose descriptor has arrived before all their chunks.
pub(crate) fn list_pending_files(transaction: &mut dyn Transaction) -> Result<Vec<PendingMessage>, StoreError> {
    Ok(list_incomplete_files(transaction)?.into_iter().map(|(_, file)| file).filter(|file| file.id.is_some()).collect())
}
