//! `config.toml`.

use std::{
    fs, io,
    net::SocketAddr,
    num::{NonZeroU32, NonZeroUsize},
    path::{Path, PathBuf},
    thread::available_parallelism,
};

use coreguard_protocol::{HostPort, PeerDetails, Public, Seed, hex::Hex};
use coreguard_runtime::{
    UnexpandedPath, check_expanded, format_unreadable_path, mask_secrets, read_limited_text,
};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

/// The executor only moves bytes; coding, refine and disk access have their own threads.
const MAX_DEFAULT_WORKER_THREADS: NonZeroUsize = NonZeroUsize::new(2).expect("2 is not zero");

/// A validator's configuration file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network's `network.json`.
    pub network_file: PathBuf,
    /// The validator's secret seed.
    pub key_file: PathBuf,
    /// Where shards and the signing log are stored.
    pub data_directory: PathBuf,
    /// The UDP address to bind. The default is the port of `public_address` on all interfaces, or
    /// else the validator's address in `network_file`.
    pub listen_address: Option<SocketAddr>,
    /// Threads of the async executor.
    pub worker_threads: Option<NonZeroUsize>,
    /// Limits and policies.
    #[serde(default)]
    pub settings: Settings,
    /// The HTTP port.
    #[serde(default)]
    pub rpc: RpcSettings,
}

/// Why a configuration file is unusable.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ConfigError {
    #[error("cannot read {path}")]
    Read { path: String, source: io::Error },
    #[error("{path} is invalid: {message}")]
    Parse { path: PathBuf, message: String },
    #[error("{path} has an invalid {key}")]
    UnexpandedPath { path: PathBuf, key: &'static str, source: UnexpandedPath },
    #[error("{path} is invalid: {key} looks like a secret key, but must be a path")]
    InlineKey { path: PathBuf, key: &'static str },
    #[error("{path} is invalid: {key} is empty, but must be a path")]
    EmptyPath { path: PathBuf, key: &'static str },
}

impl Config {
    /// Returns the default of `worker_threads` on the CPUs that this process may use.
    pub fn get_default_worker_threads() -> NonZeroUsize {
        match available_parallelism() {
            // Refine needs one of two CPUs, and a single thread limits its wake-ups.
            Ok(count) if count.get() > 2 => count.min(MAX_DEFAULT_WORKER_THREADS),
            _ => NonZeroUsize::MIN,
        }
    }

    /// Reads the file at `path`. Relative paths in it are relative to its directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let text = fs::File::open(path)
            .and_then(read_limited_text)
            .map_err(|source| ConfigError::Read { path: format_unreadable_path(path), source })?;
        let mut config: Self = toml::from_str(&text).map_err(|error| ConfigError::Parse {
            path: path.into(),
            message: mask_secrets(&error.to_string()),
        })?;
        // The files of earlier releases have these two keys.
        Settings {
            import_path: config.settings.import_path,
            is_hedging_enabled: config.settings.is_hedging_enabled,
            ..
        } = Settings::default();
        let directory = path.parent().unwrap_or(Path::new(""));
        for (key, file) in [
            ("network_file", &mut config.network_file),
            ("key_file", &mut config.key_file),
            ("data_directory", &mut config.data_directory),
        ] {
            if file.as_os_str().is_empty() {
                return Err(ConfigError::EmptyPath { path: path.into(), key });
            }
            check_expanded(directory, file).map_err(|source| ConfigError::UnexpandedPath {
                path: path.into(),
                key,
                source,
            })?;
            let is_key = file.to_string_lossy().parse::<Seed>().is_ok();
            *file = directory.join(&file);
            if is_key && !file.exists() {
                return Err(ConfigError::InlineKey { path: path.into(), key });
            }
        }
        Ok(config)
    }
}

/// A validator's limits and policies. None of them can make it break a promise.
#[serde_as]
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Settings {
    /// The address to announce to peers and clients, who then dial it in place of the schedule's.
    pub public_address: Option<HostPort>,
    /// The expected uplink rate in Mbit/s. The send rate starts here and then adapts.
    pub link_mbit: NonZeroU32,
    /// The UDP payload size, from 1,200 to 16,000, if every path to a peer is known to carry it.
    /// By default it is discovered: up to 1,452 for public addresses, and 16,000 for others.
    pub mtu: Option<u16>,
    /// The download rate in Mbit/s of repair: this validator's missing shards, and those from which it
    /// rebuilds packages for others.
    pub repair_mbit: NonZeroU32,
    /// The files of earlier releases may have this key, which has no effect.
    #[doc(hidden)]
    #[serde(skip_serializing)]
    pub repair_requests_per_slot: Option<serde::de::IgnoredAny>,
    /// Memory in MiB for the bundles and shards of packages being guaranteed.
    pub package_memory_mib: NonZeroU32,
    /// Memory in MiB for the bundles and exports of packages that this validator signed.
    pub cache_mib: u32,
    /// Whether small shards reach their assurers through relays.
    pub shard_relay: ShardRelay,
    /// Where imported segments come from. It is for experiments, so [`Config::load`] ignores it.
    #[serde(skip_serializing)]
    pub import_path: ImportPath,
    /// Whether a fetch asks more assurers than it needs. Disabling it saves the extra requests,
    /// but one silent assurer then stalls a fetch. It is for experiments, so [`Config::load`]
    /// ignores it; see `journal/hedged-fetch.md`.
    #[serde(skip_serializing)]
    pub is_hedging_enabled: bool,
    /// Whether the validator makes its own lottery tickets. It forwards and pools others' anyway.
    pub is_ticket_generation_enabled: bool,
    /// Builder keys that are refused even while the schedule authorizes them.
    #[serde_as(as = "Vec<Hex>")]
    pub denied_builders: Vec<Public>,
    /// Validators to ask for schedule records while none covers the current epoch. They are needed
    /// if all validators of the newest known record were replaced, and are not trusted.
    #[serde_as(as = "Vec<DisplayFromStr>")]
    pub bootstrap_peers: Vec<PeerDetails>,
    /// Declares that this former holder of the validator's index, and those before it, never return.
    /// Each that does not answer then counts as a lost disk, and no validator waits for it. It is saved
    /// only if it is set, since earlier releases refuse the key.
    #[serde_as(as = "Option<Hex>")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lost_predecessor: Option<Public>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            public_address: None,
            link_mbit: const { NonZeroU32::new(500).expect("500 is not zero") },
            mtu: None,
            repair_mbit: const { NonZeroU32::new(100).expect("100 is not zero") },
            repair_requests_per_slot: None,
            package_memory_mib: const { NonZeroU32::new(1_024).expect("1,024 is not zero") },
            cache_mib: 256,
            shard_relay: ShardRelay::Auto,
            import_path: ImportPath::Any,
            is_hedging_enabled: true,
            is_ticket_generation_enabled: true,
            denied_builders: Vec::new(),
            bootstrap_peers: Vec::new(),
            lost_predecessor: None,
        }
    }
}

/// Whether a guarantor sends shards of up to 4 KiB through one relay per row of validators.
///
/// Relays cut the messages and fsyncs per assurer by up to eight times at full load, and add one
/// hop and up to 1/14 slot of latency. See `journal/direct-or-relayed.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ShardRelay {
    /// In networks of 300 or more validators, if most are on IP addresses that 64 or more share.
    Auto,
    /// In a network of any size. Smaller ones have too few packages to fill batches, so they get
    /// mostly the latency. Choose it to test relays, or if fsyncs are scarce.
    Always,
    /// Never. Choose it if validators have CPU time and fsyncs to spare.
    Never,
}

/// The HTTP port that serves JSON-RPC, metrics, health checks and the dashboard.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct RpcSettings {
    /// Whether the port is opened.
    pub is_enabled: bool,
    /// The TCP address to bind. The default is 127.0.0.1 with the number of the validator's UDP
    /// port, so that validators on one host get different ports.
    pub listen_address: Option<SocketAddr>,
    /// DNS names, or addresses of proxies, under which a browser may open the dashboard.
    pub allowed_hosts: Vec<String>,
    /// The limit on JSON-RPC calls of all clients together. It is also the largest burst.
    pub max_calls_per_second: NonZeroU32,
}

impl Default for RpcSettings {
    fn default() -> Self {
        Self {
            is_enabled: true,
            listen_address: None,
            allowed_hosts: Vec::new(),
            max_calls_per_second: const { NonZeroU32::new(200).expect("200 is not zero") },
        }
    }
}

/// Where a guarantor gets imported segments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ImportPath {
    /// The cheapest source that answers: the local cache, the exporter's signers, or assurers.
    #[default]
    Any,
    /// Always assurers. This avoids the wait for dead or distant signers, but a small import takes
    /// hundreds of requests instead of one. Choose it to measure the path that remains when
    /// signers are gone; see `journal/segments-or-shards.md`.
    Shards,
}
