//! This crate's engine, with a stream per request.

use std::time::Duration;

use anyhow::Result;
use coreguard_network::{Endpoint, PeerDetails, Role, bind_socket};
use tokio::time::sleep;

use crate::{
    Options, Transport,
    echo::{Request, create_config, get_details, spawn_server},
};

pub struct Engine {
    pub endpoint: Endpoint,
    pub validators: Vec<PeerDetails>,
}

impl Engine {
    pub fn bind_without_server(options: &Options, index: u16) -> Result<(Self, String)> {
        let mut config = create_config(index, Role::Validator);
        (config.loopback_mtu, config.link_mbit) = (options.mtu, options.link_mbit);
        let endpoint = Endpoint::new(config, bind_socket("127.0.0.1:0".parse()?)?)?;
        let address = get_details(&endpoint).to_string();
        Ok((Self { endpoint, validators: Vec::new() }, address))
    }
}

impl Transport for Engine {
    fn bind(options: &Options, index: u16) -> Result<(Self, String)> {
        let (engine, address) = Self::bind_without_server(options, index)?;
        spawn_server(&engine.endpoint);
        Ok((engine, address))
    }

    async fn connect_mesh(&mut self, addresses: &[&str]) -> Result<u64> {
        self.validators = addresses.iter().map(|text| text.parse()).collect::<Result<_, _>>()?;
        self.endpoint.set_validators(self.validators.clone());
        while self.endpoint.get_stats().connected_validators < addresses.len() - 1 {
            sleep(Duration::from_millis(250)).await;
        }
        Ok(self.endpoint.get_stats().dial_count)
    }

    async fn send_request(&self, peer_index: usize, request: Request) -> Result<()> {
        Ok(request.send(&self.endpoint, &self.validators[peer_index]).await?)
    }

    fn count_sent_datagrams(&self) -> u64 {
        self.endpoint.get_stats().sent_datagrams
    }
}
