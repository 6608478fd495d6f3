// The records of docs/daemon.md and docs/app.md, as far as the page reads them.

/**
 * @typedef {object} AppState
 * @property {"absent" | "locked" | "unlocked"} state
 * @property {string | null} error The failure of the store that has locked the identity.
 * @property {string} version
 * @property {string | null} fixed_proxy The proxy of the command line, which replaces the identity's.
 */

/**
 * @typedef {object} Message
 * @property {string} id
 * @property {"delivered" | "notice" | "pending" | "failed" | "saved"} status
 * @property {"unconfirmed" | "confirmed" | "expired" | "missing" | "former_mailbox"} [delivery]
 * @property {string} [from]
 * @property {string} [to]
 * @property {string} mailbox
 * @property {number} timestamp_ms
 * @property {string} [text]
 * @property {FileInfo} [file]
 * @property {{saved_length: number, total_length: number}} [progress]
 * @property {number} [expires_at_ms]
 * @property {string} [group]
 * @property {Pick<Message, "id" | "status" | "delivery" | "to">[]} [recipients] The copies of a message to a group.
 * @property {HistoryNotice} [notice]
 * @property {boolean} [may_be_forged]
 * @property {string} [revoked_contact]
 */

/** @typedef {{from: string, group: string | null, received_length: number, total_length: number}} IncomingFile */

/** @typedef {{name: string, media_type: string, length: number}} FileInfo */

/**
 * @typedef {object} HistoryNotice
 * @property {string} type
 * @property {number | null} [seconds]
 * @property {string[]} [added]
 * @property {string[]} [removed]
 */

/**
 * @typedef {object} Group
 * @property {string} name
 * @property {"invited" | "member" | "left" | "removed"} state
 * @property {string | null} administrator Null if that is the user.
 * @property {boolean} is_administrator_revoked
 * @property {boolean} confirms_immediately
 * @property {string[]} members The others, with those of `invited`.
 * @property {string[]} invited
 */

/**
 * A contact, or a group, which lacks the properties that only a contact can have.
 * @typedef {object} Conversation
 * @property {string} id No rename changes it. A method takes it as `conversation_id` instead of `name`, and
 *   a member's as `contact_id` or in `contact_ids`.
 * @property {string} name
 * @property {Group} [group]
 * @property {number | null} timer_seconds
 * @property {boolean} confirms_immediately
 * @property {string | null} link
 * @property {string} mailbox
 * @property {boolean} is_stranger
 * @property {string | null} suggested_name
 * @property {boolean} is_verified
 * @property {boolean} is_blocked
 * @property {boolean} is_revoked
 * @property {boolean} has_conflict
 * @property {string | null} revoked_contact
 * @property {number} unread_count
 * @property {string | null} first_unread_id
 * @property {Message | null} last_message
 * @property {string | null} draft
 * @property {boolean} is_draft_expired
 */

/**
 * @typedef {object} Warning
 * @property {string} key
 * @property {"missing" | "contact_changed"} status
 * @property {string} [from] The sender of a missing message.
 * @property {string} [name] The contact whose keys have changed.
 * @property {"moved" | "conflict" | "replaced"} [reason]
 * @property {boolean} [is_recovery]
 */

/**
 * @typedef {object} Status
 * @property {number} available_count
 * @property {boolean} is_low_on_tokens
 * @property {unknown[]} vouchers
 * @property {{id: string, reason: string | null}[]} outbox
 * @property {boolean | null} is_connected
 * @property {boolean} has_recovery_code
 * @property {boolean} is_revoked
 * @property {boolean} has_pending_revocations
 * @property {boolean} has_unchecked_contacts
 */

/**
 * The procedure that this device has begun and not finished.
 * @typedef {{type: "join", link: string, name: string} | {type: "restore" | "lockout" | "recovery_without_backup"}} Setup
 */

/**
 * @typedef {object} Mailbox
 * @property {string} name
 * @property {boolean} is_default
 * @property {boolean} is_published
 * @property {boolean} is_retired
 */

/**
 * A part of the window that follows the store while it is shown.
 * @typedef {object} View
 * @property {HTMLElement} element
 * @property {() => void} update
 * @property {() => void} focus
 */

export {};
