//! `coreguard evm`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use coreguard_client::Client;
use coreguard_evm::{Account, Address, Chain, Error, Verifier};
use coreguard_ledger::FinalityProof;
use coreguard_runtime::{Clock, SystemClock};
use tokio::time::sleep;

use crate::{
    inputs::{MAX_RECEIPT_LEN, NetworkArg, read_bytes, read_text},
    output::{Report, format_error, format_time, print_progress, print_text},
    process::{ignore_hangup, run_interruptible, run_until_shutdown},
};

/// A proof with the longest paths has less than 3 KB.
const MAX_PROOF_LEN: usize = 4_096;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Deploy a verifier that trusts the ledger's present voters
    Deploy(DeployArgs),
    /// Send each change of the voters to a verifier, and keep its trust from expiring
    Feed(FeedArgs),
    /// Let a verifier check a proof from `coreguard proof --evm`, without a transaction
    Verify(VerifyArgs),
}

#[derive(clap::Args)]
struct ChainArg {
    /// The JSON-RPC endpoint of an EVM node
    #[arg(long, value_name = "URL")]
    rpc_url: String,
}

#[derive(clap::Args)]
struct AccountArg {
    /// A file with the hexadecimal secret key of the account that pays the gas. It gains no rights
    #[arg(long, value_name = "FILE")]
    account_key: PathBuf,
}

#[derive(clap::Args)]
struct VerifierArgs {
    #[command(flatten)]
    chain: ChainArg,
    /// The verifier's address
    #[arg(long, value_name = "ADDRESS")]
    contract: Address,
}

#[derive(clap::Args)]
pub struct DeployArgs {
    #[command(flatten)]
    network: NetworkArg,
    #[command(flatten)]
    chain: ChainArg,
    #[command(flatten)]
    account: AccountArg,
    /// How long the verifier works without being fed. Retired keys must stay secret for this long
    #[arg(long, value_name = "HOURS", default_value_t = 7 * 24)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=365 * 24))]
    trusting_period_hours: u64,
}

#[derive(clap::Args)]
pub struct FeedArgs {
    #[command(flatten)]
    network: NetworkArg,
    #[command(flatten)]
    verifier: VerifierArgs,
    #[command(flatten)]
    account: AccountArg,
    /// The time between two comparisons of the verifier with the ledger
    #[arg(long, value_name = "SECONDS", default_value_t = 12)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=3_600))]
    interval_secs: u64,
    /// Send what is due, print the verifier's state and exit
    #[arg(long, conflicts_with = "interval_secs")]
    once: bool,
}

#[derive(clap::Args)]
pub struct VerifyArgs {
    #[command(flatten)]
    verifier: VerifierArgs,
    /// The proof
    #[arg(value_name = "FILE")]
    proof: PathBuf,
}

impl AccountArg {
    fn load(&self) -> Result<Account> {
        (read_text(&self.account_key)?.parse())
            .with_context(|| format!("cannot use {}", self.account_key.display()))
    }
}

impl VerifierArgs {
    fn create_verifier(&self) -> Result<Verifier> {
        Ok(Verifier { chain: Chain::new(&self.chain.rpc_url)?, address: self.contract })
    }
}

pub fn run(command: Command) -> Result<Report> {
    match command {
        Command::Deploy(args) => run_interruptible(deploy_verifier(args)),
        Command::Feed(args) if args.once => run_interruptible(feed_verifier(args)),
        Command::Feed(args) => Ok(run_until_shutdown(feed_verifier(args))?.unwrap_or_default()),
        Command::Verify(args) => run_interruptible(verify_proof(args)),
    }
}

async fn deploy_verifier(args: DeployArgs) -> Result<Report> {
    let (chain, account) = (Chain::new(&args.chain.rpc_url)?, args.account.load()?);
    let trusting_period = Duration::from_secs(args.trusting_period_hours * 3_600);
    args.network
        .run_with_client(async |client| {
            client.fetch_confirmed_ledger_head().await?;
            let (head, voters) = client.wait_for_evm_voters().await?;
            let (verifier, creation_gas) = Verifier::create_contract(
                chain,
                &account,
                client.network(),
                &head.header,
                &voters,
                trusting_period,
            )
            .await?;
            print_progress(format_args!(
                "created {}; if storing its keys fails, `coreguard evm feed` continues",
                verifier.address
            ));
            let gas = creation_gas + verifier.initialize_voters(&account, &voters).await?;
            describe_verifier(&verifier, gas).await
        })
        .await
}

async fn feed_verifier(args: FeedArgs) -> Result<Report> {
    let (verifier, account) = (args.verifier.create_verifier()?, args.account.load()?);
    args.network
        .run_with_client(async |client| {
            let network_id = verifier.fetch_status().await?.network_id;
            ensure!(network_id == client.network().id(), Error::WrongNetwork(verifier.address));
            if args.once {
                // An unconfirmed head is sent too, since it may still extend the verifier's trust.
                let confirmation = client.fetch_confirmed_ledger_head().await;
                let gas = update_verifier(client, &verifier, &account).await?;
                confirmation.context("the ledger may have a later head")?;
                return describe_verifier(&verifier, gas).await;
            }
            ignore_hangup()?;
            print_text(format_args!("ready: {}\n", account.compute_address()))?;
            loop {
                if let Err(error) = update_verifier(client, &verifier, &account).await {
                    tracing::warn!("cannot feed the verifier: {}", format_error(&error));
                }
                sleep(Duration::from_secs(args.interval_secs)).await;
            }
        })
        .await
}

/// Sends the transactions that are due, and returns their gas.
async fn update_verifier(client: &Client, verifier: &Verifier, account: &Account) -> Result<u64> {
    let status = verifier.fetch_status().await?;
    let l1_time = verifier.chain.fetch_present_time(SystemClock.now()).await?;
    if status.is_initialized && !status.needs_header(&client.fetch_ledger_head().await?, l1_time) {
        let trusted_until = format_time(status.trusted_until);
        ensure!(
            l1_time < status.trusted_until,
            "its trust has expired at {trusted_until}, and the ledger has no later head"
        );
        return Ok(0);
    }
    let (head, voters) = client.wait_for_evm_voters().await?;
    let has_same_voters = head.header.next_voters_hash == status.voters_hash;
    let gas = match (status.is_initialized, has_same_voters) {
        (true, true) => verifier.submit_head(account, &head).await?,
        (true, false) => verifier.submit_voters(account, &head, &voters).await?,
        (false, _) => {
            ensure!(
                has_same_voters,
                "the voters have changed during the verifier's deployment; deploy another"
            );
            verifier.initialize_voters(account, &voters).await?
        }
    };
    tracing::info!(height = head.header.height, has_same_voters, gas, "fed the verifier");
    Ok(gas)
}

async fn describe_verifier(verifier: &Verifier, gas_used: u64) -> Result<Report> {
    let status = verifier.fetch_status().await?;
    Ok(Report::default()
        .with("contract", verifier.address.to_string())
        .with("head_height", status.position.height)
        .with_hex("voters_hash", &status.voters_hash)
        .with("trusted_until", format_time(status.trusted_until))
        .with("gas_used", gas_used))
}

async fn verify_proof(args: VerifyArgs) -> Result<Report> {
    let (verifier, path) = (args.verifier.create_verifier()?, args.proof.display());
    let proof = read_bytes(&args.proof, MAX_RECEIPT_LEN)?;
    ensure!(
        proof.len() <= MAX_PROOF_LEN && FinalityProof::from_bytes(&proof).is_err(),
        "{path} is not a proof from `coreguard proof --evm`"
    );
    let report =
        verifier.verify_proof(&proof).await.with_context(|| format!("cannot verify {path}"))?;
    let input = Verifier::encode_verification(&proof);
    let gas = verifier.chain.estimate_gas(Some(verifier.address), &input).await?;
    Ok(Report::default()
        .with_hex("package_hash", &report.entry.package_hash)
        .with_hex("report_hash", &report.entry.report_hash)
        .with_hex("segments_root", &report.entry.segments_root)
        .with("core", report.entry.core)
        .with("anchor_slot", report.entry.anchor_slot)
        .with("height", report.height)
        .with("index", report.index)
        .with("proof_len", proof.len())
        .with("gas", gas))
}
