//! Draws finder patterns with random sizes and skews, and reports each image on which rqrr panics or takes over 5 s.
//! rustc -O --edition 2024 main.rs -L DEPS --extern rqrr=DEPS/librqrr-HASH.rlib

use std::sync::mpsc;
use std::time::Duration;

const SIZE: usize = 64;

fn draw_image(seed: u64) -> Vec<u8> {
    let mut state = seed.wrapping_mul(0x9e3779b97f4a7c15) | 1;
    let mut sample = move || {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
        (state >> 11) as f64 / (1u64 << 53) as f64
    };
    let mut pixels = vec![255; SIZE * SIZE];
    for _ in 0..3 + (sample() * 6.0) as usize {
        let (center_x, center_y) = (sample() * SIZE as f64, sample() * SIZE as f64);
        let (scale, skew) = (1.0 + sample() * 2.0, sample().powi(2));
        let [a, b, c, d] = [(); 4].map(|()| (sample() - 0.5) * 2.0 * skew);
        for (index, pixel) in pixels.iter_mut().enumerate() {
            let (x, y) = (((index % SIZE) as f64 - center_x) / scale, ((index / SIZE) as f64 - center_y) / scale);
            let radius = (x + a * x + b * y).abs().max((y + c * x + d * y).abs());
            if radius < 4.5 {
                *pixel = if radius < 1.5 || (2.5..3.5).contains(&radius) { 0 } else { 255 };
            }
        }
    }
    pixels
}

fn main() {
    let mut slow_count = 0;
    for seed in 0..300_000 {
        let (sender, receiver) = mpsc::channel();
        std::thread::spawn(move || {
            let pixels = draw_image(seed);
            let mut image = rqrr::PreparedImage::prepare_from_greyscale(SIZE, SIZE, |x, y| pixels[y * SIZE + x]);
            sender.send(image.detect_grids().iter().any(|grid| grid.decode().is_ok())).ok();
        });
        if let Err(error) = receiver.recv_timeout(Duration::from_secs(5)) {
            println!("seed={seed} {error:?}");
            std::fs::write(format!("{seed}.gray"), draw_image(seed)).unwrap();
            slow_count += usize::from(error == mpsc::RecvTimeoutError::Timeout);
            if slow_count == 2 {
                return;
            }
        }
    }
}
