//! `coreguard follow`.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use coreguard_client::{Client, Cursor, PackageFilter};
use coreguard_protocol::{CoreIndex, Public, Slot, VerifiedGuarantee, hex::parse_hex};
use coreguard_refine::BuiltinRefiner;
use tokio::time::sleep;

use super::audit::describe_audit;
use crate::{
    cursor_file::CursorFile,
    description::{TABLE_HEADER, format_row},
    inputs::NetworkArg,
    output::{Report, check_output, is_stream, print_progress, write_stdout},
    process::run_until_shutdown,
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkArg,
    /// The cores to follow
    #[arg(long = "core", value_name = "CORE", value_delimiter = ',', required = true)]
    cores: Vec<CoreIndex>,
    /// The oldest anchor slot to print, unless --cursor holds a position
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
}

pub fn run(args: Args, is_json: bool) -> Result<Report> {
    let task = async |client: &Client| print_packages(&args, client, is_json).await;
    run_until_shutdown(args.network.run_with_client(task))?;
    Ok(Report::default())
}

/// Returns once the reader of standard output has closed it.
async fn print_packages(args: &Args, client: &Client, is_json: bool) -> Result<()> {
    let filter =
        PackageFilter { cores: args.cores.iter().copied().collect(), builder: args.builder };
    let mut follower =
        client.follow(Cursor::new(client.network(), filter.clone(), args.from_slot))?;
    let mut cursor_file = args.cursor.as_deref().map(open_cursor_file).transpose()?;
    if let Some(cursor) = cursor_file.as_mut().and_then(|(_, cursor)| cursor.take()) {
        ensure!(
            *cursor.filter() == filter,
            "--cursor was written with another --core or --builder; use one file for each selection"
        );
        follower = client.follow(cursor)?;
    }
    if !is_json {
        print_progress(TABLE_HEADER);
    }
    loop {
        if let Some(guarantee) = follower.advance_cursor().await? {
            let (report, status) = describe_package(args, client, &guarantee).await?;
            let line = if is_json {
                let report = report.with_description(client.describe_package(&guarantee).await);
                report.with("is_certified", true).into_json().to_string()
            } else {
                format_row(&guarantee, client.find_builder(&guarantee).await, status)
            };
            if !write_stdout(&(line + "\n"))? {
                return Ok(());
            }
        }
        // Nothing is awaited since the line was written, so SIGINT and SIGTERM cannot repeat it.
        if let Some((file, _)) = &mut cursor_file {
            file.save(follower.cursor()).context("cannot write --cursor")?;
        }
    }
}

fn open_cursor_file(path: &Path) -> Result<(CursorFile, Option<Cursor>)> {
    ensure!(!is_stream(path), "--cursor is {}, but must be a regular file", path.display());
    check_output(path, &[])?;
    CursorFile::open(path).with_context(|| format!("cannot use {} as --cursor", path.display()))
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
        let error = match client.audit(guarantee, Arc::new(BuiltinRefiner)).await {
            Ok(audit) => return Ok((describe_audit(report, &audit), "audited")),
            Err(error) => error,
        };
        let is_expired = client.is_expired(guarantee);
        let (is_valid, status) = match error {
            _ if error.is_guarantor_fault() => (Some(false), "invalid"),
            coreguard_client::Error::Report(_) => (None, "unaudited"),
            _ if is_expired => (None, "unaudited"),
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
