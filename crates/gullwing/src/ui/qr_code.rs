//! The QR codes of links. Browsers have no portable decoder.

use std::num::NonZeroUsize;

use qrcode::{Color, EcLevel, QrCode};
use rqrr::PreparedImage;
use serde_json::{Value, json};

use crate::daemon::RpcError;

/// No code is smaller.
const MIN_IMAGE_SIZE: usize = 21;

/// Returns the modules by rows, with `1` for a dark one. Links are not case-sensitive, and capitals need fewer modules.
pub(super) fn encode_qr_code(link: &str) -> Result<Value, RpcError> {
    let code = QrCode::with_error_correction_level(link.to_uppercase(), EcLevel::L);
    let code = code.map_err(RpcError::from_parameter_error)?;
    let modules =
        String::from_iter(code.to_colors().into_iter().map(|color| if color == Color::Dark { '1' } else { '0' }));
    Ok(json!({"width": code.width(), "modules": modules}))
}

/// Returns the text of the first code in an image with one byte of brightness per pixel.
pub(super) fn decode_qr_code(width: NonZeroUsize, pixels: &[u8]) -> Option<String> {
    let (width, height) = (width.get(), pixels.len() / width);
    if width.min(height) < MIN_IMAGE_SIZE {
        return None;
    }
    let mut image = PreparedImage::prepare_from_greyscale(width, height, |x, y| pixels[y * width + x]);
    image.detect_grids().iter().find_map(|grid| Some(grid.decode().ok()?.1))
}
