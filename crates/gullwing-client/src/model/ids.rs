//! The local identifiers of the client's records.

use gullwing_protocol::define_bytes_type;

pub(crate) use gullwing_delivery::inbox::MailboxId;

define_bytes_type!(
    /// Identifies a contact across changes of its name and link.
    redacted ContactId, 32
);
define_bytes_type!(
    /// Identifies the exchange of one local identity with one contact. It never changes.
    redacted ConversationId, 16
);
define_bytes_type!(
    /// Identifies the stored chunks of a file.
    redacted FileKey, 16
);
define_bytes_type!(
    /// Identifies a local identity in all its generations, including generation 0.
    redacted LocalIdentityId, 16
);
