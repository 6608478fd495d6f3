//! The entries of the history that are not text.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::FileDescriptor;
use serde::Serialize;

use crate::names::clean_name;

const DEFAULT_FILE_NAME: &str = "file";
const DEFAULT_MEDIA_TYPE: &str = "application/octet-stream";
/// The longest name and media type in bytes. A descriptor with both fits one envelope beside a route.
const MAX_FIELD_LENGTH: usize = 200;

/// The file of a message.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct FileInfo {
    /// One path component that is not hidden, and has no control or direction character.
    pub name: String,
    /// A `type/subtype` in lower case. The sender chose it, so the content may be anything.
    pub media_type: String,
    /// In bytes.
    pub length: u64,
}

impl From<&FileDescriptor> for FileInfo {
    fn from(FileDescriptor { name, media_type, length, .. }: &FileDescriptor) -> Self {
        Self { name: clean_file_name(name), media_type: clean_media_type(media_type), length: (*length).into() }
    }
}

/// Returns the last component of `path`. A name that is too long loses its middle, and so keeps its extension.
pub(crate) fn clean_file_name(path: &str) -> String {
    let name = clean_name(&path.rsplit(['/', '\\']).next().unwrap_or_default().replace(char::is_control, " "));
    let name = name.trim_start_matches(['.', ' ']);
    match name.len() {
        0 => DEFAULT_FILE_NAME.to_owned(),
        1..=MAX_FIELD_LENGTH => name.to_owned(),
        length => {
            let (start, end) = (name.floor_char_boundary(MAX_FIELD_LENGTH - 20), name.ceil_char_boundary(length - 20));
            [&name[..start], &name[end..]].concat()
        }
    }
}

/// Returns `text` without its parameters, or the type of arbitrary bytes if it is no media type.
pub(crate) fn clean_media_type(text: &str) -> String {
    let media_type = text.parse::<mime_guess::Mime>().ok().map(|media_type| media_type.essence_str().to_owned());
    let is_usable = |media_type: &String| media_type.len() <= MAX_FIELD_LENGTH && !media_type.ends_with('/');
    media_type.filter(is_usable).unwrap_or_else(|| DEFAULT_MEDIA_TYPE.to_owned())
}

/// What a contact's client has done. The history lists it among the messages.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Notice {
    /// The sender was the first to use an invitation. Anyone who has seen its link could be.
    Joined,
    /// The sender has an invitation that someone else has used, or that has expired or was cancelled.
    InvitationRefused,
    /// The sender invites the user to the group that it administers.
    GroupInvitation,
    /// Members have joined or left the group. A stranger's name is followed by its suggested one, in parentheses.
    MembersChanged {
        /// The new members' names at that time.
        added: Vec<String>,
        /// The former members' names at that time.
        removed: Vec<String>,
    },
    /// The sender has removed the user from the group, or closed it.
    RemovedFromGroup,
    /// The sender is a stranger, and a file of it was discarded because strangers' files have used up their share.
    FileRefused,
    /// The sender has changed the timer of the conversation or group.
    TimerChanged {
        /// Absent if messages no longer disappear.
        seconds: Option<u32>,
    },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_one_visible_component_and_a_media_type_has_no_parameters() {
        let long_name = format!("{}.pdf", "é".repeat(300));
        for (name, expected_name) in [
            ("../../.ssh/authorized_keys", "authorized_keys"),
            ("C:\\Users\\a\\تقرير نهائي.docx", "تقرير نهائي.docx"),
            ("..", "file"),
            ("a/", "file"),
            (". .bashrc", "bashrc"),
            ("photo\u{202e}gpj.exe\n\u{1b}", "photogpj.exe"),
            (&long_name, &format!("{}.pdf", "é".repeat(98))),
        ] {
            assert_eq!(clean_file_name(name), expected_name);
        }
        let media_types = ["Audio/WebM;codecs=opus", "", "text/html\r\nx: y"].map(clean_media_type);
        assert_eq!(media_types, ["audio/webm", DEFAULT_MEDIA_TYPE, DEFAULT_MEDIA_TYPE]);
    }
}
