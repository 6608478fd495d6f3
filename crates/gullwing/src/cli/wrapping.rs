//! Splits a line into rows that no terminal wraps again, so that each row can be given a prefix.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;

use rustix::termios::tcgetwinsize;
use unicode_segmentation::UnicodeSegmentation as _;
use unicode_width::UnicodeWidthChar as _;

/// The width of output that no terminal shows yet, such as a log file.
const DEFAULT_COLUMN_COUNT: usize = 80;
const TAB_WIDTH: usize = 8;

/// Returns the width of the terminal on stdout. Other output gets [`DEFAULT_COLUMN_COUNT`], or less if the controlling
/// terminal is narrower, because a pager or `tee` shows it there.
pub(super) fn get_column_count() -> usize {
    get_terminal_width(io::stdout()).unwrap_or_else(|| {
        let width = File::open("/dev/tty").ok().and_then(get_terminal_width);
        width.map_or(DEFAULT_COLUMN_COUNT, |width| width.min(DEFAULT_COLUMN_COUNT))
    })
}

fn get_terminal_width(terminal: impl AsFd) -> Option<usize> {
    tcgetwinsize(terminal).ok().map(|size| usize::from(size.ws_col)).filter(|&column_count| column_count > 0)
}

/// Returns an upper bound of the columns that `text` takes. Terminals disagree about the width of symbols, and about
/// which marks and emoji combine with the character before them.
fn compute_max_width(text: &str) -> usize {
    let compute_character_width = |character: char| match character.width() {
        _ if character == '\t' => TAB_WIDTH,
        Some(width) if width == 0 || character.is_ascii() || character.is_alphabetic() => width.max(1),
        width => width.unwrap_or_default().max(2),
    };
    text.chars().map(compute_character_width).sum()
}

/// Splits `line` into rows of at most `column_count` columns, after a space if possible. Their concatenation is `line`.
pub(super) fn wrap_line(line: &str, column_count: usize) -> Vec<&str> {
    let is_narrow = |text: &str| compute_max_width(text) <= column_count;
    let pieces = line
        .split_inclusive(' ')
        .flat_map(|word| if is_narrow(word) { vec![word] } else { word.graphemes(true).collect() })
        .flat_map(|piece| if is_narrow(piece) { vec![piece] } else { piece.split_inclusive(|_| true).collect() });
    let (mut rows, mut start, mut end, mut row_width) = (Vec::new(), 0, 0, 0);
    for piece in pieces {
        let width = compute_max_width(piece);
        if row_width + width > column_count && row_width > 0 {
            rows.push(&line[start..end]);
            (start, row_width) = (end, 0);
        }
        (end, row_width) = (end + piece.len(), row_width + width);
    }
    rows.push(&line[start..]);
    rows
}

#[cfg(test)]
mod tests {
    use unicode_width::UnicodeWidthStr as _;

    use super::*;

    #[test]
    fn breaks_after_a_space_and_inside_a_long_word() {
        assert_eq!(wrap_line("one two three", 9), ["one two ", "three"]);
        assert_eq!(wrap_line("Привіт, Олено", 9), ["Привіт, ", "Олено"]);
        assert_eq!(wrap_line("会议改在北门", 9), ["会议改在", "北门"]);
        assert_eq!(wrap_line("aaaaaaaae\u{301}", 9), ["aaaaaaaa", "e\u{301}"]);
        assert_eq!(wrap_line("", 9), [""]);
    }

    proptest::proptest! {
        #[test]
        fn keeps_all_text_and_fits_every_row(
            line in "([ a\t界❤\u{fe0f}\u{200d}\u{301}👩🇺é]|\\PC){0,200}",
            column_count in TAB_WIDTH..100,
        ) {
            let rows = wrap_line(&line, column_count);
            proptest::prop_assert_eq!(rows.concat(), line.as_str());
            for row in rows.iter().map(|row| row.replace('\t', &" ".repeat(TAB_WIDTH))) {
                let separate_width: usize = row.chars().filter_map(char::width).sum();
                proptest::prop_assert!(row.width().max(separate_width) <= column_count, "{row:?}");
            }
        }
    }
}
