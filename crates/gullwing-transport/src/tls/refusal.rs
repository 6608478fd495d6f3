//! The TLS alerts with which an overloaded listener answers a client's first message.

use std::io;

use rustls::AlertDescription;

use crate::cell::Congestion;

fn get_description(congestion: Congestion) -> AlertDescription {
    match congestion {
        Congestion::Mild => AlertDescription::InternalError,
        Congestion::Severe => AlertDescription::AccessDenied,
    }
}

/// Returns an unencrypted record with a fatal alert (RFC 8446, sections 5.1 and 6).
pub(super) fn encode_alert(congestion: Congestion) -> [u8; 7] {
    [21, 3, 3, 0, 2, 2, get_description(congestion).into()]
}

/// Replaces the handshake error that such an alert causes by its [`Congestion`].
pub(super) fn decode_alert(error: io::Error) -> io::Error {
    let Some(&rustls::Error::AlertReceived(description)) = error.get_ref().and_then(|source| source.downcast_ref())
    else {
        return error;
    };
    let mut levels = [Congestion::Mild, Congestion::Severe].into_iter();
    levels.find(|&congestion| get_description(congestion) == description).map_or(error, io::Error::from)
}
