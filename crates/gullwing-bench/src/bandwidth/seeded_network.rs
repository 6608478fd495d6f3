//! The production network with reproducible session ids, which determine the order of simultaneous datagrams.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::BoxStream;
use gullwing_protocol::signature::NodeId;
use gullwing_transport::datagram::DatagramEndpoint;
use gullwing_transport::link::{Greeting, Handshake, Link, LinkProtocol, Network};
use gullwing_transport::tls::TlsNetwork;
use rand::SeedableRng as _;
use rand::rngs::StdRng;

pub(super) struct SeededNetwork {
    pub network: TlsNetwork,
    pub seed: [u8; 32],
}

#[async_trait]
impl Network for SeededNetwork {
    async fn prefetch_address(&self, address: &str) -> io::Result<()> {
        self.network.prefetch_address(address).await
    }

    async fn dial(&self, peer: NodeId, address: &str, protocol: LinkProtocol) -> io::Result<Handshake> {
        self.network.dial(peer, address, protocol).await
    }

    fn without_identity(&self) -> Option<Arc<dyn Network>> {
        self.network.without_identity()
    }

    async fn listen(
        &self,
        address: &str,
        protocol: LinkProtocol,
        greeting: Option<Greeting>,
    ) -> io::Result<BoxStream<'static, Link>> {
        self.network.listen(address, protocol, greeting).await
    }

    async fn bind_datagrams(&self, address: &str) -> io::Result<Option<DatagramEndpoint>> {
        Ok(self.network.bind_datagrams(address).await?.map(|endpoint| endpoint.with_rng(StdRng::from_seed(self.seed))))
    }
}
