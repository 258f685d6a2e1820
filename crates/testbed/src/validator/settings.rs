//! The node's settings: those of `coreguard node`, except where the run needs others.

use std::{
    net::{Ipv4Addr, SocketAddr},
    num::NonZero,
};

use coreguard_node::{Config, RpcSettings, Settings};
use coreguard_protocol::Parameters;
use serde_json::{Value, json};

use super::ValidatorConfig;

pub(super) fn build_settings(config: &ValidatorConfig, parameters: &Parameters) -> Settings {
    let defaults = Settings::default();
    let link_mbit = config.link.rate_mbit.and_then(|rate| NonZero::new(rate.ceil() as u32));
    Settings {
        link_mbit: link_mbit.unwrap_or(defaults.link_mbit),
        cache_mib: config.cache_mib.unwrap_or(defaults.cache_mib),
        import_path: config.import_path,
        is_hedging_enabled: config.is_hedging_enabled,
        mtu: config.mtu,
        // The runner proves the tickets of a lottery before slot 0.
        is_ticket_generation_enabled: parameters.tickets_per_validator == 0,
        ..defaults
    }
}

/// With an explicit `listen_address`, a port in use is an error instead of a node without RPC. A
/// run's own loopback address keeps its ports apart from those of other runs.
pub(super) fn build_rpc_settings(mut address: SocketAddr) -> RpcSettings {
    if !address.ip().is_loopback() {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    RpcSettings { listen_address: Some(address), ..RpcSettings::default() }
}

/// Returns the default, or fewer if validators share CPUs. Call it after setting the affinity.
pub(super) fn get_worker_threads(config: &ValidatorConfig) -> usize {
    config.thread_count.min(Config::get_default_worker_threads().get())
}

/// Returns `key = value` for each setting that differs from its default.
pub(super) fn list_changed_settings(settings: &Settings, worker_threads: usize) -> Vec<String> {
    let to_json = |settings: &Settings, worker_threads: usize| -> Value {
        let mut values = json!(settings);
        values["worker_threads"] = worker_threads.into();
        // These two are not part of `config.toml`.
        values["import_path"] = json!(settings.import_path);
        values["is_hedging_enabled"] = settings.is_hedging_enabled.into();
        values
    };
    let defaults = to_json(&Settings::default(), Config::get_default_worker_threads().get());
    (to_json(settings, worker_threads).as_object().into_iter().flatten())
        .filter(|&(key, value)| *value != defaults[key])
        .map(|(key, value)| format!("{key} = {value}"))
        .collect()
}
