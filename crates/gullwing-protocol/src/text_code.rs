//! The checksummed text form (Bech32m) of the values that people copy: links and vouchers.

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Fe32, Fe32IterExt as _, Hrp};
use unicode_normalization::UnicodeNormalization as _;

const CHECKSUM_LENGTH: usize = 6;
/// The longest code whose errors Bech32m detects.
const MAX_CODE_LENGTH: usize = 1023;
const MAX_TEXT_LENGTH: usize = 16 << 10;
/// A prefix that fewer characters of Bech32m follow is a mention or an abbreviation, and no damaged code.
const MIN_DAMAGED_CODE_LENGTH: usize = 48;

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
        /// The length of the shortest code that starts like this one.
        expected_count: usize,
    },
    /// A character is wrong, missing or extra.
    #[error("the checksum does not match: a character is mistyped or missing")]
    Checksum,
    /// The text contains different codes.
    #[error("the text contains more than one code")]
    Ambiguous,
    /// A newer release made the code.
    #[error("it has format version {version}, which this release does not know: upgrade Gullwing")]
    UnsupportedVersion {
        /// The code's version.
        version: u8,
    },
}

/// How a parser finds the end of a code. The discriminant is the code's first byte.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum TextForm {
    /// The payload has one of [`TextCode::payload_lengths`].
    Fixed = 1,
    /// A `u16` with the payload's length precedes it.
    LengthPrefixed = 2,
}

/// One kind of code.
pub(crate) struct TextCode {
    pub(crate) prefix: &'static str,
    /// The ascending lengths in bytes of its payloads of the form [`TextForm::Fixed`].
    pub(crate) payload_lengths: &'static [usize],
    pub(crate) newest_form: TextForm,
}

impl TextCode {
    /// Returns the longest payload of the form [`TextForm::LengthPrefixed`], in bytes, of a code with `prefix`.
    pub(crate) const fn compute_max_payload_length(prefix: &str) -> usize {
        (MAX_CODE_LENGTH - prefix.len() - 1 - CHECKSUM_LENGTH) * 5 / 8 - 3
    }

    pub(crate) fn encode_payload(&self, form: TextForm, payload: &[u8]) -> String {
        let length = u16::try_from(payload.len()).expect("every payload is below Bech32m's length limit").to_le_bytes();
        let length = if form == TextForm::Fixed { &[] } else { length.as_slice() };
        bech32::encode::<Bech32m>(Hrp::parse_unchecked(self.prefix), &[&[form as u8], length, payload].concat())
            .expect("every payload is below Bech32m's length limit")
    }

    /// Finds the code in `text`, ignoring case, surrounding words and all but ASCII letters and digits. Ligatures and
    /// the multiplication sign, which word processors substitute, count as their letters.
    pub(crate) fn decode_payload(&self, text: &str) -> Result<(TextForm, Vec<u8>), TextCodeError> {
        if text.len() > MAX_TEXT_LENGTH {
            return Err(TextCodeError::TooLong { length: text.len() });
        }
        let characters = text.nfkc().map(|character| if character == '×' { 'x' } else { character });
        let text = String::from_iter(characters.filter(char::is_ascii_alphanumeric)).to_ascii_lowercase();
        let marker = format!("{}1", self.prefix);
        let offsets = Vec::from_iter(text.match_indices(&marker).map(|(offset, _)| offset));
        let first_offset = *offsets.first().ok_or(TextCodeError::MissingPrefix { prefix: self.prefix })?;
        let decode_candidate = |&offset: &usize| {
            let digits = text[offset + marker.len()..].chars().map_while(|character| Fe32::from_char(character).ok());
            let is_long = digits.take(MIN_DAMAGED_CODE_LENGTH).count() == MIN_DAMAGED_CODE_LENGTH;
            is_long.then(|| self.decode_leading_code(&text[offset..]))
        };
        let mut payloads = offsets.iter().filter_map(decode_candidate);
        let payload = payloads.next().unwrap_or_else(|| self.decode_leading_code(&text[first_offset..]))?;
        if payloads.all(|other| other.as_ref() == Ok(&payload)) { Ok(payload) } else { Err(TextCodeError::Ambiguous) }
    }

    /// Returns the form that `text` starts with, the length of what precedes its payload, and the payload's possible
    /// lengths. No checksum has confirmed them.
    fn read_layout(&self, text: &str) -> (TextForm, usize, Vec<usize>) {
        let digits = text[self.prefix.len() + 1..].chars().map_while(|character| Fe32::from_char(character).ok());
        match digits.fes_to_bytes().take(3).collect::<Vec<_>>()[..] {
            [version, low_byte, high_byte]
                if [version, self.newest_form as u8] == [TextForm::LengthPrefixed as u8; 2] =>
            {
                (TextForm::LengthPrefixed, 3, vec![u16::from_le_bytes([low_byte, high_byte]).into()])
            }
            _ => (TextForm::Fixed, 1, self.payload_lengths.to_vec()),
        }
    }

    fn decode_leading_code(&self, text: &str) -> Result<(TextForm, Vec<u8>), TextCodeError> {
        let decode_prefix = |code_length| {
            let code = CheckedHrpstring::new::<Bech32m>(text.get(..code_length)?).ok()?;
            (code.hrp().as_str() == self.prefix).then(|| Vec::from_iter(code.byte_iter()))
        };
        let (form, header_length, payload_lengths) = self.read_layout(text);
        let compute_code_length = |payload_length: usize| {
            self.prefix.len() + 1 + (8 * (header_length + payload_length)).div_ceil(5) + CHECKSUM_LENGTH
        };
        let bytes = payload_lengths.iter().copied().map(compute_code_length).find_map(decode_prefix);
        if let Some(mut bytes) = bytes.filter(|bytes| bytes[0] == form as u8) {
            return Ok((form, bytes.split_off(header_length)));
        }
        let expected_count = compute_code_length(payload_lengths[0]);
        Err(match (0..=MAX_CODE_LENGTH).find_map(decode_prefix).as_deref() {
            Some(&[version, ..]) if version > self.newest_form as u8 => TextCodeError::UnsupportedVersion { version },
            _ if text.len() < expected_count && expected_count <= MAX_CODE_LENGTH => {
                TextCodeError::Truncated { character_count: text.len(), expected_count }
            }
            _ => TextCodeError::Checksum,
        })
    }
}
