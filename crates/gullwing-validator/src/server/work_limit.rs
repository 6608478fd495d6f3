//! Paces the work that links cause.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::Instant;

/// How far the work may run ahead of its rate.
const BURST_DURATION: Duration = Duration::from_millis(250);

/// A rate that its users share in turns. The cost of work is charged afterwards, when it is known.
pub(super) struct WorkLimit {
    cost_per_second: u64,
    /// When the work so far would end at the rate.
    busy_until: Mutex<Instant>,
}

impl WorkLimit {
    pub(super) fn new(cost_per_second: u64) -> Self {
        Self { cost_per_second, busy_until: Mutex::new(Instant::now()) }
    }

    /// Waits behind the earlier callers and for the rate, and then calls `work`.
    pub(super) async fn run_work<T>(&self, work: impl FnOnce() -> T, get_cost: impl FnOnce(&T) -> usize) -> T {
        let mut busy_until = self.busy_until.lock().await;
        if *busy_until > Instant::now() + BURST_DURATION {
            tokio::time::sleep_until(*busy_until - BURST_DURATION).await;
        }
        let result = work();
        let duration = Duration::from_secs_f64(get_cost(&result) as f64 / self.cost_per_second as f64);
        *busy_until = Instant::now().max(*busy_until) + duration;
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn limits_a_flood_to_the_rate_and_delays_another_user_by_one_turn() {
        let (limit, mut flood_count) = (WorkLimit::new(1_000), 0);
        let flood = async {
            loop {
                limit.run_work(|| flood_count += 1, |()| 100).await;
            }
        };
        let measure_delay = async {
            tokio::time::sleep(Duration::from_secs(10)).await;
            let start = Instant::now();
            limit.run_work(|| start.elapsed(), |_| 1).await
        };
        let delay = tokio::select! {
            () = flood => unreachable!(),
            delay = measure_delay => delay,
        };
        assert!(delay <= Duration::from_millis(200) && (100..110).contains(&flood_count), "{delay:?} {flood_count}");
    }
}
