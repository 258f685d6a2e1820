//! What commands print and write.

use std::{
    fmt::{self, Display},
    fs::{File, Metadata},
    io::{self, Write},
    os::{fd::AsFd, unix::fs::MetadataExt},
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use coreguard_client::{FileProgress, files};
use coreguard_protocol::{codec::Encode, hex::to_hex};
use coreguard_runtime::format_unreadable_path;
use rustix::fs::{Stat, fstat, stat};
use serde_json::Value;

use crate::inputs::STANDARD_STREAM;

/// Set once an output file was written to standard output. The report then goes to standard error.
static IS_STDOUT_TAKEN: AtomicBool = AtomicBool::new(false);

/// A command's result: named values, printed as aligned lines or as one JSON object.
#[derive(Default)]
#[must_use]
pub struct Report {
    fields: Vec<(&'static str, Value)>,
    /// Replaces the aligned lines.
    text: Option<String>,
}

impl Report {
    /// Adds a field, or replaces its value.
    pub fn with(mut self, name: &'static str, value: impl Into<Value>) -> Self {
        match self.fields.iter_mut().find(|(other, _)| *other == name) {
            Some((_, old_value)) => *old_value = value.into(),
            None => self.fields.push((name, value.into())),
        }
        self
    }

    pub fn with_hex(self, name: &'static str, value: &impl Encode) -> Self {
        self.with(name, to_hex(value))
    }

    /// Sets what is printed without `--json`.
    pub fn with_text(self, text: String) -> Self {
        Self { text: Some(text), ..self }
    }

    pub fn into_json(self) -> Value {
        self.fields.into_iter().collect()
    }

    pub fn print(self, is_json: bool) -> Result<()> {
        match (self.fields.is_empty(), is_json) {
            (true, _) => Ok(()),
            (false, true) => print_text(format_args!("{}\n", self.into_json())),
            (false, false) => print_text(self),
        }
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(text) = &self.text {
            return formatter.write_str(text);
        }
        let width = self.fields.iter().map(|(name, _)| name.len()).max().unwrap_or(0);
        self.fields.iter().try_for_each(|(name, value)| match value {
            Value::String(text) => writeln!(formatter, "{name:width$}  {text}"),
            Value::Null => writeln!(formatter, "{name:width$}  -"),
            value => writeln!(formatter, "{name:width$}  {value}"),
        })
    }
}

/// Writes to standard output. A reader that has closed its pipe is not an error.
pub fn print_text(text: impl Display) -> Result<()> {
    if IS_STDOUT_TAKEN.load(Ordering::Relaxed) {
        print_progress(text.to_string().trim_end());
        return Ok(());
    }
    write_stdout(&text.to_string()).map(drop)
}

/// Writes to standard output, and returns whether its reader is still there.
pub fn write_stdout(text: &str) -> Result<bool> {
    match io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
        result => result.map(|()| true).context("cannot write to standard output"),
    }
}

/// Writes a line to standard error. Unlike `eprintln!`, it does not panic if that is closed.
pub fn print_progress(line: impl Display) {
    // One write, so that the lines of concurrent commands do not interleave.
    let _ = io::stderr().write_all(format!("{line}\n").as_bytes());
}

/// Prints how many bytes of a file are in `state`.
pub fn print_file_progress(state: &str, FileProgress { completed_len, total_len }: FileProgress) {
    let percentage = (100 * completed_len).checked_div(total_len).unwrap_or(100);
    print_progress(format_args!("{state} {completed_len} of {total_len} bytes ({percentage}%)"));
}

/// Formats `error` and its causes, except a cause that the text before it already quotes.
pub fn format_error(error: &anyhow::Error) -> String {
    coreguard_runtime::format_error(error.as_ref())
}

/// Formats a time since the Unix epoch as in RFC 3339.
pub fn format_time(time: Duration) -> String {
    jiff::Timestamp::from_second(time.as_secs() as i64).unwrap_or(jiff::Timestamp::MAX).to_string()
}

/// Checks, before any work is done, that `path` can be written, and is not a key file, a network
/// file or one of `inputs`.
pub fn check_output(path: &Path, inputs: &[&Path]) -> Result<()> {
    let is_input = |output| {
        inputs.iter().any(|input| identify_regular_file(input, io::stdin()) == Some(output))
    };
    if identify_regular_file(path, io::stdout()).is_some_and(is_input) {
        bail!("cannot write {}: it is also an input of this command", path.display());
    }
    if is_stream(path) {
        return Ok(());
    }
    files::check_writable(path).with_context(|| format!("cannot write {}", path.display()))
}

/// Returns the device and inode of a regular file at `path`, or behind `stream` if `path` is `-`.
fn identify_regular_file(path: &Path, stream: impl AsFd) -> Option<(u64, u64)> {
    let metadata = match path == STANDARD_STREAM {
        true => stream.as_fd().try_clone_to_owned().and_then(|fd| File::from(fd).metadata()),
        false => path.metadata(),
    };
    metadata.ok().filter(Metadata::is_file).map(|metadata| (metadata.dev(), metadata.ino()))
}

/// Returns whether `path` names an open descriptor, whose file must be appended to and not replaced.
pub fn is_stream(path: &Path) -> bool {
    let prefixes = ["/dev/stdout", "/dev/stderr", "/dev/fd", "/proc/self/fd"];
    is_stdout(path) || prefixes.iter().any(|prefix| path.starts_with(prefix))
}

fn is_stdout(path: &Path) -> bool {
    let identify = |stat: Stat| (stat.st_dev, stat.st_ino);
    path == STANDARD_STREAM
        || stat(path).is_ok_and(|file| fstat(io::stdout()).map(identify) == Ok(identify(file)))
}

/// Opens the [stream](is_stream) that `path` names, without a buffer.
pub fn open_stream(path: &Path) -> io::Result<File> {
    if !is_stdout(path) {
        return File::options().append(true).open(path);
    }
    IS_STDOUT_TAKEN.store(true, Ordering::Relaxed);
    io::stdout().as_fd().try_clone_to_owned().map(File::from)
}

fn write_stream(path: &Path, contents: &[u8]) -> io::Result<()> {
    open_stream(path)?.write_all(contents)
}

/// Replaces the file at `path` atomically, or writes to the stream that it names.
pub fn write_output(path: &Path, contents: &[u8]) -> Result<()> {
    let write = if is_stream(path) { write_stream } else { files::replace_file };
    write(path, contents).with_context(|| format!("cannot write {}", path.display()))
}

/// Writes a file that must not exist yet, or standard output.
pub fn create_output(path: &Path, contents: &str, mode: u32) -> Result<()> {
    if path == STANDARD_STREAM {
        return write_output(path, contents.as_bytes());
    }
    match files::create_file(path, contents.as_bytes(), mode) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            bail!(
                "cannot create {}: it exists and is never overwritten; choose another path",
                path.display()
            )
        }
        result => result.with_context(|| format!("cannot create {}", format_unreadable_path(path))),
    }
}
