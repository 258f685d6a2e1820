//! `coreguard network`.

use std::{
    net::SocketAddr,
    num::NonZeroU32,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use coreguard_client::{
    Client, ClientConfig,
    authority::{Authority, Change, DesiredState, Planner, Rollup},
    files::PUBLIC_MODE,
};
use coreguard_protocol::{
    AuthorizerHash, CoreBudget, CoreIndex, Network, ValIndex, development, hex::to_hex,
};
use coreguard_refine::BuilderAuthorizer;
use coreguard_runtime::{Clock, SystemClock};
use serde_json::json;

use crate::{
    authority_monitor::serve_status,
    inputs::{NetworkArg, NetworkFileArg, ParameterArgs, STANDARD_STREAM, load_seed, read_text},
    output::{Report, create_output, format_time, print_text},
    process::{bind_listener, ignore_hangup, run_interruptible, run_until_shutdown},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the network.json of a new network, which starts now
    Create(CreateArgs),
    /// Keep the schedule signed ahead, following a desired-state file
    Authority(AuthorityArgs),
    /// Resume a ledger whose validators have lost a third or more of their keys
    Recover(AuthorityInputs),
    /// Print a network's ID and parameters, offline
    Show(NetworkFileArg),
    /// Print the current validators that answer, as values for --bootstrap-peer
    Peers(NetworkArg),
}

#[derive(clap::Args)]
struct PlanArgs {
    /// The authority's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The TOML file that lists validators, rollups and programs
    #[arg(long, value_name = "FILE")]
    desired_state: PathBuf,
    /// Epochs to keep signed ahead: the authority's tolerated downtime, and the delay of each change
    #[arg(long, value_name = "EPOCHS", default_value_t = Planner::DEFAULT_HORIZON_EPOCHS)]
    horizon_epochs: NonZeroU32,
}

#[derive(clap::Args)]
pub struct CreateArgs {
    #[command(flatten)]
    plan: PlanArgs,
    /// The file to create. An existing file is never overwritten
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    parameters: ParameterArgs,
}

#[derive(clap::Args)]
pub struct AuthorityInputs {
    #[command(flatten)]
    network: NetworkArg,
    #[command(flatten)]
    plan: PlanArgs,
    /// Where signed records are kept [default: the key file's path with .records appended]
    #[arg(long, value_name = "FILE")]
    records: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct AuthorityArgs {
    #[command(flatten)]
    inputs: AuthorityInputs,
    /// Exit once the records that are due have reached a quorum of validators
    #[arg(long)]
    once: bool,
    /// Print what the desired state would change and when, and sign nothing
    #[arg(long, conflicts_with = "ignore_incomplete_successors")]
    dry_run: bool,
    /// Replace validators even while others are down or lack their shards
    #[arg(long)]
    ignore_incomplete_successors: bool,
    /// Serve /metrics, /health and /ready at this TCP address
    #[arg(long, value_name = "IP:PORT", conflicts_with_all = ["once", "dry_run"])]
    listen: Option<SocketAddr>,
}

pub fn run(command: Command) -> Result<Report> {
    match command {
        Command::Create(args) => create_network(args),
        Command::Authority(args) if args.dry_run => run_interruptible(preview_changes(args.inputs)),
        Command::Authority(args) if args.once => run_interruptible(run_authority(args)),
        Command::Authority(args) => {
            Ok(run_until_shutdown(run_authority(args))?.unwrap_or_default())
        }
        Command::Recover(args) => run_interruptible(recover_ledger(args)),
        Command::Show(network) => Ok(describe_network(&network.load()?)),
        Command::Peers(network) => run_interruptible(network.run_with_client(list_peers)),
    }
}

impl PlanArgs {
    fn load_planner(&self) -> Result<Planner> {
        Ok(Planner { seed: load_seed(&self.key)?, horizon_epochs: self.horizon_epochs })
    }
}

impl AuthorityInputs {
    fn get_records_path(&self) -> PathBuf {
        self.records.clone().unwrap_or_else(|| self.plan.key.with_added_extension("records"))
    }

    /// The authority opens the path itself, and reads a pipe only once.
    fn get_state_path(&self) -> &Path {
        let path = &self.plan.desired_state;
        if path == STANDARD_STREAM { Path::new("/dev/stdin") } else { path }
    }
}

fn create_network(args: CreateArgs) -> Result<Report> {
    let (planner, path) = (args.plan.load_planner()?, &args.plan.desired_state);
    ensure!(
        !development::is_well_known(&planner.seed),
        "{} is a well-known development key; create the authority's key with `coreguard keygen`",
        args.plan.key.display()
    );
    let describe_error = || format!("{} is invalid", path.display());
    let mut state = DesiredState::from_toml(&read_text(path)?).with_context(describe_error)?;
    for (name, option, file_value) in [
        ("block_ms", args.parameters.block_ms, &mut state.block_ms),
        ("packages_per_slot", args.parameters.packages_per_slot, &mut state.packages_per_slot),
    ] {
        let Some(option) = option else { continue };
        let file_value = *file_value.get_or_insert(option);
        ensure!(
            file_value == option,
            "--{} is {option}, but {} has {name} = {file_value}",
            name.replace('_', "-"),
            path.display()
        );
    }
    let validator_count = ValIndex::try_from(state.validators.len()).unwrap_or(ValIndex::MAX);
    let parameters = args.parameters.build_parameters(validator_count, SystemClock.now())?;
    let roster = state.to_roster(&parameters).with_context(describe_error)?;
    let network = planner.create_network(parameters, roster)?;
    create_output(&args.output, &network.to_json(), PUBLIC_MODE)?;
    Ok(describe_network(&network))
}

async fn run_authority(args: AuthorityArgs) -> Result<Report> {
    let (inputs, state_path) = (&args.inputs, args.inputs.get_state_path());
    let client = Client::new(inputs.network.build_client_config()?)?;
    let mut authority =
        Authority::open(client.clone(), inputs.plan.load_planner()?, inputs.get_records_path())?;
    if args.ignore_incomplete_successors {
        authority.ignore_incomplete_successors();
    }
    if args.once {
        authority.run_once(state_path).await?;
    } else {
        ignore_hangup()?;
        if let Some(address) = args.listen {
            let listener = bind_listener(address, "--listen").await?;
            print_text(format_args!("ready: http://{}\n", listener.local_addr()?))?;
            tokio::spawn(serve_status(
                listener,
                client.parameters().clone(),
                authority.watch_status(),
            ));
        }
        authority.run(state_path).await?;
        tracing::info!("the authority is handed over; run this command with the new key");
    }
    client.close().await;
    let schedule = client.schedule();
    Ok(Report::default()
        .with("schedule_end_epoch", schedule.end_epoch())
        .with_hex("authority", &schedule.get_authority()))
}

async fn recover_ledger(args: AuthorityInputs) -> Result<Report> {
    let planner = args.plan.load_planner()?;
    // Validators show their locks and their states only to the authority's key.
    let connection_key = Some(planner.seed.derive_signing_key());
    let client =
        Client::new(ClientConfig { connection_key, ..args.network.build_client_config()? })?;
    let mut authority = Authority::open(client.clone(), planner, args.get_records_path())?;
    let outcome = authority.recover_ledger(args.get_state_path()).await?;
    client.close().await;
    Ok(Report::default()
        .with("authority_block_height", outcome.height)
        .with("tolerated_fault_count", outcome.tolerated_fault_count)
        .with("schedule_end_epoch", client.schedule().end_epoch()))
}

async fn preview_changes(args: AuthorityInputs) -> Result<Report> {
    let (planner, state_path) = (args.plan.load_planner()?, &args.plan.desired_state);
    // A pipe can be read only once.
    let (state_text, records_path) = (read_text(state_path)?, args.get_records_path());
    let preview = async |client: &Client| {
        let changes =
            planner.preview_text_changes(client, &records_path, state_path, &state_text).await?;
        let parameters = client.parameters();
        let rollups = DesiredState::parse_rollups(&state_text)?;
        let (mut text, mut rows) = (String::new(), Vec::new());
        for (first_epoch, change) in changes {
            let time =
                format_time(parameters.get_slot_start(parameters.get_epoch_start(first_epoch)));
            let change = describe_change(change, &rollups);
            text += &format!("from epoch {first_epoch} ({time}): {change}\n");
            rows.push(json!({ "first_epoch": first_epoch, "time": time, "change": change }));
        }
        if rows.is_empty() {
            text += "no changes: the last record matches the desired state\n";
        }
        Ok(Report::default().with("changes", rows).with_text(text))
    };
    args.network.run_with_client(preview).await
}

fn describe_change(change: Change, rollups: &[Rollup]) -> String {
    // Records hold only hashes, so a builder that `rollups` no longer lists cannot be named.
    let describe_builder = |core: CoreIndex, authorizer: AuthorizerHash| {
        let mut builders = rollups.iter().map(|rollup| rollup.builder);
        match builders.find(|&builder| BuilderAuthorizer { core, builder }.hash() == authorizer) {
            Some(builder) => format!("builder {} on core {core}", to_hex(&builder)),
            None => format!("the builder of authorizer {} on core {core}", to_hex(&authorizer)),
        }
    };
    match change {
        Change::ReplaceValidator { index, old_key, new, has_answered } => format!(
            "replace validator {index}, {}, by {} at {}{}",
            to_hex(&old_key),
            to_hex(&new.ed25519),
            new.address,
            if has_answered { "" } else { ", which does not answer" }
        ),
        Change::SetAddress { index, old, new } => {
            format!("move validator {index} from {old} to {new}")
        }
        Change::SetBandersnatchKey { index } => {
            format!("change the Bandersnatch key of validator {index}")
        }
        Change::AddAuthorizer { core, authorizer } => {
            format!("authorize {}", describe_builder(core, authorizer))
        }
        Change::RemoveAuthorizer { core, authorizer } => {
            format!("revoke {}", describe_builder(core, authorizer))
        }
        Change::SetQuota { core, authorizer, quota } => {
            let [packages, bytes] = [quota.packages_per_slot, quota.bytes_per_slot]
                .map(|limit| limit.map_or("any".into(), |limit| limit.to_string()));
            let builder = describe_builder(core, authorizer);
            format!("limit {builder} to {packages} packages and {bytes} bytes per slot")
        }
        Change::SetBlockInterval { block_ms } => format!("make a block every {block_ms} ms"),
        Change::SetCoreBudget { packages_per_slot, bytes_per_slot } => {
            let bytes = bytes_per_slot.map_or(String::new(), |len| format!(" and {len} bytes"));
            format!("admit {packages_per_slot} packages{bytes} per core and slot")
        }
        Change::AddProgram(program) => format!("add program {program}"),
        Change::RemoveProgram(program) => format!("remove program {program}"),
        Change::SetAuthority(key) => {
            format!("records are signed by {}; this change is signed at once", to_hex(&key))
        }
    }
}

async fn list_peers(client: &Client) -> Result<Report> {
    let status = client.fetch_network_status().await?;
    let peers: Vec<_> = (status.epoch.roster().validators.iter().zip(&status.validators))
        .filter(|(_, answer)| answer.is_ok())
        .map(|(validator, _)| client.get_reached_peer(validator).to_string())
        .collect();
    ensure!(!peers.is_empty(), client.explain_silence());
    Ok(Report::default().with_text(peers.join("\n") + "\n").with("peers", peers))
}

fn describe_network(network: &Network) -> Report {
    let parameters = network.parameters();
    let budget = CoreBudget::new(parameters, &network.first_record().roster);
    Report::default()
        .with_hex("network_id", &network.id())
        .with_hex("first_authority", &network.authority())
        .with("genesis_time", format_time(parameters.get_slot_start(0)))
        .with("validator_count", parameters.validator_count)
        .with("core_count", parameters.core_count())
        .with("quorum", parameters.quorum())
        .with("recovery_threshold", parameters.recovery_threshold())
        .with("slot_ms", parameters.slot_ms)
        .with("first_block_ms", network.first_record().roster.get_block_ms())
        .with("first_packages_per_slot", budget.packages_per_slot)
        .with("first_bytes_per_slot", budget.bytes_per_slot)
        .with("rotation_slots", parameters.rotation_slots)
        .with("epoch_slots", parameters.epoch_slots)
        .with("retention_slots", parameters.retention_slots)
        .with("tickets_per_validator", parameters.tickets_per_validator)
}
