//! `coreguard archive`.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use anyhow::{Result, ensure};
use coreguard_archive::create_store;
use coreguard_client::{ArchiveSelection, ArchiveWriter, Client, Error};
use coreguard_protocol::{CoreIndex, Public, Slot, hex::parse_hex};
use coreguard_runtime::Backoff;
use futures::future::try_join_all;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::{
    inputs::NetworkArg,
    output::{Report, print_text},
    process::{ignore_hangup, raise_open_file_limit, run_interruptible, run_until_shutdown},
};

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(30));
/// Pending packages are also tried again while the ledger is halted.
const MAX_HEAD_WAIT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkArg,
    /// The cores to copy
    #[arg(long = "core", value_name = "CORE", value_delimiter = ',', required = true)]
    cores: Vec<CoreIndex>,
    /// A directory, or s3://BUCKET/PREFIX with the AWS_ variables of the environment
    #[arg(long, value_name = "URL")]
    store: String,
    /// Copy only the packages of this Ed25519 public key
    #[arg(long, value_name = "KEY", value_parser = parse_hex::<Public>)]
    builder: Option<Public>,
    /// The oldest anchor slot to copy. Packages from it on that have expired are reported as a gap
    #[arg(long, value_name = "SLOT", default_value_t = 0)]
    from_slot: Slot,
    /// Stop at the ledger's head, and fail if a package was not copied
    #[arg(long)]
    once: bool,
    /// Also verify what the store has, and replace damaged objects that the network still has
    #[arg(long)]
    verify: bool,
}

pub fn run(args: Args) -> Result<Report> {
    raise_open_file_limit();
    if args.once {
        return run_interruptible(args.network.run_with_client(async |client| {
            copy_once(&args, open_writers(&args, client).await?).await
        }));
    }
    run_until_shutdown(args.network.run_with_client(async |client| {
        ignore_hangup()?;
        let writers = open_writers(&args, client).await?;
        print_text(format_args!("ready: copying to {}\n", args.store))?;
        try_join_all(writers.into_iter().map(|writer| copy_continuously(client, writer))).await
    }))?;
    Ok(Report::default())
}

async fn open_writers(args: &Args, client: &Client) -> Result<Vec<ArchiveWriter>> {
    let (cores, core_count) = (BTreeSet::from_iter(&args.cores), client.parameters().core_count());
    if let Some(&&core) = cores.last() {
        ensure!(core < core_count, Error::UnknownCore { core, core_count });
    }
    let store = create_store(&args.store)?;
    let selection = ArchiveSelection { builder: args.builder, first_slot: args.from_slot };
    let open = |&core| ArchiveWriter::open(client, store.clone(), core, selection);
    let mut writers = try_join_all(cores.into_iter().map(open)).await?;
    for writer in &mut writers {
        if args.verify {
            writer.schedule_verification();
        }
        if !writer.progress().lost.is_empty() {
            let (core, lost) = (writer.core(), &writer.progress().lost);
            tracing::warn!("the archive of core {core} has gaps at the events {lost:?}");
        }
    }
    Ok(writers)
}

async fn copy_once(args: &Args, mut writers: Vec<ArchiveWriter>) -> Result<Report> {
    try_join_all(writers.iter_mut().map(ArchiveWriter::copy_to_head)).await?;
    for writer in &writers {
        let (core, progress) = (writer.core(), writer.progress());
        ensure!(
            writer.lost_count() == 0,
            "{} has a gap: the events {:?} of core {core} expired before their packages were \
             copied, or their copies are damaged; the other events are archived",
            args.store,
            progress.lost
        );
        ensure!(
            progress.pending.is_empty(),
            "the packages of the events {:?} of core {core} are unavailable; run this again before \
             they expire",
            progress.pending
        );
    }
    let describe_core = |writer: &ArchiveWriter| {
        let progress = writer.progress();
        let lost = progress.lost.iter().map(|range| json!([range.start, range.end]));
        json!({
            "core": writer.core(),
            "events": [progress.indices.start, progress.indices.end],
            "lost_events": Value::from_iter(lost),
        })
    };
    Ok(Report::default()
        .with("copied_count", writers.iter().map(ArchiveWriter::copied_count).sum::<u64>())
        .with("cores", Value::from_iter(writers.iter().map(describe_core))))
}

async fn copy_continuously(client: &Client, mut writer: ArchiveWriter) -> Result<Infallible> {
    let (core, mut failure_count) = (writer.core(), 0);
    loop {
        let position = client.get_ledger_head().unwrap_or_default().get_position();
        match writer.copy_to_head().await {
            Ok(()) => {
                failure_count = 0;
                let _ = timeout(MAX_HEAD_WAIT, client.wait_for_ledger_head(position)).await;
            }
            Err(error @ Error::LedgerFork { .. }) => return Err(error.into()),
            Err(error) => {
                tracing::warn!(core, %error, "cannot extend the archive; retrying");
                sleep(RETRY_BACKOFF.get_delay(failure_count, core)).await;
                failure_count += 1;
            }
        }
    }
}
