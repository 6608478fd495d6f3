//! Results on stdout, progress on stderr.

use std::fmt::Display;
use std::io::{self, Write as _};
use std::time::Duration;

use gullwing_client::clean_name;
use gullwing_protocol::time::Timestamp;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use jiff::tz::TimeZone;
use serde::Serialize;

const SPINNER_INTERVAL: Duration = Duration::from_millis(120);

/// The format of results.
#[derive(Debug, Clone, Copy)]
pub(super) struct Output {
    pub(super) is_json: bool,
}

impl Output {
    /// Prints one result: `record` with `--json`, otherwise `text` with its control characters escaped.
    pub(super) fn print_record(self, record: &impl Serialize, text: impl Display) -> io::Result<()> {
        let line = if self.is_json {
            // JSON leaves DEL, C1 and bidirectional controls unescaped, and it is often shown in a terminal.
            replace_controls(&serde_json::to_string(record)?, |control| format!("\\u{:04x}", u32::from(control)))
        } else {
            escape_text(&text.to_string())
        };
        // With its line break, a line whose write fails does not stay in the buffer.
        io::stdout().write_all((line + "\n").as_bytes())
    }
}

/// Shows `message` and the elapsed time on stderr, if it is a terminal, until the result is dropped.
pub(super) fn show_progress(message: impl Into<String>) -> ProgressBar {
    let style = ProgressStyle::with_template("{spinner} {msg} ({elapsed})").expect("the template is valid");
    let spinner = ProgressBar::new_spinner().with_style(style).with_message(message.into());
    spinner.enable_steady_tick(SPINNER_INTERVAL);
    spinner.with_finish(ProgressFinish::AndClear)
}

/// Returns `time` in the local time zone, to the minute.
pub(super) fn format_time(time: Timestamp) -> String {
    let time = jiff::Timestamp::from_millisecond(time.0.cast_signed()).unwrap_or(jiff::Timestamp::MAX);
    time.to_zoned_datetime(TimeZone::system()).strftime("%F %R").to_string()
}

/// Returns `name` for display. One that an earlier release stored with invisible characters or surplus spaces is quoted
/// and escaped, so that it differs from the name without them.
pub(super) fn format_name(name: &str) -> String {
    if clean_name(name) == name { name.to_owned() } else { format!("{name:?}") }
}

/// Returns what follows the name of a stranger for which `name` is suggested.
pub(super) fn format_suggestion(name: Option<&str>) -> String {
    name.map(|name| format!(" (not accepted yet as {name:?})")).unwrap_or_default()
}

/// Returns the clause for a contact or group with a timer.
pub(super) fn format_timer(seconds: Option<u32>) -> String {
    seconds.map(|seconds| format!(", messages disappear after {seconds} s")).unwrap_or_default()
}

/// Escapes the characters with which another party's text could control a terminal or reorder a line.
pub(super) fn escape_text(text: &str) -> String {
    replace_controls(&text.replace("\r\n", "\n"), |control| control.escape_default().collect())
}

fn replace_controls(text: &str, escape: impl Fn(char) -> String) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character {
            '\n' | '\t' => escaped.push(character),
            '\0'..='\x1f' | '\x7f'..='\u{9f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}' => {
                escaped.push_str(&escape(character));
            }
            _ => escaped.push(character),
        }
    }
    escaped
}

/// Joins `error` and its causes for a terminal. A cause that the message already ends with is not repeated.
pub(super) fn format_error(error: &anyhow::Error) -> String {
    let causes = error.chain().skip(1).map(ToString::to_string);
    let append_cause =
        |text: String, cause: String| if text.ends_with(&cause) { text } else { format!("{text}: {cause}") };
    escape_text(&causes.fold(error.to_string(), append_cause))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prints_each_cause_of_an_error_once() {
        let error = gullwing_relay::store::StoreError::from(io::Error::other("no space"));
        let error = anyhow::Error::from(error).context("cannot start");
        assert_eq!(format_error(&error), "cannot start: store I/O failed: no space");
    }

    #[test]
    fn escapes_terminal_and_bidirectional_controls() {
        assert_eq!(escape_text("a\x1b[2J\r\u{9b}\u{202e}b"), r"a\u{1b}[2J\r\u{9b}\u{202e}b");
    }

    #[test]
    fn shows_the_invisible_characters_of_a_stored_name() {
        let names = ["bob", "bob ", "bob\u{200f}", "علی\u{200c}رضا"].map(format_name);
        assert_eq!(names, ["bob", r#""bob ""#, r#""bob\u{200f}""#, "علی\u{200c}رضا"]);
    }

    #[test]
    fn preserves_scripts_joiners_and_line_breaks() {
        let text = "می\u{200c}خواهم 👩\u{200d}🚀 é\n\t\\n";
        assert_eq!(escape_text(text), text);
    }
}
