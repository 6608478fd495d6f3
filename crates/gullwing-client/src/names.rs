//! The names that a user gives to contacts, lists and mailboxes.

use unicode_normalization::UnicodeNormalization as _;

use crate::ClientError;

/// The longest name, in characters.
pub(crate) const MAX_NAME_LENGTH: usize = 64;

/// Returns the NFC form of `name`, in which it is stored. Keyboards differ in how they encode an accented letter.
pub(crate) fn normalize_name(name: &str) -> String {
    name.nfc().collect()
}

/// Validates a new `name`, and returns its stored form.
pub(crate) fn parse_name(name: &str) -> Result<String, ClientError> {
    let name = normalize_name(name);
    if name.trim().is_empty() || name.chars().count() > MAX_NAME_LENGTH || name.contains(char::is_control) {
        return Err(ClientError::InvalidName(name));
    }
    Ok(name)
}
