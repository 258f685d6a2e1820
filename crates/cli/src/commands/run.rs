//! `coreguard run`.

use std::{
    fmt::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use coreguard_client::{LocalRun, PackageBuilder};
use coreguard_coding::Exports;
use coreguard_protocol::SegmentTreeRoot;
use coreguard_refine::{Fault, ProgramLog, PvmRun, WorkError};
use serde_json::{Value, json};

use crate::{
    inputs::read_bytes,
    output::{Report, check_output, write_output},
};

const LOG_LEVELS: [&str; 5] = ["error", "warn", "info", "debug", "trace"];

#[derive(clap::Args)]
pub struct Args {
    /// The PVM program, as `cargo jam-build` writes it
    #[arg(long, value_name = "FILE.jam")]
    program: PathBuf,
    /// The file with the program's payload
    #[arg(long, value_name = "FILE")]
    payload: Option<PathBuf>,
    /// The program's extrinsic 0
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
    /// The segments to import, concatenated: a multiple of 4,104 bytes
    #[arg(long, value_name = "FILE")]
    imports: Option<PathBuf>,
    /// Where to write the exported segments, concatenated
    #[arg(long, value_name = "FILE")]
    exports: Option<PathBuf>,
}

pub fn run(args: Args, is_json: bool) -> Result<Report> {
    if let Some(path) = &args.exports {
        let inputs = [&args.payload, &args.file, &args.imports].into_iter().flatten();
        check_output(path, &Vec::from_iter(inputs.chain([&args.program]).map(PathBuf::as_path)))?;
    }
    let builder = read_program(&args.program, args.payload.as_deref(), args.file.as_deref())?;
    let imports = args.imports.map(|path| read_bytes(&path, PackageBuilder::max_file_len()));
    let imports =
        Exports::new(imports.transpose()?.unwrap_or_default()).context("invalid --imports")?;
    let root = SegmentTreeRoot::from(imports.root());
    let builder =
        (0..imports.count() as u16).fold(builder, |builder, index| builder.import(root, index));
    let LocalRun { run, exports, elapsed } = builder.build()?.run_program(&imports)?;

    let (exports, failure) = (Exports::new(exports.into())?, Failure::from_run(&run));
    if let (Some(path), None) = (&args.exports, &failure) {
        write_output(path, exports.data())?;
    }
    let output = run.result.as_ref().ok().filter(|_| failure.is_none());
    let result = failure.as_ref().map_or("Ok".into(), |failure| format!("{:?}", failure.error));
    let report = Report::default()
        .with("result", result)
        .with("output", output.map(|bytes| format!("0x{}", hex::encode(bytes))))
        .with("export_count", run.export_count)
        .with("segments_root", output.map(|_| format!("0x{}", hex::encode(exports.root()))))
        .with("gas_used", run.gas_used)
        .with("elapsed_ms", elapsed.as_millis() as u64);
    let mut text = format_log(&run.log) + &report.to_string();
    if let Some(Ok(output)) =
        output.filter(|bytes| !bytes.is_empty()).map(|bytes| str::from_utf8(bytes))
    {
        writeln!(text, "output_text    {output:?}")?;
    }
    let log = (run.log.entries.iter())
        .map(|(level, bytes)| json!({ "level": get_level_name(*level), "text": String::from_utf8_lossy(bytes) }));
    let diagnosis = failure.as_ref().map(|Failure { cause, message, program_counter, .. }| {
        json!({ "cause": cause, "message": message, "program_counter": program_counter })
    });
    let report = (report.with("diagnosis", diagnosis).with("log", Value::from_iter(log)))
        .with("dropped_log_count", run.log.dropped_count);
    report.with_text(text).print(is_json)?;
    match failure {
        Some(failure) => bail!("the program failed: {}", failure.message),
        None => Ok(Report::default()),
    }
}

/// Returns a package that runs `program`.
pub fn read_program(
    program: &Path,
    payload: Option<&Path>,
    file: Option<&Path>,
) -> Result<PackageBuilder> {
    let max_len = PackageBuilder::max_input_len();
    let mut builder = PackageBuilder::pvm(read_bytes(program, max_len)?);
    if let Some(path) = payload {
        builder = builder.payload(&read_bytes(path, max_len)?);
    }
    if let Some(path) = file {
        builder = builder.extrinsic(read_bytes(path, max_len)?);
    }
    Ok(builder)
}

/// Why a report would have an error for a run, even with the right export count.
pub struct Failure {
    error: WorkError,
    cause: &'static str,
    pub message: String,
    program_counter: Option<u32>,
}

impl Failure {
    pub fn from_run(run: &PvmRun) -> Option<Self> {
        let max_len = jam_types::max_report_elective_data() as usize;
        let diagnosis = match &run.result {
            Ok(output) if output.len() <= max_len => return None,
            Ok(_) => {
                let message = format!("its output exceeds {max_len} bytes");
                let error = WorkError::OutputOversize;
                return Some(Self { error, cause: "output", message, program_counter: None });
            }
            Err(diagnosis) => diagnosis,
        };
        let cause = match diagnosis.fault {
            Fault::RustPanic { .. } => "panic",
            Fault::StackOverflow { .. } => "stack",
            Fault::MemoryAccess { .. }
            | Fault::HostCallMemory { .. }
            | Fault::MemoryLimit
            | Fault::HeapExhausted { .. } => "memory",
            Fault::Trap => "trap",
            Fault::OutOfGas | Fault::HostCallLimit => "gas",
            Fault::MalformedCode | Fault::NoMetadata | Fault::CodeOversize => "code",
        };
        let (error, program_counter) = (diagnosis.fault.to_work_error(), diagnosis.program_counter);
        Some(Self { error, cause, message: diagnosis.to_string(), program_counter })
    }
}

fn get_level_name(level: u64) -> &'static str {
    LOG_LEVELS[level.min(LOG_LEVELS.len() as u64 - 1) as usize]
}

/// Quotes each message, so that it cannot control the terminal.
fn format_log(log: &ProgramLog) -> String {
    let notice =
        (log.dropped_count > 0).then(|| format!("({} earlier log messages)\n", log.dropped_count));
    let lines = log.entries.iter().map(|(level, bytes)| {
        format!("{:5}  {:?}\n", get_level_name(*level), String::from_utf8_lossy(bytes))
    });
    notice.into_iter().chain(lines).collect()
}
