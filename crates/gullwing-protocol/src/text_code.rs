//! The checksummed text form (Bech32m) of the values that people copy: contact links and vouchers.

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};

const VERSION: u8 = 1;
const CHECKSUM_LENGTH: usize = 6;
const MAX_CODE_LENGTH: usize = 512;
const MAX_TEXT_LENGTH: usize = 16 << 10;

/// Text that does not contain exactly one intact code.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum TextCodeError {
    /// The text is too long to be a pasted code.
    #[error("the text has {length} bytes, expected at most {MAX_TEXT_LENGTH}")]
    TooLong {
        /// The text's length in bytes.
        length: usize,
    },
    /// The text does not contain the code's prefix.
    #[error("expected a code that starts with \"{prefix}1\"")]
    MissingPrefix {
        /// The expected prefix.
        prefix: &'static str,
    },
    /// The text ends before the code does.
    #[error("it is truncated: {character_count} characters, expected at least {expected_count}")]
    Truncated {
        /// The number of characters from the prefix on.
        character_count: usize,
        /// The length of the shortest code.
        expected_count: usize,
    },
    /// A character is wrong, missing or extra.
    #[error("the checksum does not match: a character is mistyped or missing")]
    Checksum,
    /// The text contains different codes.
    #[error("the text contains more than one code")]
    Ambiguous,
    /// A newer release made the code.
    #[error("it has format version {version}, expected {VERSION}: upgrade Gullwing")]
    UnsupportedVersion {
        /// The code's version.
        version: u8,
    },
}

/// One kind of code.
pub(crate) struct TextCode {
    pub(crate) prefix: &'static str,
    /// The ascending lengths of its payloads in bytes.
    pub(crate) payload_lengths: &'static [usize],
}

impl TextCode {
    pub(crate) fn encode_payload(&self, payload: &[u8]) -> String {
        bech32::encode::<Bech32m>(Hrp::parse_unchecked(self.prefix), &[&[VERSION], payload].concat())
            .expect("every payload is below Bech32m's length limit")
    }

    /// Finds the code in `text`, ignoring case, surrounding words and all but ASCII letters and digits.
    pub(crate) fn decode_payload(&self, text: &str) -> Result<Vec<u8>, TextCodeError> {
        if text.len() > MAX_TEXT_LENGTH {
            return Err(TextCodeError::TooLong { length: text.len() });
        }
        let text = text.replace(|character: char| !character.is_ascii_alphanumeric(), "").to_ascii_lowercase();
        let marker = format!("{}1", self.prefix);
        let mut payloads = text.match_indices(&marker).map(|(offset, _)| self.decode_leading_code(&text[offset..]));
        let payload = payloads.next().ok_or(TextCodeError::MissingPrefix { prefix: self.prefix })??;
        if payloads.all(|other| other.as_ref() == Ok(&payload)) { Ok(payload) } else { Err(TextCodeError::Ambiguous) }
    }

    fn compute_code_length(&self, payload_length: usize) -> usize {
        self.prefix.len() + 1 + (8 * (1 + payload_length)).div_ceil(5) + CHECKSUM_LENGTH
    }

    fn decode_leading_code(&self, text: &str) -> Result<Vec<u8>, TextCodeError> {
        let decode_prefix = |code_length| {
            let code = CheckedHrpstring::new::<Bech32m>(text.get(..code_length)?).ok()?;
            let mut bytes = code.byte_iter();
            (code.hrp().as_str() == self.prefix).then_some((bytes.next()?, bytes.collect()))
        };
        let mut code_lengths = self.payload_lengths.iter().map(|&length| self.compute_code_length(length));
        if let Some((VERSION, payload)) = code_lengths.find_map(decode_prefix) {
            return Ok(payload);
        }
        let expected_count = self.compute_code_length(self.payload_lengths[0]);
        Err(match (0..=MAX_CODE_LENGTH).find_map(decode_prefix) {
            Some((version, _)) if version != VERSION => TextCodeError::UnsupportedVersion { version },
            _ if text.len() < expected_count => {
                TextCodeError::Truncated { character_count: text.len(), expected_count }
            }
            _ => TextCodeError::Checksum,
        })
    }
}
