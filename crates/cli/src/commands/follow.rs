//! `coreguard follow`.

use std::{path::PathBuf, pin::pin, str::FromStr, sync::Arc};

use anyhow::{Context, Result, ensure};
use coreguard_client::{
    Client, Cursor, Error, FinalPackage, Follower, LedgerCursor, LedgerFollower, PackageFilter,
};
use coreguard_ledger::Height;
use coreguard_protocol::{CoreIndex, Public, Slot, VerifiedGuarantee, hex::parse_hex};
use coreguard_refine::BuiltinRefiner;
use futures::FutureExt;
use tokio::{
    runtime::Builder,
    sync::mpsc,
    task::yield_now,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use super::audit::describe_audit;
use crate::{
    cursor_file::CursorFile,
    delivery::{Delivery, POLL_INTERVAL, has_reader_left},
    description::{TABLE_HEADER, format_row},
    inputs::{ArchiveArg, NetworkArg},
    output::{Report, check_output, is_stream, print_progress, write_stdout},
    process::run_on_runtime,
};

/// The lines that are prepared while an earlier one is not printed yet.
const MAX_QUEUED_LINE_COUNT: usize = 16;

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

#[derive(Clone, Copy)]
struct LineFormat {
    is_json: bool,
    is_audited: bool,
    has_cursor: bool,
}

struct FollowedPackage {
    guarantee: VerifiedGuarantee,
    /// Its height and index in the final order.
    position: Option<(Height, u32)>,
    is_disputed: bool,
    is_order_uncertain: bool,
}

struct PendingLine {
    /// Empty if the cursor has moved without a package.
    text: AbortOnDropHandle<String>,
    /// The position after the line, with `--cursor`.
    cursor: Option<String>,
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

    /// Returns the next package, or `None` if the cursor has moved without one.
    async fn advance_cursor(&mut self) -> Result<Option<FollowedPackage>, Error> {
        Ok(match self {
            Self::Certified(follower) => {
                follower.advance_cursor().await?.map(|guarantee| FollowedPackage {
                    guarantee,
                    position: None,
                    is_disputed: follower.is_disputed(),
                    is_order_uncertain: follower.is_order_uncertain(),
                })
            }
            Self::Final(follower) => {
                follower.advance_cursor().await?.map(|FinalPackage { guarantee, height, index }| {
                    FollowedPackage {
                        guarantee,
                        position: Some((height, index)),
                        is_disputed: follower.is_disputed(),
                        is_order_uncertain: false,
                    }
                })
            }
        })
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
    // A write to standard output can block the main thread, while the next lines' timeouts run.
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build();
    let runtime = runtime.context("cannot start the async runtime")?;
    let result = run_on_runtime(runtime, args.network.run_with_client(task));
    result.and(delivery.map_or(Ok(()), Delivery::finish)).map(|()| Report::default())
}

/// Returns once the reader of standard output has closed it.
async fn print_packages(
    args: &Args,
    client: &Client,
    is_json: bool,
    delivery: &mut Option<Delivery>,
) -> Result<()> {
    let client = args.archive.extend_client(client)?;
    let (follower, file) = Source::open(args, &client)?;
    *delivery = file.map(|file| Delivery::new(file, std::io::stdout())).transpose()?;
    if !is_json {
        print_progress(TABLE_HEADER);
    }
    let format = LineFormat { is_json, is_audited: args.audit, has_cursor: args.cursor.is_some() };
    let (sender, mut lines) = mpsc::channel(MAX_QUEUED_LINE_COUNT);
    let _task = AbortOnDropHandle::new(tokio::spawn(queue_lines(client, follower, format, sender)));
    loop {
        let receive_line = async {
            let PendingLine { text, cursor } =
                lines.recv().await.context("the follower's task has panicked")??;
            anyhow::Ok((text.await?, cursor))
        };
        let Some((line, cursor)) = wait_while_read(receive_line, delivery).await?.transpose()?
        else {
            return Ok(());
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
        if let Some((delivery, cursor)) = delivery.as_mut().zip(cursor) {
            delivery.add_cursor(line.len(), cursor)?;
        }
    }
}

/// Waits for `future`, and meanwhile saves the cursor of each line that the reader takes. Returns `None`
/// once the reader has left, since its successor needs the cursor file although no package may come.
async fn wait_while_read<T>(
    future: impl Future<Output = T>,
    delivery: &mut Option<Delivery>,
) -> Result<Option<T>> {
    let mut future = pin!(future);
    loop {
        let output = timeout(POLL_INTERVAL, &mut future).await.ok();
        if has_reader_left(std::io::stdout())? {
            return Ok(None);
        }
        if output.is_some() {
            return Ok(output);
        }
        delivery.as_mut().map_or(Ok(()), Delivery::save_delivered)?;
    }
}

/// Starts a task for each line, so that the packages of a backlog are fetched and audited concurrently.
async fn queue_lines(
    client: Client,
    mut follower: Source,
    format: LineFormat,
    sender: mpsc::Sender<Result<PendingLine, Error>>,
) {
    while let Ok(permit) = sender.reserve().await {
        let package = match follower.advance_cursor().boxed().await {
            Ok(package) => package,
            Err(error) => return permit.send(Err(error)),
        };
        let cursor = format.has_cursor.then(|| follower.format_cursor());
        let (client, line_cursor) = (client.clone(), cursor.clone());
        let text = tokio::spawn(async move {
            let Some(package) = package else { return String::new() };
            format_line(&client, package, format, line_cursor).boxed().await
        });
        permit.send(Ok(PendingLine { text: AbortOnDropHandle::new(text), cursor }));
    }
}

async fn format_line(
    client: &Client,
    FollowedPackage { guarantee, position, is_disputed, is_order_uncertain }: FollowedPackage,
    format: LineFormat,
    cursor: Option<String>,
) -> String {
    let (report, status) = describe_package(client, &guarantee, format.is_audited).await;
    if !format.is_json {
        let status = if is_disputed && !format.is_audited { "disputed" } else { status };
        return format_row(&guarantee, client.find_builder(&guarantee).await, status) + "\n";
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
    if let Some(cursor) = cursor {
        report = report.with("cursor", cursor);
    }
    format!("{}\n", report.into_json())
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
    client: &Client,
    guarantee: &VerifiedGuarantee,
    is_audited: bool,
) -> (Report, &'static str) {
    let report = Report::from_guarantee(client.parameters(), guarantee);
    if !is_audited {
        return (report, "certified");
    }
    loop {
        let error = match client.audit_until_settled(guarantee, Arc::new(BuiltinRefiner)).await {
            Ok(audit) => {
                let is_complete = audit.unverified_dependencies.is_empty();
                let status = if is_complete { "audited" } else { "unaudited" };
                return (describe_audit(report, &audit), status);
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
        return (report.with("is_valid", is_valid).with("audit_error", error.to_string()), status);
    }
}
