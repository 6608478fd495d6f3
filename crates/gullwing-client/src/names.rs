//! The names that a user gives to contacts, lists and mailboxes.
//!
//! No new name looks like another of its [`Namespace`]. Its invisible characters and surplus spaces are removed, and it
//! is refused if its skeleton ([UTS #39](https://www.unicode.org/reports/tr39/#Confusable_Detection)) is in use, also in
//! another case. Names that an earlier release stored keep their spelling.

use borsh::{BorshDeserialize, BorshSerialize};
use icu_properties::props::{DefaultIgnorableCodePoint, GeneralCategory, GraphemeExtend};
use icu_properties::{CodePointMapData, CodePointSetData};
use itertools::Itertools as _;
use unicode_normalization::UnicodeNormalization as _;

use crate::ClientError;
use crate::limits::MAX_NAME_LENGTH;
use crate::store::{StoreError, Table, Transaction};

/// The names by each result of [`list_index_keys`]. Several share one only if an earlier release stored them.
const NAME_SKELETONS: Table<(Namespace, String), Vec<String>> = Table::backed_up("name_skeletons");

const ZERO_WIDTH_NON_JOINER: char = '\u{200c}';
const ZERO_WIDTH_JOINER: char = '\u{200d}';
const MONGOLIAN_VOWEL_SEPARATOR: char = '\u{180e}';
/// Drawn as a space, although it lacks the `White_Space` property.
const BRAILLE_PATTERN_BLANK: char = '\u{2800}';
/// Symbols that fonts leave blank. Text that is copied from a document has the first in place of each image.
const BLANK_SYMBOLS: [char; 2] = ['\u{fffc}', '\u{1d159}'];

/// The names that a command accepts in one argument.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Namespace {
    /// Contacts and lists.
    Recipient,
    Mailbox,
}

/// Returns the NFC form of `name`, which every stored name has. Keyboards differ in how they encode an accented letter.
pub(crate) fn normalize_name(name: &str) -> String {
    name.nfc().collect()
}

fn is_invisible(character: char) -> bool {
    CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
        || CodePointMapData::<GeneralCategory>::new().get(character) == GeneralCategory::Format
        || BLANK_SYMBOLS.contains(&character)
}

/// Returns whether the invisible `character` selects the shape of the one before it, as in Persian, Indic scripts,
/// Mongolian, Japanese family names and emoji.
fn is_shaping_character(character: char) -> bool {
    matches!(character, ZERO_WIDTH_NON_JOINER | ZERO_WIDTH_JOINER | MONGOLIAN_VOWEL_SEPARATOR)
        || CodePointSetData::new::<GraphemeExtend>().contains(character)
}

/// Returns the spelling under which a new `name` is stored: in NFC, with single spaces between its words, and without
/// the invisible characters that shape no letter. Show a stored name that differs from it with those characters escaped.
pub fn clean_name(name: &str) -> String {
    let clean_word = |word: &str| {
        let mut cleaned = String::new();
        for character in word.nfc() {
            if !is_invisible(character)
                || (is_shaping_character(character) && cleaned.ends_with(|last: char| !last.is_ascii()))
            {
                cleaned.push(character);
            }
        }
        cleaned
    };
    let words = name.split(|character: char| character.is_whitespace() || character == BRAILLE_PATTERN_BLANK);
    normalize_name(&words.map(clean_word).filter(|word| !word.is_empty()).join(" "))
}

/// Returns a string that is equal for names that look alike. It is not for display.
pub fn compute_name_skeleton(name: &str) -> String {
    // NFKC adds the full-width and stylized letters, and NFKC alone would change some that UTS #39 maps otherwise.
    let skeleton: String = unicode_security::skeleton(&clean_name(name)).nfkc().collect();
    unicode_security::skeleton(&skeleton).collect()
}

/// Returns what `lookup` finds under the exact spelling of `name`, or else under the cleaned one.
pub(crate) fn find_by_name<T, E>(
    name: &str,
    mut lookup: impl FnMut(&String) -> Result<Option<T>, E>,
) -> Result<Option<T>, E> {
    let spellings = [normalize_name(name), clean_name(name)];
    spellings.iter().dedup().find_map(|spelling| lookup(spelling).transpose()).transpose()
}

/// Returns the spelling under which `name` would be stored.
pub fn validate_name(name: &str) -> Result<String, ClientError> {
    let cleaned_name = clean_name(name);
    if !(1..=MAX_NAME_LENGTH).contains(&cleaned_name.chars().count()) || name.trim().contains(char::is_control) {
        return Err(ClientError::InvalidName(name.to_owned()));
    }
    Ok(cleaned_name)
}

/// Returns the skeletons of `name` and of its lower case. One would not do: "I" looks like "l", and "i" does not.
fn list_index_keys(namespace: Namespace, name: &str) -> impl Iterator<Item = (Namespace, String)> + use<> {
    // Through the upper case, "ß" equals "ss" and a final sigma the other one.
    let skeletons = [name, &name.to_uppercase().to_lowercase()].map(compute_name_skeleton);
    skeletons.into_iter().dedup().map(move |skeleton| (namespace, skeleton))
}

/// Returns the names in use that are `name` or look like it.
fn list_similar_names(
    transaction: &mut dyn Transaction,
    namespace: Namespace,
    name: &str,
) -> Result<Vec<String>, StoreError> {
    let entries = list_index_keys(namespace, name).map(|key| NAME_SKELETONS.get(transaction, &key));
    entries.map_ok(Option::unwrap_or_default).flatten_ok().collect()
}

/// Returns whether `name`, or one that looks like it, is in use.
pub(crate) fn has_similar_name(
    transaction: &mut dyn Transaction,
    namespace: Namespace,
    name: &str,
) -> Result<bool, StoreError> {
    Ok(!list_similar_names(transaction, namespace, name)?.is_empty())
}

/// Validates a new `name`, indexes it, and returns its stored spelling. The caller checks for an exact duplicate.
pub(crate) fn reserve_name(
    transaction: &mut dyn Transaction,
    namespace: Namespace,
    name: &str,
) -> Result<String, ClientError> {
    let cleaned_name = validate_name(name)?;
    let similar_names = Some(list_similar_names(transaction, namespace, name)?);
    match similar_names.filter(|names| !names.contains(&cleaned_name)).and_then(|mut names| names.pop()) {
        Some(existing_name) => Err(ClientError::ConfusableName { name: cleaned_name, existing_name }),
        None => Ok(index_name(transaction, namespace, &cleaned_name).map(|()| cleaned_name)?),
    }
}

/// Indexes a stored `name`, even if it looks like another.
pub(crate) fn index_name(
    transaction: &mut dyn Transaction,
    namespace: Namespace,
    name: &str,
) -> Result<(), StoreError> {
    list_index_keys(namespace, name).try_for_each(|key| {
        let names = NAME_SKELETONS.get(transaction, &key)?.unwrap_or_default();
        NAME_SKELETONS.put(transaction, &key, &names.into_iter().chain([name.to_owned()]).unique().collect())
    })
}

/// Adds the keys in lower case, which release 0.4.0 did not index.
pub(crate) fn reindex_names(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    for ((namespace, _), names) in NAME_SKELETONS.list(transaction)? {
        names.iter().try_for_each(|name| index_name(transaction, namespace, name))?;
    }
    Ok(())
}

/// Removes a stored `name` from the index.
pub(crate) fn release_name(
    transaction: &mut dyn Transaction,
    namespace: Namespace,
    name: &str,
) -> Result<(), StoreError> {
    list_index_keys(namespace, name).try_for_each(|key| {
        let mut names = NAME_SKELETONS.get(transaction, &key)?.unwrap_or_default();
        names.retain(|other_name| other_name != name);
        match names.is_empty() {
            true => NAME_SKELETONS.delete(transaction, &key).map(drop),
            false => NAME_SKELETONS.put(transaction, &key, &names),
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::{MemoryStore, Store};

    fn reserve_recipient(store: &dyn Store, name: &str) -> Result<String, ClientError> {
        store.write(|transaction| reserve_name(transaction, Namespace::Recipient, name))
    }

    #[test]
    fn removes_invisible_characters_and_surplus_spaces() {
        for name in ["bob\u{200f}", " bob\r\n", "b\u{200b}o\u{ad}b", "\u{feff}bob\u{a0}", "\u{202a}bob\u{202c}"] {
            assert_eq!(clean_name(name), "bob", "{name:?}");
        }
        for name in ["bob\u{200d}", "bob\u{fe0f}", "bob\u{3164}", "bob\u{2800}", "bob\u{e0061}", "bob \u{200c}"] {
            assert_eq!(clean_name(name), "bob", "{name:?}");
        }
        for name in ["bob\u{fff9}", "bob\u{13430}", "bob \u{fffc}", "bob\u{1d159}"] {
            assert_eq!(clean_name(name), "bob", "{name:?}");
        }
        assert_eq!(clean_name("Jose\u{200b}\u{301} \u{3000}Luis"), "Jos\u{e9} Luis");
    }

    #[test]
    fn accepts_real_names_of_any_script_unchanged() {
        let store = MemoryStore::default();
        for name in [
            "علی\u{200c}رضا",
            "محمد عبد الله",
            "שָׂרָה",
            "ශ්\u{200d}රී",
            "അര്\u{200d}ജുന്\u{200d}",
            "अर्जुन",
            "สมชาย",
            "ስዩም",
            "葛\u{e0100}城",
            "김민준",
            "ᠨᠠᠷ\u{180e}ᠠ",
            "Олена (BBC)",
            "Nguyễn Văn An",
            "Nguyen Van An",
            "O'Brien-Şahin",
            "Mum ❤\u{fe0f}",
            "👩\u{200d}🚀",
            "bob",
        ] {
            assert_eq!(reserve_recipient(&store, name).unwrap(), normalize_name(name));
        }
    }

    #[test]
    fn refuses_empty_long_and_multiline_names() {
        for name in ["", " ", "\u{200b}", "\u{3164}", "\u{200d}", "a\nb", "a\x1b", &"é".repeat(MAX_NAME_LENGTH + 1)] {
            let result = reserve_recipient(&MemoryStore::default(), name);
            assert!(matches!(result, Err(ClientError::InvalidName(_))), "{name:?}: {result:?}");
        }
    }

    #[test]
    fn refuses_a_name_that_looks_like_another_until_that_is_released() {
        for (existing, name) in [
            ("carol", "с\u{430}rol"),
            ("Ali", "AIi"),
            ("bob", "ｂｏｂ"),
            ("bob", "𝐛𝐨𝐛"),
            ("علي", "علی"),
            ("علیرضا", "علی\u{200c}رضا"),
            ("Олена", "Олена\u{200d}"),
            ("bob\u{200f}", "bob"),
            ("bob ", "bob"),
            ("bob", "Bob"),
            ("ALI", "Ali"),
            ("Straße", "STRASSE"),
            ("Олена", "олена"),
        ] {
            let store: &dyn Store = &MemoryStore::default();
            store.write(|transaction| index_name(transaction, Namespace::Recipient, existing)).unwrap();
            let result = reserve_recipient(store, name);
            assert!(
                matches!(&result, Err(ClientError::ConfusableName { existing_name, .. }) if existing_name == existing),
                "{name:?}: {result:?}"
            );
            store.write(|transaction| reserve_name(transaction, Namespace::Mailbox, name)).unwrap();
            store.write(|transaction| release_name(transaction, Namespace::Recipient, existing)).unwrap();
            reserve_recipient(store, name).unwrap();
        }
    }

    #[test]
    fn refuses_another_case_of_a_name_that_release_0_4_0_has_indexed() {
        let (store, key): (&dyn Store, _) =
            (&MemoryStore::default(), (Namespace::Recipient, compute_name_skeleton("Bob")));
        store.write(|transaction| NAME_SKELETONS.put(transaction, &key, &vec!["Bob".to_owned()])).unwrap();
        store.write(reindex_names).unwrap();
        assert!(matches!(reserve_recipient(store, "bob"), Err(ClientError::ConfusableName { .. })));
    }

    #[test]
    fn prefers_the_spelling_that_an_earlier_release_stored() {
        let find_name = |name| {
            let lookup = |spelling: &String| Ok::<_, ()>(["bob", "bob "].into_iter().find(|stored| stored == spelling));
            find_by_name(name, lookup).unwrap()
        };
        assert_eq!(
            ["bob", "bob ", "bob\u{200f}", "rob"].map(find_name),
            [Some("bob"), Some("bob "), Some("bob"), None]
        );
    }

    #[test]
    fn cleaning_is_idempotent_for_every_character() {
        for character in '\0'..=char::MAX {
            let name = clean_name(&format!("a{character}\u{200d}{character}"));
            assert_eq!(clean_name(&name), name, "{character:?}");
        }
    }
}
