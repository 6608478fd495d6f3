//! The macro that gives each fixed-length protocol value its own type.

#[doc(hidden)]
pub use hex;

/// Text that is not the hexadecimal form of a fixed-length value.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("invalid {type_name}: expected {digit_count} hexadecimal digits")]
pub struct ParseHexError {
    /// The name of the type that was parsed.
    pub type_name: &'static str,
    /// The required length of the text.
    pub digit_count: usize,
}

/// Defines a newtype of `[u8; LENGTH]` with a Borsh encoding.
///
/// A `public` type displays, parses and serializes as hexadecimal. A `redacted` type has no text form, so
/// that it cannot reach a log or an error message.
#[macro_export]
macro_rules! define_bytes_type {
    (@common $(#[$attribute:meta])* $name:ident, $length:expr) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct $name(pub [u8; $length]);
    };
    ($(#[$attribute:meta])* redacted $name:ident, $length:expr) => {
        $crate::define_bytes_type!(@common $(#[$attribute])* $name, $length);

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(concat!(stringify!($name), "(<redacted>)"))
            }
        }
    };
    ($(#[$attribute:meta])* public $name:ident, $length:expr) => {
        $crate::define_bytes_type!(@common $(#[$attribute])* $name, $length);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&$crate::bytes_type::hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{}({self:.12})", stringify!($name))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::bytes_type::ParseHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $length];
                $crate::bytes_type::hex::decode_to_slice(text.trim(), &mut bytes).map_err(|_| {
                    Self::Err { type_name: stringify!($name), digit_count: 2 * $length }
                })?;
                Ok(Self(bytes))
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let text = <String as serde::Deserialize>::deserialize(deserializer)?;
                text.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}
