//! The `coreguard` command. `docs/cli.md` is its manual.
//!
//! Results go to standard output, and progress and logs to standard error. The exit status is 0 on
//! success, 1 on failure and 2 on a usage error.

mod arguments;
mod authority_monitor;
mod commands;
mod cursor_file;
mod delivery;
mod description;
mod devnet;
mod inputs;
mod logger;
mod output;
mod process;

use std::{process::ExitCode, thread};

use anyhow::Result;
use clap::{Parser, Subcommand};
use coreguard_coding::{Allocator, Code, configure_allocator, configure_short_lived_allocator};

use crate::{
    commands::{
        archive, audit, commit, demo, evm, fetch, follow, keys, list, network, node, proof,
        receipt, run, status, submit, tickets, verify,
    },
    output::Report,
    process::{disable_core_dumps, run_interruptible, start_watchdog},
};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// A JAM-style network of guarantors and assurers for rollup work packages.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Print the result as one JSON object, and logs as JSON lines
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Start a small network, submit two packages, kill a third of it and rebuild both
    Demo(demo::Args),
    /// Run a network of validator processes on loopback until interrupted
    Devnet(commands::devnet::Args),
    /// Run one validator
    Node(node::Args),
    /// Run a PVM program locally, and show its output, exports, gas, time and log
    Run(run::Args),
    /// Publish a file and wait for its receipt
    Submit(submit::Args),
    /// Rebuild and verify a package's bundle, segments or file
    #[command(subcommand)]
    Fetch(fetch::Command),
    /// Write the proof that the ledger has certified a package, waiting for it if necessary
    Proof(proof::Args),
    /// Check a receipt or a finality proof, offline unless validators have been replaced
    Verify(verify::Args),
    /// Deploy, feed or call the contract that verifies finality proofs on an EVM chain
    #[command(subcommand)]
    Evm(evm::Command),
    /// List the guaranteed packages of a core
    List(list::Args),
    /// Print each certified package of some cores once, past and then live
    Follow(follow::Args),
    /// Copy the certified packages of some cores to a directory or S3, to keep them after retention
    Archive(archive::Args),
    /// Serve the OP Stack's alt-DA protocol and Nitro's DA provider over HTTP
    Gateway(commands::gateway::Args),
    /// Collect a fresh receipt from the assurers
    Receipt(receipt::Args),
    /// Rebuild a bundle from shards, rerun refine and compare the report
    Audit(audit::Args),
    /// Compute the erasure root and segments root of local files
    Commit(commit::Args),
    /// Generate a secret key for a validator, builder or authority
    Keygen(keys::GenerateArgs),
    /// Print the public keys of a key file
    ShowKey(keys::ShowArgs),
    /// Create a network, or keep its schedule signed
    #[command(subcommand)]
    Network(network::Command),
    /// Show the health of the whole network
    Status(status::Args),
    /// Show a validator's lottery tickets
    Tickets(tickets::Args),
}

fn main() -> ExitCode {
    let Cli { command, json } = arguments::parse_arguments();
    match command {
        Command::Run(_) | Command::Submit(_) | Command::Fetch(_) => {
            configure_short_lived_allocator();
            // The main thread meanwhile reads its files and connects.
            let _ = thread::Builder::new().spawn(Code::initialize_tables);
        }
        _ => configure_allocator(),
    }
    let logger = logger::Logger::install(json);
    match run_command(command, json).and_then(|report| report.print(json)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            logger.print_line(format_args!("error: {}", output::format_error(&error)));
            ExitCode::FAILURE
        }
    }
}

fn run_command(command: Command, is_json: bool) -> Result<Report> {
    disable_core_dumps()?;
    match command {
        Command::Demo(args) => run_interruptible(demo::run(args)),
        Command::Devnet(args) => commands::devnet::run(args),
        // A validator's signal handlers outlive it, and the error line may block.
        Command::Node(args) => node::run(args).inspect_err(|_| drop(start_watchdog())),
        Command::Run(args) => run::run(args, is_json),
        Command::Submit(args) => submit::run(args, is_json),
        Command::Fetch(command) => run_interruptible(fetch::run(command)),
        Command::Proof(args) => run_interruptible(proof::run(args)),
        Command::Verify(args) => run_interruptible(verify::run(args)),
        Command::Evm(command) => evm::run(command),
        Command::List(args) => run_interruptible(list::run(args, is_json)),
        Command::Follow(args) => follow::run(args, is_json),
        Command::Archive(args) => archive::run(args),
        Command::Gateway(args) => commands::gateway::run(args),
        Command::Receipt(args) => run_interruptible(receipt::run(args)),
        Command::Audit(args) => run_interruptible(audit::run(args, is_json)),
        Command::Commit(args) => commit::run(args),
        Command::Keygen(args) => keys::generate(args),
        Command::ShowKey(args) => keys::show(args),
        Command::Network(command) => network::run(command),
        Command::Status(args) => run_interruptible(status::run(args)),
        Command::Tickets(args) => run_interruptible(tickets::run(args)),
    }
}
