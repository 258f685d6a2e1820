//! `coreguard submit` of a file that exceeds one package.

use std::{
    fs::File,
    io::Read,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use anyhow::{Context, Result, anyhow};
use coreguard_client::{
    Client, EventKind, FileError, FileJournal, FileOptions, PackageBuilder, SubmitError,
    SubmitEvent, SubmitOptions,
};
use coreguard_protocol::Public;
use jam_std_common::hash_encoded;

use super::{
    Args, UNAUTHORIZED_ADVICE, build_options, check_output_paths, get_default_journal_path,
    print_event, run_while_reachable, save_mismatch,
};
use crate::{
    inputs::{STANDARD_STREAM, load_seed},
    output::{Report, is_stream, open_stream, print_file_progress, print_progress},
    process::run_until_shutdown,
};

const RESUME_ADVICE: &str = "run the same command again to resume";
/// This many bytes of a file, with its length, name its default journal.
const IDENTIFYING_LEN: u64 = 1 << 20;

/// Returns `--file`, if that is a regular file above the limit of a package and is only published.
pub fn find_large_file(args: &Args) -> Option<&Path> {
    let is_plain =
        args.program.is_none() && args.imports.is_empty() && args.package_imports.is_empty();
    args.file.as_deref().filter(|&path| {
        is_plain
            && path != STANDARD_STREAM
            && path.metadata().is_ok_and(|metadata| {
                metadata.is_file() && metadata.len() > PackageBuilder::max_file_len() as u64
            })
    })
}

pub fn run(args: &Args, path: &Path, is_json: bool) -> Result<Report> {
    let (report, journal) = run_until_shutdown(submit_file(args, path))?
        .with_context(|| format!("interrupted; {RESUME_ADVICE}"))?;
    report.print(is_json)?;
    // Last, so that a run that is killed before it has printed its result is resumed.
    if let Err(error) = journal.remove() {
        print_progress(format_args!("warning: {error}"));
    }
    Ok(Report::default())
}

async fn submit_file(args: &Args, path: &Path) -> Result<(Report, FileJournal)> {
    let start_time = Instant::now();
    check_output_paths(args)?;
    let key = load_seed(&args.key)?.derive_signing_key();
    let task = async |client: &Client| {
        let journal = FileJournal::open(get_journal_path(args, client, path, key.public())?)
            .context("cannot use the journal, whose path --journal sets")?;
        if let part_count @ 1.. = journal.count_parts() {
            print_progress(format_args!("resuming with the receipts of {part_count} parts"));
        }
        let on_event = Some(Arc::new(print_fault) as _);
        let submit_options = SubmitOptions { on_event, ..build_options(args) };
        let on_progress = |progress| print_file_progress("certified", progress);
        let submission = async {
            let mut cores = match args.fallback_cores.as_slice() {
                [] => client.fetch_authorized_cores(key.public()).await?,
                fallback_cores => fallback_cores.to_vec(),
            };
            cores.push(args.core);
            let options = FileOptions { cores, submit_options };
            client.submit_file(path, &key, &journal, options, on_progress).await
        };
        let receipt = match run_while_reachable(client, submission).await {
            Ok(receipt) => receipt,
            Err(error) => return Err(handle_failure(error, journal)),
        };
        let elapsed_ms = start_time.elapsed().as_millis() as u64;
        let result = match is_stream(&args.receipt) {
            true => (open_stream(&args.receipt).and_then(|stream| receipt.write_to(stream)))
                .map_err(FileError::Output),
            false => receipt.save(&args.receipt),
        };
        result.context("the file is certified; run the same command again to get its receipt")?;
        let report = Report::from_file_receipt(client.parameters(), &receipt);
        Ok((report.with("elapsed_ms", elapsed_ms).with_part_hashes(&receipt), journal))
    };
    args.network.run_with_link_rate(args.link_mbit, task).await
}

fn get_journal_path(args: &Args, client: &Client, path: &Path, builder: Public) -> Result<PathBuf> {
    if let Some(path) = &args.journal {
        return Ok(path.clone());
    }
    let mut prefix = Vec::new();
    let file_len = (File::open(path))
        .and_then(|file| {
            (&file).take(IDENTIFYING_LEN).read_to_end(&mut prefix).and(file.metadata())
        })
        .with_context(|| format!("cannot read {}", path.display()))?
        .len();
    let id = hash_encoded(&(client.network().id(), builder, file_len, prefix));
    Ok(get_default_journal_path(args, &id))
}

/// Removes `journal` if nothing is left to resume, and adds advice to `error`.
fn handle_failure(error: FileError, journal: FileJournal) -> anyhow::Error {
    let mut lines = vec![error.to_string()];
    match &error {
        FileError::Unauthorized(_) => lines.push(UNAUTHORIZED_ADVICE.into()),
        FileError::Submit { source, .. } => {
            if let SubmitError::ReportMismatch(mismatch) = &**source {
                lines.push(save_mismatch(mismatch, journal.path()));
            }
        }
        _ => {}
    }
    match journal.count_parts() {
        0 => lines.extend(journal.remove().err().map(|error| error.to_string())),
        count => lines.push(format!(
            "{} has the receipts of {count} parts; {RESUME_ADVICE}",
            journal.path().display()
        )),
    }
    anyhow!(lines.join("\n"))
}

fn print_fault(event: SubmitEvent<'_>) {
    if matches!(event.kind, EventKind::Late(_) | EventKind::Failed(_)) {
        print_event(event);
    }
}
