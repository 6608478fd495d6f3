//! Runs a command on a pseudoterminal, as a user at a prompt would.

use std::fs::File;
use std::io::{Read as _, Write as _};
use std::process::{Child, Command};
use std::sync::mpsc::{self, Receiver};

use rustix::pty::{OpenptFlags, grantpt, ioctl_tiocgptpeer, openpt, unlockpt};
use rustix::termios::{LocalModes, Winsize, tcgetattr, tcsetwinsize};

use crate::harness::{TestClient, WAIT_TIMEOUT, wait_until};

pub const COLUMN_COUNT: u16 = 60;

pub struct Terminal {
    process: Child,
    controller: File,
    chunks: Receiver<Vec<u8>>,
    unread_output: Vec<u8>,
}

impl Terminal {
    /// Runs `gullwing ARGUMENTS` for `client`, with only `variables` in place of the prompts.
    pub fn spawn(client: &TestClient, arguments: &[&str], variables: &[(&str, &str)]) -> Self {
        Self::spawn_wrapped(&[], client, arguments, variables)
    }

    /// Like [`Self::spawn`], with the `wrapper` command before `gullwing`.
    pub fn spawn_wrapped(
        wrapper: &[&str],
        client: &TestClient,
        arguments: &[&str],
        variables: &[(&str, &str)],
    ) -> Self {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let controller = File::from(openpt(flags).unwrap());
        grantpt(&controller).and_then(|()| unlockpt(&controller)).unwrap();
        tcsetwinsize(&controller, Winsize { ws_row: 24, ws_col: COLUMN_COUNT, ws_xpixel: 0, ws_ypixel: 0 }).unwrap();
        let terminal = ioctl_tiocgptpeer(&controller, flags).unwrap();
        let [stdin, stdout, stderr] = std::array::from_fn(|_| terminal.try_clone().unwrap());
        let mut command = Command::new("setsid");
        command.args(["--ctty", "--wait"]).args(wrapper).arg(env!("CARGO_BIN_EXE_gullwing"));
        command.arg("--data-dir").arg(&client.data_directory);
        command.args(arguments).env_remove("GULLWING_PASSPHRASE").envs(variables.iter().copied());
        let process = command.stdin(stdin).stdout(stdout).stderr(stderr).spawn().unwrap();
        let (mut reader, (sender, chunks)) = (controller.try_clone().unwrap(), mpsc::channel());
        std::thread::spawn(move || {
            let mut buffer = [0; 4096];
            while let Ok(length @ 1..) = reader.read(&mut buffer) {
                _ = sender.send(buffer[..length].to_vec());
            }
        });
        Self { process, controller, chunks, unread_output: Vec::new() }
    }

    /// Returns the output up to and including `expected_text`.
    #[track_caller]
    pub fn read_until(&mut self, expected_text: &str) -> String {
        let expected_bytes = expected_text.as_bytes();
        loop {
            if let Some(index) =
                self.unread_output.windows(expected_bytes.len()).position(|part| part == expected_bytes)
            {
                return String::from_utf8(self.unread_output.drain(..index + expected_bytes.len()).collect()).unwrap();
            }
            match self.chunks.recv_timeout(WAIT_TIMEOUT) {
                Ok(chunk) => self.unread_output.extend(chunk),
                Err(_) => panic!("expected {expected_text:?} in: {}", String::from_utf8_lossy(&self.unread_output)),
            }
        }
    }

    pub fn write_input(&mut self, input: &str) {
        self.controller.write_all(input.as_bytes()).unwrap();
    }

    /// Types `secret` after `prompt`, once the echo is off. Returns the output up to the prompt.
    #[track_caller]
    pub fn enter_secret(&mut self, prompt: &str, secret: &str) -> String {
        let output = self.read_until(prompt);
        wait_until("the echo is off", || !tcgetattr(&self.controller).unwrap().local_modes.contains(LocalModes::ECHO));
        self.write_input(&format!("{secret}\n"));
        output
    }

    /// Asserts the exit code, and returns the remaining output.
    #[track_caller]
    pub fn wait_for_exit(mut self, expected_code: i32) -> String {
        while let Ok(chunk) = self.chunks.recv_timeout(WAIT_TIMEOUT) {
            self.unread_output.extend(chunk);
        }
        let output = String::from_utf8_lossy(&self.unread_output).into_owned();
        wait_until("the command exits", || self.process.try_wait().unwrap().is_some());
        assert_eq!(self.process.wait().unwrap().code(), Some(expected_code), "{output}");
        output
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
