//! The files of a devnet's directory.

use std::{
    fs::{self, File},
    net::SocketAddr,
    path::{Path, PathBuf},
    thread::available_parallelism,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use coreguard_client::{
    LOOPBACK_MBIT,
    authority::{DesiredState, Planner, ProgramId, Rollup},
    files::{PUBLIC_MODE, SECRET_MODE},
};
use coreguard_protocol::{
    DEFAULT_PACKAGES_PER_SLOT, MAX_CLOCK_SKEW, Network, Parameters, Seed, ValIndex, Validator,
    development,
};
use coreguard_runtime::{Clock, SystemClock};

use super::{DevnetOptions, ports::Ports};
use crate::{inputs::load_network, output::create_output};

const DEFAULT_VALIDATOR_COUNT: ValIndex = 6;
/// In a larger network, only the first few validators pay for an HTTP port and its monitoring.
const MAX_VALIDATORS_WITH_RPC: ValIndex = 99;
const LARGE_NETWORK_RPC_COUNT: ValIndex = 3;
/// Estimates of the time from creating a network until its last validator has started.
const STARTUP_TIME: Duration = Duration::from_millis(400);
const STARTUP_TIME_PER_VALIDATOR: Duration = Duration::from_millis(15);

/// A devnet's directory, locked against a second devnet.
pub struct Layout {
    directory: PathBuf,
    _lock: File,
}

/// Returns the authority of every devnet.
pub fn get_planner() -> Planner {
    Planner {
        seed: development::get_authority_seed(),
        horizon_epochs: Planner::DEFAULT_HORIZON_EPOCHS,
    }
}

impl Layout {
    pub fn lock(directory: &Path) -> Result<Self> {
        let lock = fs::create_dir_all(directory)
            .and_then(|()| File::open(directory))
            .with_context(|| format!("cannot open the directory {}", directory.display()))?;
        lock.try_lock()
            .with_context(|| format!("another devnet is running in {}", directory.display()))?;
        Ok(Self { directory: directory.into(), _lock: lock })
    }

    pub fn get_network_path(&self) -> PathBuf {
        self.directory.join("network.json")
    }

    pub fn get_builder_key_path(&self) -> PathBuf {
        self.directory.join("builder.key")
    }

    pub(super) fn get_desired_state_path(&self) -> PathBuf {
        self.directory.join("desired-state.toml")
    }

    pub(super) fn get_records_path(&self) -> PathBuf {
        self.directory.join("authority.records")
    }

    pub(super) fn get_config_path(&self, index: ValIndex) -> PathBuf {
        self.get_validator_directory(index).join("config.toml")
    }

    pub(super) fn get_pid_path(&self, index: ValIndex) -> PathBuf {
        self.get_validator_directory(index).join("pid")
    }

    pub(super) fn get_log_path(&self, index: ValIndex) -> PathBuf {
        self.get_validator_directory(index).join("node.log")
    }

    fn get_validator_directory(&self, index: ValIndex) -> PathBuf {
        self.directory.join(format!("validator-{index}"))
    }

    pub(super) fn read_last_log_line(&self, index: ValIndex) -> String {
        let path = self.get_log_path(index);
        let log = fs::read_to_string(&path).unwrap_or_default();
        format!("{} (see {})", log.lines().last().unwrap_or("no output"), path.display())
    }

    /// Loads the existing network, and checks that it is what `options` ask for.
    pub(super) fn load_network(&self, options: &DevnetOptions) -> Result<(Network, Ports)> {
        let (network, directory) =
            (load_network(&self.get_network_path())?, self.directory.display());
        let existing = network.parameters();
        ensure!(
            existing.is_development,
            "the network in {directory} was not made by `coreguard devnet`"
        );
        let validator_count = options.validators.unwrap_or(existing.validator_count);
        let base_port =
            SocketAddr::from(network.first_record().roster.validators[0].address).port();
        ensure!(
            options.parameters.apply(Parameters { validator_count, ..existing.clone() })
                == *existing
                && options.base_port.is_none_or(|port| port == base_port),
            "{directory} holds a network with other options: --validators {} --base-port {base_port} \
             --slot-ms {} --rotation-slots {} --epoch-slots {} --retention-slots {} \
             --tickets-per-validator {}; omit yours to resume it, or use another --dir",
            existing.validator_count,
            existing.slot_ms,
            existing.rotation_slots,
            existing.epoch_slots,
            existing.retention_slots,
            existing.tickets_per_validator,
        );
        let (roster, options) = (&network.first_record().roster, &options.parameters);
        for (name, option, value) in [
            ("block_ms", options.block_ms, roster.get_block_ms()),
            ("packages_per_slot", options.packages_per_slot, roster.get_packages_per_slot()),
        ] {
            ensure!(
                option.is_none_or(|option| option == value),
                "{directory} holds a network that was created with --{} {value}; omit yours, and set \
                 {name} in its desired-state.toml",
                name.replace('_', "-")
            );
        }
        let ports = Ports::reserve_fixed(base_port, existing.validator_count)?;
        Ok((network, ports))
    }

    /// Writes a new network. It overwrites no file, and `network.json` comes last.
    pub(super) fn create_network(&self, options: &DevnetOptions) -> Result<(Network, Ports)> {
        let validator_count = options.validators.unwrap_or(DEFAULT_VALIDATOR_COUNT);
        let mut parameters =
            options.parameters.build_parameters(validator_count, Duration::ZERO)?;
        parameters.is_development = true;
        let own_paths = [
            self.get_validator_directory(0),
            self.get_builder_key_path(),
            self.get_desired_state_path(),
        ];
        if let Some(path) = own_paths.iter().find(|path| path.exists()) {
            bail!("{} exists, but network.json does not; use an empty directory", path.display());
        }
        let ports = match options.base_port {
            Some(base_port) => Ports::reserve_fixed(base_port, validator_count)?.check_unbound()?,
            None => Ports::reserve_free(validator_count)?,
        };
        let validators = (0..)
            .zip(ports.list_addresses())
            .map(|(index, address)| self.create_validator(index, address, validator_count));
        let validators = validators.collect::<Result<_>>()?;
        let builder_seed = Seed::generate();
        create_output(&self.get_builder_key_path(), &builder_seed.to_key_file(), SECRET_MODE)?;
        let builder = builder_seed.derive_signing_key().public();
        let rollups =
            vec![Rollup { builder, cores: (0..parameters.core_count()).collect(), quota: None }];
        let default_block_ms = development::select_block_ms(&parameters, validator_count.into());
        let block_ms = options.parameters.block_ms.unwrap_or(default_block_ms);
        let state = DesiredState {
            programs: ProgramId::get_builtins(),
            block_ms: Some(block_ms),
            packages_per_slot: options
                .parameters
                .packages_per_slot
                .or(Some(DEFAULT_PACKAGES_PER_SLOT)),
            bytes_per_slot: None,
            next_authority: None,
            next_authority_proof: None,
            revoked: Vec::new(),
            rollups,
            validators,
        };
        create_output(&self.get_desired_state_path(), &state.to_toml(), PUBLIC_MODE)?;

        // A validator signs no anchor from the slot in which it started, so slot 1 is placed just
        // after the expected start.
        let startup_time =
            STARTUP_TIME + STARTUP_TIME_PER_VALIDATOR * validator_count.into() + MAX_CLOCK_SKEW;
        let genesis_time =
            SystemClock.now() - parameters.slot_duration().saturating_sub(startup_time);
        parameters.genesis_time_ms = genesis_time.as_millis() as u64;
        let roster = state.to_roster(&parameters)?;
        let network = get_planner().create_network(parameters, roster)?;
        create_output(&self.get_network_path(), &network.to_json(), PUBLIC_MODE)?;
        Ok((network, ports))
    }

    fn create_validator(
        &self,
        index: ValIndex,
        address: SocketAddr,
        validator_count: ValIndex,
    ) -> Result<Validator> {
        let directory = self.get_validator_directory(index);
        fs::create_dir_all(&directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let seed = development::get_seed(index.into());
        create_output(&directory.join("validator.key"), &seed.to_key_file(), SECRET_MODE)?;
        let mut config = String::from(
            "network_file = \"../network.json\"\nkey_file = \"validator.key\"\ndata_directory = \"data\"\n",
        );
        if usize::from(validator_count) > available_parallelism()?.get() {
            config += "worker_threads = 1\n";
        }
        config += &format!("\n[settings]\nlink_mbit = {LOOPBACK_MBIT}\n");
        if validator_count > MAX_VALIDATORS_WITH_RPC && index >= LARGE_NETWORK_RPC_COUNT {
            config += "\n[rpc]\nis_enabled = false\n";
        }
        create_output(&self.get_config_path(index), &config, PUBLIC_MODE)?;
        Ok(Validator::new(&seed, address))
    }
}
