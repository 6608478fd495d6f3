//! The `gullwing` binary.

fn main() -> std::process::ExitCode {
    gullwing::cli::run_command_line()
}
