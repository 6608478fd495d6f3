//! The encrypted, authenticated connections between validators.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener};
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

use bytes::Bytes;
use commonware_actor::Feedback;
use commonware_cryptography::ChaCha20Poly1305;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_p2p::authenticated::lookup;
use commonware_p2p::{Address, AddressableManager as _, BlockedSubscription, Blocker, Recipients, Sender as _};
use commonware_runtime::tokio::Context as Runtime;
use commonware_runtime::{Handle, Quota};
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use commonware_utils::ordered::Map;
use commonware_utils::{NZU32, NZUsize};
use parking_lot::Mutex;
use socket2::SockRef;

use crate::progress::SharedProgress;

/// A connection that is silent for this long is closed. Pings arrive every `PING_INTERVAL`.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
const PING_INTERVAL: Duration = Duration::from_secs(5);
const BLOCK_DURATION: Duration = Duration::from_secs(30);
/// The clock difference that a handshake tolerates. Block timestamps have a stricter rule of their own.
const MAX_HANDSHAKE_SKEW: Duration = Duration::from_secs(300);
/// The messages per second and peer on a channel of small messages.
const SMALL_MESSAGE_RATE: NonZeroU32 = NZU32!(2048);
/// The messages per second and peer on a channel that carries blocks or parts of a snapshot.
const LARGE_MESSAGE_RATE: NonZeroU32 = NZU32!(128);

pub(crate) type ChannelSender = lookup::Sender<PublicKey, Runtime>;
pub(crate) type ChannelReceiver = lookup::Receiver<PublicKey>;
pub(crate) type Channel = (ChannelSender, ChannelReceiver);
pub(crate) type Oracle = lookup::Oracle<PublicKey>;

/// The sending half of a channel. It discards messages until the network has started.
#[derive(Default)]
pub(crate) struct SharedSender(Mutex<Option<ChannelSender>>);

impl SharedSender {
    /// Takes the sending half of `channel`, and returns the other.
    pub(crate) fn attach_channel(&self, (sender, receiver): Channel) -> ChannelReceiver {
        *self.0.lock() = Some(sender);
        receiver
    }

    pub(crate) fn send_message(&self, recipients: Recipients<PublicKey>, message: Bytes) {
        if let Some(sender) = self.0.lock().as_mut() {
            sender.send(recipients, message, false);
        }
    }
}

/// Reports each validator that Simplex disconnects for `BLOCK_DURATION`.
#[derive(Clone)]
pub(crate) struct ReportingBlocker {
    pub(crate) oracle: Oracle,
    pub(crate) progress: SharedProgress,
}

impl Blocker for ReportingBlocker {
    type PublicKey = PublicKey;

    fn block(&mut self, validator: PublicKey) -> Feedback {
        tracing::warn!(%validator, "disconnecting a validator that equivocated or sent an invalid message");
        self.progress.update(|progress| progress.misbehavior_count += 1);
        self.oracle.block(validator)
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        self.oracle.blocked()
    }
}

pub(crate) struct Channels {
    pub(crate) votes: Channel,
    pub(crate) certificates: Channel,
    pub(crate) certificate_backfill: Channel,
    pub(crate) block_backfill: Channel,
    pub(crate) block_broadcast: Channel,
    pub(crate) recovery: Channel,
    pub(crate) partial_signatures: Channel,
    pub(crate) application: Channel,
}

/// The address of a peer whose host name is not resolved yet. It refuses connections, but the peer can connect.
const UNRESOLVED_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

/// Returns a socket address for `address` that can be bound, because commonware panics otherwise. An unspecified host
/// is extended to both address families where the system's default for a socket allows that.
pub(crate) fn select_listen_address(address: &str) -> io::Result<SocketAddr> {
    let address = TcpListener::bind(address)?.local_addr()?;
    if address.ip().is_unspecified()
        && let Ok(listener) = TcpListener::bind((Ipv6Addr::UNSPECIFIED, address.port()))
        && !SockRef::from(&listener).only_v6()?
    {
        return listener.local_addr();
    }
    Ok(address)
}

pub(crate) struct NetworkConfig {
    pub(crate) identity: PrivateKey,
    pub(crate) namespace: Vec<u8>,
    pub(crate) listen_address: SocketAddr,
    /// The `host:port` of each validator.
    pub(crate) peers: Vec<(PublicKey, String)>,
    pub(crate) max_handshake_count: usize,
    /// Sending a longer message panics.
    pub(crate) max_message_length: u32,
}

pub(crate) fn start_network(runtime: Runtime, config: NetworkConfig) -> (Channels, Oracle, Handle<()>) {
    let key_exchange = Sake {
        signer: config.identity,
        synchrony_bound: MAX_HANDSHAKE_SKEW,
        max_handshake_age: MAX_HANDSHAKE_SKEW,
        version: sake::Version::V1,
    };
    let defaults = lookup::Config::recommended(
        Cups::<_, ChaCha20Poly1305>::new(key_exchange, cups::Version::V1),
        &config.namespace,
        config.listen_address,
        NonZeroUsize::new(config.peers.len()).expect("the committee includes this validator"),
        config.max_message_length,
        NZUsize!(1024),
    );
    let max_handshake_count = config.max_handshake_count.min(defaults.max_concurrent_handshakes.get() as usize);
    // The recommended limits suit a large open network. A committee is small and authenticated by key, may share
    // one private IP address, and needs each member back within seconds.
    let network_config = lookup::Config {
        allow_private_ips: true,
        bypass_ip_check: true,
        max_concurrent_handshakes: NonZeroU32::new(max_handshake_count as u32).unwrap_or(NonZeroU32::MIN),
        peer_connection_cooldown: Duration::from_millis(500),
        allowed_handshake_rate_per_ip: Quota::per_second(NZU32!(32)),
        ping_frequency: PING_INTERVAL,
        dial_frequency: Duration::from_millis(100),
        dial_timeout: Duration::from_secs(5),
        tracked_peer_sets: NZUsize!(1),
        block_duration: BLOCK_DURATION,
        ..defaults
    };
    let (mut network, mut oracle) = lookup::Network::new(runtime, network_config);
    let parse_address =
        |(peer, address): (_, String)| (peer, Address::Symmetric(address.parse().unwrap_or(UNRESOLVED_ADDRESS)));
    oracle.track(0, Map::from_iter_dedup(config.peers.into_iter().map(parse_address)));
    let mut register_channel = |index, rate| network.register(index, Quota::per_second(rate));
    let channels = Channels {
        votes: register_channel(0, SMALL_MESSAGE_RATE),
        certificates: register_channel(1, SMALL_MESSAGE_RATE),
        certificate_backfill: register_channel(2, SMALL_MESSAGE_RATE),
        block_backfill: register_channel(3, LARGE_MESSAGE_RATE),
        block_broadcast: register_channel(4, LARGE_MESSAGE_RATE),
        recovery: register_channel(5, LARGE_MESSAGE_RATE),
        partial_signatures: register_channel(6, SMALL_MESSAGE_RATE),
        application: register_channel(7, SMALL_MESSAGE_RATE),
    };
    (channels, oracle, network.start())
}
