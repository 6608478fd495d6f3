//! The comparison of a search text with the text of a message.

use icu_properties::CodePointMapData;
use icu_properties::props::GeneralCategory;
use unicode_normalization::UnicodeNormalization as _;
use unicode_normalization::char::canonical_combining_class;

const ARABIC_TATWEEL: char = '\u{640}';
/// The combining classes of the nukta, kana voicing marks and the virama, which distinguish words.
const DISTINCTIVE_COMBINING_CLASSES: std::ops::RangeInclusive<u8> = 7..=9;

/// A text to find, in which case, accents, invisible characters and the kind of white space do not count.
pub(crate) struct SearchText(String);

impl SearchText {
    pub(crate) fn new(text: &str) -> Self {
        Self(fold_text(text))
    }

    pub(crate) fn occurs_in(&self, text: &str) -> bool {
        fold_text(text).contains(&self.0)
    }
}

fn fold_text(text: &str) -> String {
    let mut folded = String::with_capacity(text.len());
    for character in text.nfkd().flat_map(char::to_lowercase).filter(|character| !is_ignored(*character)) {
        match character {
            _ if character.is_whitespace() && folded.ends_with(' ') => {}
            _ if character.is_whitespace() => folded.push(' '),
            'ß' => folded.push_str("ss"),
            'ς' => folded.push('σ'),
            'ı' => folded.push('i'),
            // Arabic and Persian keyboards have different code points for the same letters.
            '\u{6cc}' | '\u{649}' => folded.push('\u{64a}'),
            '\u{6a9}' => folded.push('\u{643}'),
            _ => folded.push(character),
        }
    }
    folded
}

fn is_ignored(character: char) -> bool {
    if character.is_ascii() {
        return false;
    }
    let class = canonical_combining_class(character);
    (class != 0 && !DISTINCTIVE_COMBINING_CLASSES.contains(&class))
        || character == ARABIC_TATWEEL
        || CodePointMapData::<GeneralCategory>::new().get(character) == GeneralCategory::Format
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignores_case_accents_and_keyboard_variants() {
        for (search_text, text) in [
            ("CLINIC", "at the clinic."),
            ("cafe", "Cafe\u{301} Nord"),
            ("café", "CAFE"),
            ("north gate", "north\n  gate"),
            ("strasse", "Straße"),
            ("istanbul", "İSTANBUL"),
            ("ΟΔΟΣ", "οδός"),
            ("محمد", "مُحَمَّـد"),
            ("كيف", "کیف"),
            ("ＡＢ", "ab"),
        ] {
            assert!(SearchText::new(search_text).occurs_in(text), "{search_text} in {text}");
        }
    }

    #[test]
    fn has_no_pattern_syntax_and_keeps_distinctive_marks() {
        for (search_text, text) in [("a.c", "abc"), ("%", "abc"), ("gate north", "north gate"), ("が", "か")] {
            assert!(!SearchText::new(search_text).occurs_in(text), "{search_text} in {text}");
        }
    }
}
