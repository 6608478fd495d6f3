//! Secrets come from a prompt or the environment, so that they need not be in the shell's history.

use std::io::{self, IsTerminal as _, Read as _};
use std::path::Path;

use anyhow::{Context as _, ensure};
use gullwing_client::{generate_passphrase, is_passphrase_guessable};
use gullwing_protocol::message::MAX_MESSAGE_LENGTH;
use zeroize::Zeroizing;

pub(super) const PASSPHRASE_VARIABLE: &str = "GULLWING_PASSPHRASE";
/// A terminal silently discards the bytes of a line beyond this length.
const MAX_TERMINAL_LINE_LENGTH: usize = if cfg!(target_os = "linux") { 4_095 } else { 1_023 };

/// Prompts on the terminal, without an echo. Its error suggests the environment `variable`.
pub(super) fn prompt_secret(variable: &str, prompt: &str) -> anyhow::Result<Zeroizing<String>> {
    rpassword::prompt_password(prompt).map(Zeroizing::new).with_context(|| format!("cannot prompt: set {variable}"))
}

/// Returns the passphrase of the identity or backup at `path`. The prompt names it, because one command line can open two.
pub(super) fn read_passphrase(path: &Path) -> anyhow::Result<Zeroizing<String>> {
    std::env::var(PASSPHRASE_VARIABLE)
        .map(Zeroizing::new)
        .or_else(|_| prompt_secret(PASSPHRASE_VARIABLE, &format!("Unlocking {}. Passphrase: ", path.display())))
}

/// Returns the value of the environment `variable`, or else prompts until the passphrase is not guessable.
pub(super) fn read_new_passphrase(variable: &str) -> anyhow::Result<Zeroizing<String>> {
    if let Ok(passphrase) = std::env::var(variable).map(Zeroizing::new) {
        ensure!(!passphrase.is_empty(), "the passphrase is empty");
        if is_passphrase_guessable(&passphrase) {
            eprintln!("warning: the passphrase in {variable} is guessable: unset it to be offered a generated one");
        }
        return Ok(passphrase);
    }
    let suggestion = generate_passphrase();
    let mut passphrase = prompt_secret(variable, "New passphrase (or Enter for a generated one): ")?;
    while is_passphrase_guessable(&passphrase) {
        let refusal =
            if passphrase.is_empty() { "" } else { "Whoever takes this device could guess that passphrase.\n" };
        // As part of the prompt, the suggestion goes to the terminal even if stderr is a log file.
        let prompt = Zeroizing::new(format!(
            "{refusal}Generated passphrase: {}\nType it or another strong one, and clear the terminal afterwards: ",
            *suggestion
        ));
        passphrase = prompt_secret(variable, &prompt)?;
    }
    ensure!(passphrase == prompt_secret(variable, "Repeat the passphrase: ")?, "the passphrases differ");
    Ok(passphrase)
}

/// Returns stdin, of at most [`MAX_MESSAGE_LENGTH`] bytes. On a terminal it prompts for `subject`, and reads up to
/// Ctrl-D: after a prompt that ended at Enter, the shell would run the other lines of a pasted text.
pub(super) fn read_input(subject: &str) -> anyhow::Result<Vec<u8>> {
    let is_terminal = io::stdin().is_terminal();
    if is_terminal {
        eprintln!("Type or paste the {subject}, then press Enter and Ctrl-D. Ctrl-C cancels.");
    }
    let mut input = Vec::new();
    io::stdin().take(MAX_MESSAGE_LENGTH as u64 + 1).read_to_end(&mut input).context("cannot read stdin")?;
    if is_terminal && input.len() > MAX_MESSAGE_LENGTH {
        io::copy(&mut io::stdin(), &mut io::sink()).context("cannot read stdin")?;
    }
    ensure!(
        input.len() <= MAX_MESSAGE_LENGTH,
        "the {subject} is too long: the limit is {MAX_MESSAGE_LENGTH} bytes (64 KiB)"
    );
    if is_terminal {
        input.pop_if(|byte| *byte == b'\n');
        ensure!(!input.is_empty(), "the {subject} is empty");
        ensure!(
            input.split(|&byte| byte == b'\n').all(|line| line.len() < MAX_TERMINAL_LINE_LENGTH),
            "the terminal has cut a line at {MAX_TERMINAL_LINE_LENGTH} bytes: split it, or redirect stdin from a file"
        );
    }
    Ok(input)
}

/// Like [`read_input`], for a link or a code.
pub(super) fn read_text(subject: &str) -> anyhow::Result<String> {
    Ok(String::from_utf8_lossy(&read_input(subject)?).into_owned())
}
