//! `coreguard submit`.

mod multipart;

use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use coreguard_client::{
    Cause, Client, EventKind, FileError, Journal, JournalEntry, PackageBuilder, ReportCheck,
    ReportMismatch, SubmitError, SubmitEvent, SubmitOptions, Work, files,
};
use coreguard_protocol::{
    CoreIndex, Hash, Package, Reason, RootIdentifier, SigningKey, VerifiedReceipt,
    hex::{parse_hex, to_hex},
};
use tokio::time::sleep;

use super::run::{Failure, read_program};
use crate::{
    inputs::{NetworkArg, STANDARD_STREAM, load_seed, parse_index_range, read_bytes},
    output::{Report, check_output, format_error, is_stream, print_progress, write_output},
    process::run_until_shutdown,
};

const INTERRUPTION_MESSAGE: &str =
    "interrupted; the package's outcome is unknown: run the same command again to resume";
const UNAUTHORIZED_ADVICE: &str = "check --key and --core against [[rollups]] in the authority's \
    desired-state file; a new entry takes effect only after the epochs that were already signed";
/// Failover outlasts a dead group, but a dead network is reported soon after this delay.
const REACHABILITY_CHECK_DELAY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkArg,
    /// The builder's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The core to submit to. A file above 12,607,488 bytes also uses the other authorized cores,
    /// or only those of --fallback-core
    #[arg(long)]
    core: CoreIndex,
    /// The file to publish; with --program, its extrinsic 0. With that, with imports or from a pipe,
    /// it must fit one package
    #[arg(long, value_name = "FILE", required_unless_present = "program")]
    file: Option<PathBuf>,
    /// The PVM program to run, as `cargo jam-build` writes it
    #[arg(long, value_name = "FILE.jam")]
    program: Option<PathBuf>,
    /// The file with the payload of --program
    #[arg(long, value_name = "FILE", requires = "program")]
    payload: Option<PathBuf>,
    /// The exact number of segments that --program exports [default: as in a local run]
    #[arg(long, value_name = "COUNT", requires = "program")]
    export_count: Option<usize>,
    /// Import a segment, or an inclusive range FIRST-LAST, of a segments root
    #[arg(long = "import", value_name = "ROOT:INDEX", value_parser = parse_import)]
    imports: Vec<Import>,
    /// As --import, by the exporting package's hash; these follow the imports by root
    #[arg(long = "import-package", value_name = "HASH:INDEX", value_parser = parse_import)]
    package_imports: Vec<Import>,
    /// Where to write the receipt
    #[arg(long, value_name = "FILE")]
    receipt: PathBuf,
    /// The file that lets an interrupted run resume [default: RECEIPT.ID.journal]
    #[arg(long, value_name = "FILE")]
    journal: Option<PathBuf>,
    /// A core to use if the guarantors of --core are down or refuse; both packages may be certified
    #[arg(long = "fallback-core", value_name = "CORE", value_delimiter = ',')]
    fallback_cores: Vec<CoreIndex>,
    /// Trust the guarantors, and do not fetch the imports and compute the report here too
    #[arg(long)]
    skip_report_check: bool,
    /// When to give up on a package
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

pub fn run(args: Args, is_json: bool) -> Result<Report> {
    if let Some(path) = multipart::find_large_file(&args) {
        return multipart::run(&args, path, is_json);
    }
    let (report, journal, receipt) =
        run_until_shutdown(submit_package(args))?.context(INTERRUPTION_MESSAGE)?;
    report.print(is_json)?;
    // Last, so that a run that is killed before it has printed its result is resumed.
    if let Err(error) = journal.remove() {
        print_progress(format_args!("warning: {error}"));
    }
    ensure!(
        receipt.guarantee().is_successful(),
        "the package is certified and its receipt is written, but the program failed with {}; \
         `coreguard run` says why",
        receipt.guarantee().format_results().join(", ")
    );
    Ok(Report::default())
}

async fn submit_package(args: Args) -> Result<(Report, Journal, VerifiedReceipt)> {
    let start_time = Instant::now();
    check_output_paths(&args)?;
    let key = load_seed(&args.key)?.derive_signing_key();
    let builder = read_inputs(&args)?;
    let builder = add_imports(builder, &args.imports, |hash| RootIdentifier::Direct(hash.into()));
    let builder =
        add_imports(builder, &args.package_imports, |hash| RootIdentifier::Indirect(hash.into()));
    let work = builder.build()?;
    let task = async |client: &Client| {
        let work = if args.program.is_some() && args.export_count.is_none() {
            let export_count = find_export_count(&args, client, &work, &key).await?;
            work.with_export_count(export_count)?
        } else {
            work
        };
        let journal = open_journal(&args, client, &work, &key)?;
        let receipt = match submit_work(&args, client, &work, &key, &journal).await {
            Ok(receipt) => receipt,
            Err(error) => {
                print_limits(client, &key, args.core, &error).await;
                return Err(handle_failure(error, journal));
            }
        };
        let elapsed_ms = start_time.elapsed().as_millis() as u64;
        write_output(&args.receipt, &receipt.to_receipt().to_bytes())
            .context("the package is certified; run the same command again to get its receipt")?;
        let guarantee = receipt.guarantee();
        let package = work.sign(client.network(), guarantee.core(), guarantee.anchor_slot(), &key);
        let report = Report::from_receipt(client.parameters(), &receipt)
            .with_package(Some(&Package::decode(&package.encoded)?));
        Ok((report.with("elapsed_ms", elapsed_ms), journal, receipt))
    };
    args.network.run_with_link_rate(args.link_mbit, task).await
}

/// Prints the limits of `key` on `core` and their use, if one of them may have caused `error`.
async fn print_limits(client: &Client, key: &SigningKey, core: CoreIndex, error: &SubmitError) {
    let refusal = error.get_refusal();
    if refusal
        .is_some_and(|refusal| matches!(refusal.reason, Reason::RateLimited | Reason::Oversize))
    {
        let statuses = client.fetch_admission(key.public()).await.unwrap_or_default();
        if let Some(status) = statuses.iter().find(|status| status.core == core) {
            print_progress(format_args!("{status}"));
        }
    }
}

fn check_output_paths(args: &Args) -> Result<()> {
    let inputs = [&args.file, &args.program, &args.payload].into_iter().flatten();
    let inputs = inputs.chain([&args.network.network_file.path, &args.key]).map(PathBuf::as_path);
    let inputs = Vec::from_iter(inputs);
    check_output(&args.receipt, &inputs)?;
    let Some(journal) = &args.journal else { return Ok(()) };
    ensure!(!is_stream(journal), "--journal is {}, but must be a regular file", journal.display());
    check_output(journal, &inputs).context("cannot use --journal")?;
    ensure!(
        is_stream(&args.receipt) || !files::is_same_target(journal, &args.receipt)?,
        "--journal and --receipt both name {}, but must be different files",
        journal.display()
    );
    Ok(())
}

fn read_inputs(args: &Args) -> Result<PackageBuilder> {
    let Some(program) = &args.program else {
        let file = args.file.as_ref().expect("--file is required without --program");
        let read_file = || read_bytes(file, PackageBuilder::max_file_len());
        let contents = read_file()?;
        // A write during one read would give a mixture of two versions.
        if file != Path::new(STANDARD_STREAM) && file.is_file() && read_file()? != contents {
            bail!(FileError::Modified(file.clone()));
        }
        return Ok(PackageBuilder::publish(contents));
    };
    let builder = read_program(program, args.payload.as_deref(), args.file.as_deref())?;
    Ok(builder.export_count(args.export_count.unwrap_or(0)))
}

/// Runs the program of `work`. The anchor slot is fixed, so that a resumed run finds the same count.
async fn find_export_count(
    args: &Args,
    client: &Client,
    work: &Work,
    key: &SigningKey,
) -> Result<u16> {
    let package = work.sign(client.network(), args.core, 0, key);
    let run = match client.run_program(&package).await {
        Ok(result) => result.run,
        // An import may have expired since an earlier run had the package certified.
        Err(error) => {
            let export_count = find_journaled_count(args, client, work, key)?;
            return export_count.ok_or(error).context("cannot find the export count");
        }
    };
    if let Some(failure) = Failure::from_run(&run) {
        bail!(
            "the program failed in a local run, so nothing was submitted: {}\n\
             `coreguard run` shows its log, and --export-count submits it without a local run",
            failure.message
        );
    }
    Ok(run.export_count)
}

/// Returns the export count with which `work` gives a package that its journal records.
fn find_journaled_count(
    args: &Args,
    client: &Client,
    work: &Work,
    key: &SigningKey,
) -> Result<Option<u16>> {
    let mut entries_by_path = BTreeMap::new();
    for export_count in 0..=jam_types::max_exports() as u16 {
        let work = work.clone().with_export_count(export_count)?;
        let path = get_journal_path(args, client, &work, key);
        if !entries_by_path.contains_key(&path) && path.exists() {
            entries_by_path.insert(path.clone(), Journal::open(&path)?.list_entries());
        }
        if let Some(entry) = entries_by_path.get(&path).and_then(|entries| entries.last())
            && work.sign(client.network(), entry.core, entry.anchor_slot, key).hash()
                == entry.package_hash
        {
            return Ok(Some(export_count));
        }
    }
    Ok(None)
}

/// The default name depends on the work, so that other work may use the same `--receipt`.
fn get_journal_path(args: &Args, client: &Client, work: &Work, key: &SigningKey) -> PathBuf {
    args.journal.clone().unwrap_or_else(|| {
        get_default_journal_path(args, &work.sign(client.network(), args.core, 0, key).hash().0)
    })
}

fn get_default_journal_path(args: &Args, id: &Hash) -> PathBuf {
    let prefix = if is_stream(&args.receipt) { Path::new("coreguard") } else { &args.receipt };
    prefix.with_added_extension(format!("{}.journal", &to_hex(id)[2..18]))
}

fn open_journal(args: &Args, client: &Client, work: &Work, key: &SigningKey) -> Result<Journal> {
    let journal = Journal::open(get_journal_path(args, client, work, key))
        .context("cannot use the journal, whose path --journal sets")?;
    if let Some(JournalEntry { package_hash, .. }) = journal.list_entries().last() {
        print_progress(format_args!("resuming package {}", to_hex(package_hash)));
    }
    Ok(journal)
}

async fn submit_work(
    args: &Args,
    client: &Client,
    work: &Work,
    key: &SigningKey,
    journal: &Journal,
) -> Result<VerifiedReceipt, SubmitError> {
    let options = build_options(args);
    let submission =
        client.submit_resumable(work, key, args.core, &args.fallback_cores, journal, options);
    run_while_reachable(client, submission).await
}

fn build_options(args: &Args) -> SubmitOptions {
    let timeout = Duration::from_secs(args.timeout_secs);
    let report_check =
        if args.skip_report_check { ReportCheck::Skip } else { ReportCheck::default() };
    SubmitOptions { timeout, on_event: Some(Arc::new(print_event)), report_check }
}

async fn run_while_reachable<T, E: From<coreguard_client::Error>>(
    client: &Client,
    submission: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    let check_reachable = async {
        sleep(REACHABILITY_CHECK_DELAY).await;
        client.check_reachable().await
    };
    tokio::select! {
        biased;
        result = submission => result,
        Err(error) = check_reachable => Err(error.into()),
    }
}

/// Removes `journal` if nothing is left to resume, and adds advice to `error`.
fn handle_failure(error: SubmitError, journal: Journal) -> anyhow::Error {
    let mut lines = vec![error.to_string()];
    if error.get_refusal().is_some_and(|refusal| refusal.reason == Reason::Unauthorized) {
        lines.push(UNAUTHORIZED_ADVICE.into());
    } else if matches!(error, SubmitError::Timeout { cause: Cause::NoAnswer, .. }) {
        lines.push("check the network with `coreguard status`".into());
    }
    if error.is_final() || journal.list_entries().is_empty() {
        lines.extend(journal.remove().err().map(|error| error.to_string()));
    } else if let SubmitError::ReportMismatch(mismatch) = error {
        lines.push(save_mismatch(&mismatch, journal.path()));
        lines.push(format!(
            "to publish a new package, delete {} and use another core or a later rotation",
            journal.path().display()
        ));
    } else {
        lines.push(format!(
            "run the same command again to resume; to publish a new package, although this one \
             may be certified, first delete {}",
            journal.path().display()
        ));
    }
    anyhow!(lines.join("\n"))
}

/// Writes the false receipt beside the journal, and returns a line that says so.
fn save_mismatch(mismatch: &ReportMismatch, journal_path: &Path) -> String {
    let path = journal_path.with_extension("mismatch");
    match write_output(&path, &mismatch.receipt.to_receipt().to_bytes()) {
        Ok(()) => {
            format!("anyone can confirm this with `coreguard audit --receipt {}`", path.display())
        }
        Err(error) => format_error(&error),
    }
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
