//! The `coreguard-testbed` command line.

use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, bail};
use clap::{Args, Parser};
use coreguard_client::files::check_writable;
use coreguard_coding::{Allocator, configure_allocator};
use coreguard_testbed::{
    NotRunnable, RunOptions,
    checker::MergedRun,
    cluster::Deployment,
    report::{LatencyPlot, PhaseTables, Report, SlotTable},
    run_scenario,
    scenario::{Overrides, ScenarioError},
    summary::Summary,
    validator,
    workload::run_followers,
};
use serde::Serialize;
use tokio::signal::unix::{SignalKind, signal};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

const USAGE_EXIT_CODE: u8 = 2;
const NOT_RUN_EXIT_CODE: u8 = 3;

/// Runs coreguard networks under load and faults, and checks their history.
///
/// Exit code 0: every check passed. 1: one failed. 2: invalid arguments or scenario. 3: not run.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Runs a scenario, or this host's share of it
    Run(RunArguments),
    /// Merges the summaries of all hosts of one run, and evaluates them
    Report {
        /// One file per host, written by `run`
        #[arg(required = true)]
        summaries: Vec<PathBuf>,
        /// Also writes the report to this file, as JSON
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
    },
    /// Draws the latency of each package of one run, with its faults and the slot length
    Plot {
        /// One file per host, written by `run`
        #[arg(required = true)]
        summaries: Vec<PathBuf>,
        /// The SVG file to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Prints the packages, CPU time and traffic of each slot of one run
    Slots {
        /// One file per host, written by `run`
        #[arg(required = true)]
        summaries: Vec<PathBuf>,
    },
    /// Prints where the time of one run's packages and machines goes, beside the limit
    Phases {
        /// One file per host, written by `run`
        #[arg(required = true)]
        summaries: Vec<PathBuf>,
    },
    #[command(hide = true)]
    Validator(validator::Arguments),
    #[command(hide = true)]
    Followers,
}

#[derive(Args)]
struct RunArguments {
    /// The scenario file
    scenario: PathBuf,
    /// Also writes the report to this file, as JSON
    #[arg(long, value_name = "FILE", conflicts_with = "hosts")]
    report: Option<PathBuf>,
    /// Writes this host's summary to this file [default: in the run's directory]
    #[arg(long, value_name = "FILE")]
    summary: Option<PathBuf>,
    /// Where the run creates its directory of data, logs and history
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    /// Keeps logs and history even if the run passes
    #[arg(long)]
    keep: bool,
    #[command(flatten, next_help_heading = "Experiments")]
    overrides: Overrides,
    #[command(flatten, next_help_heading = "Several hosts")]
    deployment: Deployment,
}

fn main() -> ExitCode {
    configure_allocator();
    let result = match Command::parse() {
        Command::Run(arguments) => run(arguments),
        Command::Report { summaries, report } => read_summaries(&summaries)
            .and_then(Report::new)
            .and_then(|merged| publish_report(&merged, report.as_deref())),
        Command::Plot { summaries, output } => write_plot(&summaries, &output).map(|()| true),
        Command::Slots { summaries } => print_slots(&summaries).map(|()| true),
        Command::Phases { summaries } => print_phases(&summaries).map(|()| true),
        Command::Validator(arguments) => validator::run(arguments).map(|()| true),
        Command::Followers => run_followers().map(|()| true),
    };
    match result {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) if error.is::<NotRunnable>() => {
            eprintln!("not run: {error:#}");
            NOT_RUN_EXIT_CODE.into()
        }
        Err(error) => {
            eprintln!("error: {error:#}");
            if error.is::<ScenarioError>() { USAGE_EXIT_CODE.into() } else { ExitCode::FAILURE }
        }
    }
}

/// Returns whether every check that this host can make passed.
fn run(arguments: RunArguments) -> anyhow::Result<bool> {
    let RunArguments { scenario, report, summary, directory, keep, overrides, deployment } =
        arguments;
    let text = fs::read_to_string(&scenario).map_err(|error| {
        ScenarioError::Value(format!("cannot read {}: {error}", scenario.display()))
    })?;
    let directory = fs::create_dir_all(&directory)
        .and_then(|()| tempfile::Builder::new().prefix("coreguard-run-").tempdir_in(&directory))
        .map_err(|error| {
            NotRunnable(format!("cannot write to {}: {error}", directory.display()))
        })?;
    // A mistyped output path would lose the result of a run that takes minutes.
    for path in report.iter().chain(&summary).filter(|path| !path.exists()) {
        check_writable(path)
            .map_err(|error| NotRunnable(format!("cannot write {}: {error}", path.display())))?;
    }
    let options = RunOptions { overrides, deployment, directory: directory.path().to_owned() };
    // The directory is kept unless the run passes or has written nothing.
    let keep_directory = |directory: tempfile::TempDir| {
        fs::write(directory.path().join("scenario.toml"), &text)?;
        eprintln!("the scenario, logs and history are kept in {}", directory.keep().display());
        anyhow::Ok(())
    };
    let host_summary = match run_until_interrupted(&text, &options) {
        Ok(host_summary) => host_summary,
        Err(error) => {
            if options.directory.join("logs").exists() {
                keep_directory(directory)?;
            }
            return Err(error);
        }
    };

    let default_summary_path = options.directory.join("summary.json");
    let summary_path = summary.as_deref().unwrap_or(&default_summary_path);
    write_json(summary_path, &host_summary)?;
    if host_summary.run.host_count > 1 {
        keep_directory(directory)?;
        let violation = host_summary.tallies.find_first_violation();
        violation.inspect(|violation| println!("FAILED: {violation}"));
        println!("pass {} and the other hosts' summaries to `report`", summary_path.display());
        return Ok(violation.is_none());
    }
    let merged = Report::new(vec![host_summary])?;
    if keep || !merged.is_passed {
        write_json(&options.directory.join("report.json"), &merged)?;
        keep_directory(directory)?;
    }
    publish_report(&merged, report.as_deref())
}

fn run_until_interrupted(scenario_text: &str, options: &RunOptions) -> anyhow::Result<Summary> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            biased;
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
            result = run_scenario(scenario_text, options) => result,
        }
    });
    // After an interrupt, the checker may still be running.
    runtime.shutdown_background();
    result
}

/// Prints `report`, and returns whether it passed.
fn publish_report(report: &Report, json_path: Option<&Path>) -> anyhow::Result<bool> {
    println!("{report}");
    json_path.map_or(Ok(()), |path| write_json(path, report))?;
    Ok(report.is_passed)
}

fn write_plot(summary_paths: &[PathBuf], output_path: &Path) -> anyhow::Result<()> {
    let run = MergedRun::new(read_summaries(summary_paths)?)?;
    write_file(output_path, LatencyPlot::new(&run).to_string())
}

fn print_slots(summary_paths: &[PathBuf]) -> anyhow::Result<()> {
    let run = MergedRun::new(read_summaries(summary_paths)?)?;
    Ok(write!(std::io::stdout(), "{}", SlotTable(&run))?)
}

fn print_phases(summary_paths: &[PathBuf]) -> anyhow::Result<()> {
    Ok(write!(std::io::stdout(), "{}", PhaseTables::new(read_summaries(summary_paths)?)?)?)
}

fn read_summaries(paths: &[PathBuf]) -> anyhow::Result<Vec<Summary>> {
    let read_summary = |path: &PathBuf| {
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
        read().with_context(|| format!("cannot read the summary {}", path.display()))
    };
    paths.iter().map(read_summary).collect()
}

fn write_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    write_file(path, serde_json::to_vec(value)?)
}

fn write_file(path: &Path, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
    fs::write(path, contents).with_context(|| format!("cannot write {}", path.display()))
}
