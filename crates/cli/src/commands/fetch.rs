//! `coreguard fetch`.

use std::{
    ops::{Bound, RangeInclusive},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use coreguard_client::{Client, FileReceipt, Source};
use coreguard_protocol::VerifiedGuarantee;
use futures::FutureExt;

use crate::{
    inputs::{ArchiveArg, PackageArgs, parse_index_range},
    output::{Report, check_output, is_stream, open_stream, print_file_progress, write_output},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// The package with its extrinsics, imported segments and their proofs
    Bundle(Args),
    /// Exported segments of 4,104 bytes each, concatenated
    Segments {
        #[command(flatten)]
        args: Args,
        /// Segment indices in output order, such as 7 or 0-3,9 (inclusive) [default: all]
        #[arg(long = "index", value_name = "RANGE", value_delimiter = ',', value_parser = parse_index_range)]
        ranges: Vec<RangeInclusive<u16>>,
    },
    /// The file that `submit` published, or gave to a PVM program
    File {
        #[command(flatten)]
        args: Args,
        #[command(flatten)]
        range: RangeArgs,
    },
}

#[derive(clap::Args)]
pub struct RangeArgs {
    /// The offset of the first byte to fetch
    #[arg(long, value_name = "BYTES", default_value_t = 0)]
    offset: u64,
    /// The number of bytes to fetch [default: to the end of the file]
    #[arg(long, value_name = "BYTES")]
    length: Option<u64>,
}

impl RangeArgs {
    fn to_bounds(&self) -> (Bound<u64>, Bound<u64>) {
        let end = self.length.map(|length| self.offset.saturating_add(length));
        (Bound::Included(self.offset), end.map_or(Bound::Unbounded, Bound::Excluded))
    }
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    package: PackageArgs,
    /// Where to write the result
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Rebuild from the assurers' shards, even if a guarantor still has the whole data
    #[arg(long, conflicts_with = "url")]
    from_shards: bool,
    /// Also fetch a package that is not certified, or that may still expire
    #[arg(long)]
    allow_uncertified: bool,
    #[command(flatten)]
    archive: ArchiveArg,
}

pub async fn run(command: Command) -> Result<Report> {
    let (Command::Bundle(args) | Command::Segments { args, .. } | Command::File { args, .. }) =
        &command;
    check_output(&args.output, &args.package.list_input_paths())?;
    let source = if args.from_shards { Source::Shards } else { Source::Any };
    (args.package.network)
        .run_with_client(async |client| {
            let client = &args.archive.extend_client(client)?;
            if let Command::File { range, .. } = &command
                && let Some(path) = args.package.find_file_receipt()
            {
                return fetch_parts(client, path, range, source, &args.output).await;
            }
            let is_file = matches!(command, Command::File { .. });
            let (mut guarantee, is_archived) =
                args.package.find_guarantee_with_archive(client, is_file).await?;
            let read_package = async |guarantee: &VerifiedGuarantee| {
                let check_certified = async {
                    if is_archived {
                        Some(true)
                    } else {
                        args.package.check_certified(client, guarantee).await
                    }
                };
                tokio::try_join!(
                    fetch_contents(client, &command, guarantee, source),
                    client.find_package(guarantee).map(Ok),
                    check_certified.map(Ok)
                )
            };
            let (mut contents, mut package, mut is_certified) = read_package(&guarantee).await?;
            let check_holders = async |guarantee: &VerifiedGuarantee,
                                       is_certified: Option<bool>| {
                match is_certified.is_some() || args.allow_uncertified {
                    true => Ok(true),
                    false => client.confirm_shard_holders(guarantee).await,
                }
            };
            let mut has_holders = check_holders(&guarantee, is_certified).await?;
            // A dropped or undecided package can have the segments root of a certified one.
            if (is_certified == Some(false) || !has_holders)
                && let Some(exporter) = args.package.find_durable_exporter(client).await
            {
                guarantee = exporter;
                (contents, package, is_certified) = read_package(&guarantee).await?;
                has_holders = check_holders(&guarantee, is_certified).await?;
            }
            ensure!(
                is_certified != Some(false) || args.allow_uncertified,
                "the package is not certified, so its builder may replace it; to read it anyway, \
                 pass --allow-uncertified"
            );
            if is_certified.is_none() {
                ensure!(
                    has_holders,
                    "too few validators hold the package, so it may expire and its builder may \
                     replace it; retry, or pass its --receipt or --allow-uncertified"
                );
                tracing::warn!("too few validators confirm that the package is certified");
            }
            write_output(&args.output, &contents)?;

            let report = Report::from_guarantee(client.parameters(), &guarantee)
                .with_package(package.as_ref());
            Ok(report.with("is_certified", is_certified).with("byte_count", contents.len()))
        })
        .await
}

async fn fetch_contents(
    client: &Client,
    command: &Command,
    guarantee: &VerifiedGuarantee,
    source: Source,
) -> Result<Bytes> {
    Ok(match command {
        Command::Bundle(_) => client.fetch_bundle(guarantee, source).await?.encoded().clone(),
        Command::File { range, .. } => {
            client.fetch_file_range(guarantee, range.to_bounds(), source).await?
        }
        Command::Segments { ranges, .. } => {
            let indices = match ranges.as_slice() {
                [] => (0..guarantee.export_count()).collect(),
                ranges => expand_ranges(ranges)?,
            };
            client.fetch_segments(guarantee, &indices, source).await?
        }
    })
}

async fn fetch_parts(
    client: &Client,
    receipt_path: &Path,
    range: &RangeArgs,
    source: Source,
    output: &Path,
) -> Result<Report> {
    let (receipt, range) = (FileReceipt::open(receipt_path, client.network())?, range.to_bounds());
    let on_progress = |progress| print_file_progress("fetched", progress);
    let byte_count = if is_stream(output) {
        let stream =
            open_stream(output).with_context(|| format!("cannot write {}", output.display()))?;
        client.copy_file(&receipt, range, source, stream, on_progress).await?
    } else {
        client.download_file(&receipt, range, source, output, on_progress).await?
    };
    let report = Report::from_file_receipt(client.parameters(), &receipt);
    Ok(report.with("is_certified", true).with("byte_count", byte_count))
}

fn expand_ranges(ranges: &[RangeInclusive<u16>]) -> Result<Vec<u16>> {
    let index_count: usize = ranges.iter().map(ExactSizeIterator::len).sum();
    let limit = jam_types::max_exports() as usize;
    ensure!(
        index_count <= limit,
        "--index selects {index_count} segments, but the limit is {limit}"
    );
    Ok(ranges.iter().cloned().flatten().collect())
}
