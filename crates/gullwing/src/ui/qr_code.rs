//! The QR codes of links. Browsers have no portable decoder.

use std::io::{self, Read as _, Write as _};
use std::num::NonZeroUsize;
use std::process::Stdio;
use std::time::Duration;

use qrcode::{Color, EcLevel, QrCode};
use rqrr::PreparedImage;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt as _;
use tokio::process::Command;
use tokio::time::timeout;

use crate::daemon::RpcError;

/// No code is smaller.
const MIN_IMAGE_SIZE: usize = 21;
const SCALE_PERCENTAGES: [usize; 4] = [100, 83, 130, 67];
const DECODING_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the modules by rows, with `1` for a dark one. Links are not case-sensitive, and capitals need fewer modules.
pub(super) fn encode_qr_code(link: &str) -> Result<Value, RpcError> {
    let code = QrCode::with_error_correction_level(link.to_uppercase(), EcLevel::L);
    let code = code.map_err(RpcError::from_parameter_error)?;
    let modules =
        String::from_iter(code.to_colors().into_iter().map(|color| if color == Color::Dark { '1' } else { '0' }));
    Ok(json!({"width": code.width(), "modules": modules}))
}

/// Returns the text of the first code in an image with one byte of brightness per pixel. The library panics on some
/// images, and does not bound its time, so a child process runs it.
pub(super) async fn decode_qr_code(width: NonZeroUsize, pixels: &[u8]) -> io::Result<Option<String>> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["ui", "--decode-qr-code", &width.to_string()]).kill_on_drop(true);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    let decode_pixels = async {
        child.stdin.take().expect("stdin is piped").write_all(pixels).await?;
        child.wait_with_output().await
    };
    let output = timeout(DECODING_TIMEOUT, decode_pixels).await.ok().transpose()?;
    Ok(output.and_then(|output| String::from_utf8(output.stdout).ok()).filter(|text| !text.is_empty()))
}

/// The child process of [`decode_qr_code`]. It reads the pixels from stdin, and prints the text.
pub(crate) fn run_decoder(width: NonZeroUsize) -> io::Result<()> {
    let mut pixels = Vec::new();
    io::stdin().read_to_end(&mut pixels)?;
    let (width, height) = (width.get(), pixels.len() / width);
    if width.min(height) < MIN_IMAGE_SIZE {
        return Ok(());
    }
    // Whether the library finds the grid of a dense code depends on its rounding, which differs between scales.
    let decode_image = |percent: usize| {
        let get_pixel = |x: usize, y: usize| pixels[y * 100 / percent * width + x * 100 / percent];
        let mut image = PreparedImage::prepare_from_greyscale(width * percent / 100, height * percent / 100, get_pixel);
        image.detect_grids().iter().find_map(|grid| Some(grid.decode().ok()?.1))
    };
    let text = SCALE_PERCENTAGES.into_iter().find_map(decode_image);
    io::stdout().write_all(text.unwrap_or_default().as_bytes())
}
