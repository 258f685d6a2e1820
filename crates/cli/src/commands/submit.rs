//! `coreguard submit`.

use std::{
    ops::RangeInclusive,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use coreguard_client::{
    AttemptError, EventKind, PackageBuilder, SubmitError, SubmitEvent, SubmitOptions,
};
use coreguard_protocol::{
    CoreIndex, Hash, Reason, RootIdentifier,
    hex::{parse_hex, to_hex},
};
use tokio::sync::Notify;

use crate::{
    inputs::{NetworkArg, load_seed, parse_index_range, read_bytes},
    output::{Report, check_output, print_progress, write_output},
};

pub const INTERRUPTION_MESSAGE: &str = "interrupted; a package that was sent may still be certified, \
    which `coreguard receipt --package HASH` finds out";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkArg,
    /// The builder's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The core to submit to
    #[arg(long)]
    core: CoreIndex,
    /// The file to publish, of at most 12,607,488 bytes
    #[arg(long, value_name = "FILE")]
    file: PathBuf,
    /// Import a segment, or an inclusive range FIRST-LAST, of a segments root
    #[arg(long = "import", value_name = "ROOT:INDEX", value_parser = parse_import)]
    imports: Vec<Import>,
    /// As --import, by the exporting package's hash; these follow the imports by root
    #[arg(long = "import-package", value_name = "HASH:INDEX", value_parser = parse_import)]
    package_imports: Vec<Import>,
    /// Where to write the receipt
    #[arg(long, value_name = "FILE")]
    receipt: PathBuf,
    /// A core to use if the guarantors of --core are down or refuse; both packages may be certified
    #[arg(long = "fallback-core", value_name = "CORE", value_delimiter = ',')]
    fallback_cores: Vec<CoreIndex>,
    /// When to give up
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..))]
    #[arg(default_value_t = SubmitOptions::default().timeout.as_secs())]
    timeout_secs: u64,
    /// This host's link rate, at which sending starts [default: 500, or 10000 on loopback]
    #[arg(long, value_name = "MBIT", value_parser = clap::value_parser!(u32).range(1..))]
    link_mbit: Option<u32>,
}

#[derive(Clone)]
struct Import {
    hash: Hash,
    indices: RangeInclusive<u16>,
}

pub async fn run(args: Args) -> Result<Report> {
    let start_time = Instant::now();
    check_output(&args.receipt, &[&args.network.network_file.path, &args.key, &args.file])?;
    let key = load_seed(&args.key)?.derive_signing_key();
    let builder = PackageBuilder::publish(read_bytes(&args.file, PackageBuilder::max_file_len())?);
    let builder = add_imports(builder, &args.imports, |hash| RootIdentifier::Direct(hash.into()));
    let builder =
        add_imports(builder, &args.package_imports, |hash| RootIdentifier::Indirect(hash.into()));
    let work = builder.build()?;
    let timeout = Duration::from_secs(args.timeout_secs);
    let transport_failure = Arc::new(Notify::new());
    let notifier = transport_failure.clone();
    let on_event = move |event: SubmitEvent<'_>| {
        if matches!(event.kind, EventKind::Failed(AttemptError::Transport(_))) {
            notifier.notify_one();
        }
        print_event(event);
    };
    let options = SubmitOptions { timeout, on_event: Some(Arc::new(on_event)) };
    (args.network)
        .run_with_link_rate(args.link_mbit, async |client| {
            let submission = client.submit_work(&work, &key, args.core, &args.fallback_cores, options);
            let receipt = tokio::select! {
                biased;
                result = submission => result.map_err(add_advice)?,
                Err(error) = async {
                    // Failover outlasts a dead group, but a dead network is reported at once.
                    transport_failure.notified().await;
                    client.check_reachable().await
                } => return Err(error.into()),
            };
            let elapsed_ms = start_time.elapsed().as_millis() as u64;
            write_output(&args.receipt, &receipt.to_receipt().to_bytes()).with_context(|| {
                let hash = to_hex(&receipt.guarantee().package_hash());
                format!("the package is certified; get its receipt with `coreguard receipt --package {hash}`")
            })?;
            Ok(Report::from_receipt(client.parameters(), &receipt).with("elapsed_ms", elapsed_ms))
        })
        .await
}

fn add_advice(error: SubmitError) -> anyhow::Error {
    let advice = match &error {
        SubmitError::Rejected(refusal) if refusal.reason == Reason::Unauthorized => {
            "check --key and --core against [[rollups]] in the authority's desired-state file; \
             a new entry takes effect only after the epochs that were already signed"
        }
        SubmitError::Timeout { .. } => {
            "check the network with `coreguard status`; the package may still be certified, which \
             `coreguard receipt --package HASH` finds out"
        }
        _ => return error.into(),
    };
    anyhow!("{error}\n{advice}")
}

fn add_imports(
    builder: PackageBuilder,
    imports: &[Import],
    to_root: fn(Hash) -> RootIdentifier,
) -> PackageBuilder {
    imports.iter().fold(builder, |builder, Import { hash, indices }| {
        indices.clone().fold(builder, |builder, index| builder.import(to_root(*hash), index))
    })
}

fn parse_import(text: &str) -> Result<Import, String> {
    let (hash, indices) =
        text.split_once(':').ok_or("expected a hash, a colon and a segment index")?;
    let hash = parse_hex(hash).map_err(|error| error.to_string())?;
    Ok(Import { hash, indices: parse_index_range(indices)? })
}

fn print_event(SubmitEvent { package, validator, kind }: SubmitEvent<'_>) {
    match kind {
        EventKind::Progress(_) => {}
        EventKind::Started => print_progress(format_args!(
            "validator {validator}: sending package {} for core {}",
            to_hex(&package.hash()),
            package.core
        )),
        kind => print_progress(format_args!("validator {validator}: {kind}")),
    }
}
