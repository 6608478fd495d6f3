//! Times varied code after a sleep, with no prefetch, and after prefetching each page or each cache line of the
//! executable. It needs Linux on x86-64.

use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
use std::collections::{BTreeMap, HashMap};
use std::hint::black_box;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const SAMPLE_COUNT: usize = 200;

unsafe extern "C" {
    static __executable_start: u8;
    static etext: u8;
}

#[inline(never)]
fn run_workload() {
    let (mut numbers, mut addresses) = (BTreeMap::new(), HashMap::new());
    for index in 0..black_box(3) {
        let key = format!("{:?} {:.3} {index:x}", Duration::from_micros(black_box(1234 + index)), black_box(1.5));
        addresses.insert(key.to_uppercase(), black_box("[::1]:80").parse::<SocketAddr>().unwrap().to_string());
        numbers.insert(key, black_box("1.25e3").parse::<f64>().unwrap());
    }
    black_box((numbers, addresses));
}

fn prefetch_code(stride: usize) {
    for address in (&raw const __executable_start as usize..&raw const etext as usize).step_by(stride) {
        // SAFETY: A prefetch does not fault.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(address as _) }
    }
}

fn measure_duration(operation: impl FnOnce()) -> Duration {
    let start = Instant::now();
    operation();
    start.elapsed()
}

fn main() {
    let mut variants = [None, Some(4096), Some(64)].map(|stride| (stride, Vec::new()));
    for _ in 0..SAMPLE_COUNT {
        for (stride, samples) in &mut variants {
            std::thread::sleep(Duration::from_millis(10));
            black_box((Instant::now().elapsed(), vec![1_u8; 40]));
            let prefetch_duration = measure_duration(|| stride.iter().copied().for_each(prefetch_code));
            samples.push([prefetch_duration, measure_duration(run_workload), measure_duration(run_workload)]);
        }
    }
    for (stride, mut samples) in variants {
        let [prefetch, cold, warm] = [0, 1, 2]
            .map(|index| samples.select_nth_unstable_by_key(SAMPLE_COUNT / 2, |sample| sample[index]).1[index]);
        println!("stride={stride:?} prefetch={prefetch:?} cold={cold:?} warm={warm:?}");
    }
}
