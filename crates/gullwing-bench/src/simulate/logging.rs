//! Log lines stamped with simulated time.

use std::fmt;

use tokio::time::Instant;
use tracing::subscriber::{DefaultGuard, set_default};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

/// Holds a filter such as `debug`. Without it simulated nodes log nothing, since their warnings are expected.
const FILTER_VARIABLE: &str = "GULLWING_SIMULATION_LOG";

struct SimulatedTime(Instant);

impl FormatTime for SimulatedTime {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        write!(writer, "{:.3}", self.0.elapsed().as_secs_f64())
    }
}

/// Replaces this thread's subscriber until the guard is dropped.
pub(super) fn install_subscriber() -> DefaultGuard {
    let filter = EnvFilter::try_from_env(FILTER_VARIABLE).unwrap_or_else(|_| EnvFilter::new("off"));
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).with_ansi(false);
    set_default(builder.with_timer(SimulatedTime(Instant::now())).finish())
}
