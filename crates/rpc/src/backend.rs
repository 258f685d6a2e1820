//! What all requests share.

use std::{net::Ipv4Addr, path::PathBuf, sync::Arc, time::Duration};

use coreguard_client::{Client, ClientConfig};
use coreguard_node::Node;
use coreguard_protocol::{
    ChainView, CoreIndex, EpochIndex, Parameters, PeerDetails, PeerId, Refusal, Schedule,
    VerifiedGuarantee,
    messages::{GuaranteeKey, LotteryStatus},
};
use coreguard_runtime::Clock;
use tokio::{runtime::Handle, sync::OnceCell};

use crate::{error::Error, monitor::Monitor, submissions::Submissions, views::GuaranteeView};

pub struct Backend {
    pub node: Arc<Node>,
    pub data_directory: PathBuf,
    pub monitor: Monitor,
    pub submissions: Submissions,
    node_runtime: Handle,
    client: OnceCell<Client>,
}

/// A client corrects a clock that is behind, but not one that is ahead.
struct NodeClock(Arc<Node>);

impl Clock for NodeClock {
    fn now(&self) -> Duration {
        self.0.get_client_time()
    }
}

impl Backend {
    /// Must be called inside the runtime of `node`.
    pub fn new(node: Arc<Node>, data_directory: PathBuf) -> Self {
        Self {
            monitor: Monitor::new(&node),
            node,
            data_directory,
            submissions: Submissions::default(),
            node_runtime: Handle::current(),
            client: OnceCell::new(),
        }
    }

    pub fn parameters(&self) -> &Parameters {
        self.node.schedule().parameters()
    }

    /// Returns the client through which every submission and read goes, creating it on first use.
    /// To the validators, this one included, it is an ordinary builder with a builder's limits.
    pub async fn get_client(&self) -> Result<&Client, Error> {
        let connect = async || {
            let client = Client::new(self.build_client_config()?)?;
            // A NAT may not forward the public address from the inside.
            client.pin_address(&self.get_own_peer());
            Ok::<_, coreguard_client::Error>(client)
        };
        let client = self.client.get_or_try_init(connect).await?;
        // The validators that the client knows of may all have been replaced.
        let records = self.node.schedule().get_records(client.schedule().end_epoch(), usize::MAX);
        if let Err(error) = client.schedule().extend(records) {
            tracing::warn!(%error, "the node's schedule records conflict with its peers'");
        }
        Ok(client)
    }

    fn build_client_config(&self) -> Result<ClientConfig, coreguard_client::Error> {
        let schedule = self.node.schedule();
        Ok(ClientConfig {
            schedule: Arc::new(Schedule::clone(schedule)),
            // The node knows the announced addresses, also if no scheduled one answers.
            bootstrap_peers: vec![self.get_own_peer()],
            clock: Arc::new(NodeClock(self.node.clone())),
            link_mbit: self.node.get_settings().link_mbit.get(),
            ..ClientConfig::bind(schedule.network().clone())?
        })
    }

    /// Returns the node with an address at which this host reaches its socket.
    fn get_own_peer(&self) -> PeerDetails {
        let mut address = self.node.local_address();
        if address.ip().is_unspecified() {
            // An IPv6 wildcard accepts IPv4 too, and `::1` may not be configured.
            address.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        PeerDetails { id: PeerId(self.node.public_key()), addr: address.into() }
    }

    /// Returns `None` if validators that have synced the retention window do not know `key`.
    pub async fn find_guarantee(
        &self,
        key: GuaranteeKey,
    ) -> Result<Option<VerifiedGuarantee>, Error> {
        match self.get_client().await?.find_guarantee(key).await {
            Err(coreguard_client::Error::NotFound(_)) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    /// Asks the validators whether `guarantee` is certified.
    pub async fn describe_guarantee(
        &self,
        guarantee: VerifiedGuarantee,
    ) -> Result<GuaranteeView, Error> {
        let client = self.get_client().await?;
        let is_certified =
            client.check_certified(std::slice::from_ref(&guarantee)).await?.pop().flatten();
        Ok(GuaranteeView::fetch(client, &guarantee, is_certified).await)
    }

    pub async fn get_lottery_status(
        &self,
        epoch: Option<EpochIndex>,
    ) -> Result<LotteryStatus, Refusal> {
        // The call may open a lottery, whose tasks must run on the node's executor.
        let node = self.node.clone();
        let task = self.node_runtime.spawn(async move { node.get_lottery_status(epoch).await });
        task.await.map_err(|_| coreguard_protocol::Reason::LocalFailure)?
    }

    pub fn check_core(&self, core: CoreIndex) -> Result<(), Error> {
        let core_count = self.parameters().core_count();
        if core < core_count { Ok(()) } else { Err(Error::UnknownCore { core, core_count }) }
    }
}

#[cfg(test)]
mod tests {
    use coreguard_node::{Environment, Settings};
    use coreguard_protocol::development;
    use coreguard_refine::build_development_network;
    use coreguard_runtime::{SystemClock, TokioClock};

    use super::*;

    #[tokio::test]
    async fn client_has_the_time_and_link_rate_of_the_node() {
        let environments = [(); 6].map(|()| Environment::bind(([127, 0, 0, 1], 0).into()).unwrap());
        let addresses = environments.iter().map(|entry| entry.socket.local_addr().unwrap());
        let (seed, directory) = (development::get_seed(0), tempfile::tempdir().unwrap());
        let parameters =
            Parameters { tickets_per_validator: 0, ..Parameters::new(6, SystemClock.now()) };
        let builder = seed.derive_signing_key().public();
        let network = build_development_network(parameters, addresses, builder, 1).unwrap();
        let settings = Settings { link_mbit: 20.try_into().unwrap(), ..Default::default() };
        let [mut environment, ..] = environments;
        let start_time = SystemClock.now() + Duration::from_secs(86_400);
        environment.clock = Arc::new(TokioClock::new(start_time));
        let node = Node::start(network, seed, directory.path().into(), settings, environment).await;
        let backend = Backend::new(Arc::new(node.unwrap()), directory.path().into());
        let config = backend.build_client_config().unwrap();
        assert_eq!((config.link_mbit, config.clock.now() >= start_time), (20, true));
    }
}
