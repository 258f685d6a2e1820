//! `coreguard follow`.

use std::{path::PathBuf, pin::pin, str::FromStr, sync::Arc};

use anyhow::{Context, Result, ensure};
use coreguard_client::{
    Client, Cursor, Error, FinalPackage, Follower, LedgerCursor, LedgerFollower, PackageFilter,
};
use coreguard_protocol::{CoreIndex, Public, Slot, VerifiedGuarantee, hex::parse_hex};
use coreguard_refine::BuiltinRefiner;
use tokio::{
    task::yield_now,
    time::{sleep, timeout},
};

use super::audit::describe_audit;
use crate::{
    cursor_file::CursorFile,
    delivery::{Delivery, POLL_INTERVAL},
    description::{TABLE_HEADER, format_row},
    inputs::{ArchiveArg, NetworkArg},
    output::{Report, check_output, is_stream, print_progress, write_stdout},
    process::run_until_shutdown,
};

#[derive(clap::Args)]
#[command(mut_arg("url", |argument| argument.requires("is_final")))]
pub struct Args {
    #[command(flatten)]
    network: NetworkArg,
    /// The cores to follow
    #[arg(long = "core", value_name = "CORE", value_delimiter = ',', required = true)]
    cores: Vec<CoreIndex>,
    /// The oldest anchor slot to print, unless --cursor holds a position. It must be retained or archived; 0 is the oldest retained slot, or the first one of --archive
    #[arg(long, value_name = "SLOT", default_value_t = 0)]
    from_slot: Slot,
    /// Print only the packages of this Ed25519 public key
    #[arg(long, value_name = "KEY", value_parser = parse_hex::<Public>)]
    builder: Option<Public>,
    /// The file that keeps the position, so that a later run continues from it
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Audit each package before it is printed, and mark it if the audit fails
    #[arg(long)]
    audit: bool,
    /// Print the packages in the ledger's final order, which is the same for every follower
    #[arg(long = "final")]
    is_final: bool,
    #[command(flatten)]
    archive: ArchiveArg,
}

/// A follower of either order.
enum Source {
    Certified(Box<Follower>),
    Final(Box<LedgerFollower>),
}

impl Source {
    /// Returns the follower that `args` selects, and its cursor file.
    fn open(args: &Args, client: &Client) -> Result<(Self, Option<CursorFile>)> {
        let (network, cores) = (client.network(), args.cores.iter().copied().collect());
        let filter = PackageFilter { cores, builder: args.builder };
        // A wrong core must not leave a lock file.
        let follower = client.follow(Cursor::new(network, filter.clone(), args.from_slot))?;
        let check_filter = |saved: &PackageFilter| {
            ensure!(
                *saved == filter,
                "--cursor was written with another --core or --builder; use one file for each selection"
            );
            Ok(())
        };
        if args.is_final {
            let (file, cursor) = open_cursor_file::<LedgerCursor>(args)?;
            let cursor =
                cursor.unwrap_or(LedgerCursor::new(network, filter.clone(), args.from_slot));
            check_filter(cursor.filter())?;
            return Ok((Self::Final(client.follow_ledger(cursor)?.into()), file));
        }
        let (file, cursor) = open_cursor_file::<Cursor>(args)?;
        let cursor = cursor.unwrap_or_else(|| follower.cursor().clone());
        check_filter(cursor.filter())?;
        Ok((Self::Certified(client.follow(cursor)?.into()), file))
    }

    fn format_cursor(&self) -> String {
        match self {
            Self::Certified(follower) => follower.cursor().to_string(),
            Self::Final(follower) => follower.cursor().to_string(),
        }
    }
}

pub fn run(args: Args, is_json: bool) -> Result<Report> {
    let mut delivery = None;
    let task = async |client: &Client| print_packages(&args, client, is_json, &mut delivery).await;
    let result = run_until_shutdown(args.network.run_with_client(task));
    result.and(delivery.map_or(Ok(()), Delivery::finish)).map(|()| Report::default())
}

/// Returns once the reader of standard output has closed it.
async fn print_packages(
    args: &Args,
    client: &Client,
    is_json: bool,
    delivery: &mut Option<Delivery>,
) -> Result<()> {
    let client = &args.archive.extend_client(client)?;
    let (mut follower, file) = Source::open(args, client)?;
    *delivery = file.map(|file| Delivery::new(file, std::io::stdout())).transpose()?;
    if !is_json {
        print_progress(TABLE_HEADER);
    }
    loop {
        let line = {
            let mut next_line = pin!(format_next_line(args, client, &mut follower, is_json));
            loop {
                match timeout(POLL_INTERVAL, &mut next_line).await {
                    Ok(line) => break line?,
                    Err(_) => delivery.as_mut().map_or(Ok(()), Delivery::save_delivered)?,
                }
            }
        };
        // The futures of a backlog are all ready, so nothing else lets a signal end this loop.
        yield_now().await;
        if let Some(delivery) = delivery {
            delivery.wait_for_capacity(line.len()).await?;
        }
        if !write_stdout(&line)? {
            return Ok(());
        }
        // Nothing is awaited since the line was written, so SIGINT and SIGTERM cannot repeat it.
        if let Some(delivery) = delivery {
            delivery.add_cursor(line.len(), follower.format_cursor())?;
        }
    }
}

/// Returns the line of the next package, or an empty string if the cursor has moved without one.
async fn format_next_line(
    args: &Args,
    client: &Client,
    follower: &mut Source,
    is_json: bool,
) -> Result<String> {
    let (mut is_order_uncertain, mut position) = (false, None);
    let is_disputed;
    let guarantee = match follower {
        Source::Certified(follower) => {
            let guarantee = follower.advance_cursor().await?;
            (is_disputed, is_order_uncertain) =
                (follower.is_disputed(), follower.is_order_uncertain());
            guarantee
        }
        Source::Final(follower) => {
            let package = follower.advance_cursor().await?;
            is_disputed = follower.is_disputed();
            package.map(|FinalPackage { guarantee, height, index }| {
                position = Some((height, index));
                guarantee
            })
        }
    };
    let Some(guarantee) = guarantee else { return Ok(String::new()) };
    let (report, status) = describe_package(args, client, &guarantee).await?;
    if !is_json {
        let status = if is_disputed && !args.audit { "disputed" } else { status };
        return Ok(format_row(&guarantee, client.find_builder(&guarantee).await, status) + "\n");
    }
    let mut report = (report.with_description(client.describe_package(&guarantee).await))
        .with("is_certified", true);
    if let Some((height, index)) = position {
        report = report.with("height", height).with("index", index);
    }
    if is_disputed {
        report = report.with("is_disputed", true);
    }
    if is_order_uncertain {
        report = report.with("is_order_uncertain", true);
    }
    if args.cursor.is_some() {
        report = report.with("cursor", follower.format_cursor());
    }
    Ok(format!("{}\n", report.into_json()))
}

fn open_cursor_file<C: FromStr<Err = Error>>(
    args: &Args,
) -> Result<(Option<CursorFile>, Option<C>)> {
    let Some(path) = &args.cursor else { return Ok((None, None)) };
    ensure!(!is_stream(path), "--cursor is {}, but must be a regular file", path.display());
    check_output(path, &[&args.network.network_file.path])?;
    let (file, cursor) = CursorFile::open(path)
        .with_context(|| format!("cannot use {} as --cursor", path.display()))?;
    Ok((Some(file), cursor))
}

/// Returns the package's JSON fields, and its status for the table.
async fn describe_package(
    args: &Args,
    client: &Client,
    guarantee: &VerifiedGuarantee,
) -> Result<(Report, &'static str)> {
    let report = Report::from_guarantee(client.parameters(), guarantee);
    if !args.audit {
        return Ok((report, "certified"));
    }
    loop {
        let error = match client.audit_until_settled(guarantee, Arc::new(BuiltinRefiner)).await {
            Ok(audit) => {
                let is_complete = audit.unverified_dependencies.is_empty();
                let status = if is_complete { "audited" } else { "unaudited" };
                return Ok((describe_audit(report, &audit), status));
            }
            Err(error) => error,
        };
        let (is_valid, status) = match error {
            _ if error.is_guarantor_fault() => (Some(false), "invalid"),
            _ if !client.is_audit_retriable(guarantee, &error) => (None, "unaudited"),
            _ => {
                tracing::warn!("{error}; retrying the audit");
                sleep(client.parameters().slot_duration()).await;
                continue;
            }
        };
        tracing::warn!("{error}");
        return Ok((
            report.with("is_valid", is_valid).with("audit_error", error.to_string()),
            status,
        ));
    }
}
