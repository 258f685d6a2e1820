//! Saves the cursor of `follow` only behind the lines that have left the pipe or Unix socket of
//! standard output. The kernel discards the others when the reader exits. A regular file must be
//! synced, or a power loss could keep the cursor and lose its lines.
//!
//! After SIGINT or SIGTERM, `follow` waits until the pipe is read or closed. If the reader pauses
//! for 5 s, it exits with 1, and the next run repeats the unread lines. In a pipe, only a line that
//! exceeds its capacity can be left incomplete. In a file, a full disk or a power loss can cut the
//! last line. If the next run can read that file through `/proc`, it ends that line and prints it
//! again in full.

use std::{
    collections::VecDeque,
    fs::File,
    io::{
        ErrorKind::{NotFound, PermissionDenied},
        Stdout,
    },
    mem,
    os::{
        fd::{AsFd, AsRawFd},
        unix::fs::FileExt,
    },
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::{FileType, fdatasync, fstat},
    io::{ioctl_fionread, write},
    ioctl::{Getter, Opcode, ioctl},
    net::{AddressFamily, sockopt::socket_domain},
};

use crate::{cursor_file::CursorFile, process::Cleanup};

/// The kernel has no event for a pipe that was drained.
pub const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long an exit waits for a reader that reads nothing. Supervisors often kill after 10 s.
const READER_TIMEOUT: Duration = Duration::from_secs(5);
/// A write of up to `PIPE_BUF` bytes to a pipe is atomic.
const MAX_ATOMIC_LEN: usize = 4_096;
/// A pipe of the default size takes this many bytes, however writes have fragmented its pages.
const MIN_PIPE_CAPACITY: u64 = 28 << 10;

/// What the kernel tells about the unread bytes of standard output.
#[derive(Clone, Copy, PartialEq, Eq)]
enum OutputKind {
    /// Their count.
    Pipe,
    /// Only whether there are any, so one line is written at a time.
    UnixSocket,
    RegularFile,
    Other,
}

/// A cursor file, and the cursors that wait for the reader of standard output.
pub struct Delivery<Output = Stdout> {
    file: CursorFile,
    output: Output,
    output_kind: OutputKind,
    written_len: u64,
    last_line_len: u64,
    /// Each cursor with the length of the output that precedes it.
    pending: VecDeque<(u64, String)>,
}

impl<Output: AsFd> Delivery<Output> {
    pub fn new(file: CursorFile, output: Output) -> Result<Self> {
        let output_kind = match FileType::from_raw_mode(fstat(&output)?.st_mode) {
            FileType::Fifo => OutputKind::Pipe,
            FileType::Socket if socket_domain(&output)? == AddressFamily::UNIX => {
                OutputKind::UnixSocket
            }
            FileType::RegularFile => OutputKind::RegularFile,
            _ => OutputKind::Other,
        };
        if output_kind == OutputKind::RegularFile {
            let path = Path::new("/proc/self/fd").join(output.as_fd().as_raw_fd().to_string());
            terminate_last_line(&output, &path)
                .context("cannot end the last line of standard output")?;
        }
        Ok(Self {
            file,
            output,
            output_kind,
            written_len: 0,
            last_line_len: 0,
            pending: VecDeque::new(),
        })
    }

    /// Returns how many bytes the reader has not read. For a socket, it counts whole lines.
    fn get_unread_len(&self) -> Result<u64> {
        Ok(match self.output_kind {
            OutputKind::Pipe => ioctl_fionread(&self.output)?,
            // A close sets the error before it discards the unread data, so the error is read last.
            OutputKind::UnixSocket
                if has_queued_data(&self.output)? || is_stdout_closed(&self.output)? =>
            {
                self.last_line_len
            }
            _ => 0,
        })
    }

    /// Returns whether the pipe can take `line_len` bytes at once, or is empty. A socket must be empty.
    fn has_capacity(&self, line_len: usize) -> Result<bool> {
        Ok(match self.output_kind {
            // A writable pipe has a free page.
            OutputKind::Pipe if line_len <= MAX_ATOMIC_LEN => {
                has_event(&self.output, PollFlags::OUT)?
            }
            OutputKind::Pipe => {
                self.get_unread_len()? <= MIN_PIPE_CAPACITY.saturating_sub(line_len as u64)
            }
            OutputKind::UnixSocket => self.get_unread_len()? == 0,
            OutputKind::RegularFile | OutputKind::Other => true,
        })
    }

    /// Waits until a write of `line_len` bytes does not block. A blocked write would delay SIGINT and
    /// SIGTERM, and an exit during it could leave a part of the line.
    pub async fn wait_for_capacity(&mut self, line_len: usize) -> Result<()> {
        let mut delay = Duration::from_millis(1);
        while line_len > 0 && !self.has_capacity(line_len)? && !is_stdout_closed(&self.output)? {
            tokio::time::sleep(delay).await;
            delay = POLL_INTERVAL.min(2 * delay);
            self.save_delivered()?;
        }
        Ok(())
    }

    /// Adds the `cursor` that follows `line_len` more bytes of output.
    pub fn add_cursor(&mut self, line_len: usize, cursor: String) -> Result<()> {
        if self.output_kind == OutputKind::RegularFile && line_len > 0 {
            fdatasync(&self.output).context("cannot sync standard output")?;
        }
        self.written_len += line_len as u64;
        if line_len == 0 {
            self.pending.pop_back();
        } else {
            self.last_line_len = line_len as u64;
        }
        self.pending.push_back((self.written_len, cursor));
        self.save_delivered()
    }

    /// Saves the last cursor whose lines have all been read.
    pub fn save_delivered(&mut self) -> Result<()> {
        let read_len = self.written_len.saturating_sub(self.get_unread_len()?);
        let delivered_count = self.pending.partition_point(|(len, _)| *len <= read_len);
        match self.pending.drain(..delivered_count).next_back() {
            Some((_, cursor)) => self.file.save(&cursor).context("cannot write --cursor"),
            None => Ok(()),
        }
    }

    /// Waits while the reader takes the remaining lines, and saves its position. It fails if the
    /// reader pauses, since that may still read lines which the next run repeats.
    pub fn finish(mut self) -> Result<()> {
        let _cleanup = Cleanup::begin();
        let (mut unread_len, mut deadline) = (u64::MAX, Instant::now());
        loop {
            let is_closed = is_stdout_closed(&self.output)?;
            self.save_delivered()?;
            if is_closed || self.pending.is_empty() {
                return Ok(());
            }
            if mem::replace(&mut unread_len, self.get_unread_len()?) > unread_len {
                deadline = Instant::now() + READER_TIMEOUT;
            }
            ensure!(
                Instant::now() < deadline,
                "the pipe of standard output has {unread_len} unread bytes, whose packages the next \
                 run with this --cursor prints again"
            );
            thread::sleep(POLL_INTERVAL);
        }
    }
}

/// Returns whether the Unix socket of standard output has sent data that its peer has not read.
#[allow(unsafe_code, reason = "rustix does not wrap SIOCOUTQ")]
fn has_queued_data(stdout: impl AsFd) -> Result<bool> {
    const SIOCOUTQ: Opcode = libc::TIOCOUTQ as Opcode;
    // SAFETY: SIOCOUTQ writes one `int` and reads nothing.
    Ok(unsafe { ioctl(stdout, Getter::<SIOCOUTQ, libc::c_int>::new()) }? > 0)
}

/// Returns whether standard output is a pipe without a reader, or a socket that its reader closed
/// with unread data.
fn is_stdout_closed(stdout: impl AsFd) -> Result<bool> {
    has_event(stdout, PollFlags::ERR)
}

/// As [`is_stdout_closed`], but also for a socket that its reader has closed after reading everything.
pub fn has_reader_left(stdout: impl AsFd) -> Result<bool> {
    Ok(is_stdout_closed(&stdout)? || has_event(&stdout, PollFlags::HUP)?)
}

fn has_event(stdout: impl AsFd, event: PollFlags) -> Result<bool> {
    let mut descriptors = [PollFd::new(&stdout, event)];
    poll(&mut descriptors, Some(&Timespec::default()))?;
    Ok(descriptors[0].revents().contains(event))
}

/// Appends a newline if a full disk or a power loss has cut the last line of the regular file
/// `stdout` at `path`. The cursor has not passed that line, and its repetition must not continue it.
fn terminate_last_line(stdout: impl AsFd, path: &Path) -> Result<()> {
    let Some(offset) = u64::try_from(fstat(&stdout)?.st_size)?.checked_sub(1) else {
        return Ok(());
    };
    // Standard output is usually open only for writing.
    let file = match File::open(path) {
        // A supervisor can open a file that this user may not read, and a sandbox may lack /proc.
        Err(error) if matches!(error.kind(), PermissionDenied | NotFound) => return Ok(()),
        result => result?,
    };
    let mut last_byte = [0];
    file.read_exact_at(&mut last_byte, offset)?;
    if last_byte != *b"\n" {
        write(&stdout, b"\n")?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn cursor_is_not_saved_before_the_output_file_is_synced() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("cursor");
        // This is a regular file whose sync always fails.
        let output = File::open("/proc/self/status").unwrap();
        let mut delivery =
            Delivery::new(CursorFile::open::<coreguard_client::Cursor>(&path).unwrap().0, output)
                .unwrap();
        let result = delivery.add_cursor(100, "cursor".into());
        delivery.finish().unwrap();
        assert!(result.is_err() && !path.exists());
    }

    #[test]
    fn incomplete_line_of_the_output_file_is_terminated() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("output");
        for (contents, expected) in [("", ""), ("{}\n", "{}\n"), ("{}\n{", "{}\n{\n")] {
            std::fs::write(&path, contents).unwrap();
            let output = File::options().append(true).open(&path).unwrap();
            let cursor_file =
                CursorFile::open::<coreguard_client::Cursor>(&directory.path().join("cursor"))
                    .unwrap()
                    .0;
            Delivery::new(cursor_file, output).unwrap();
            assert_eq!(std::fs::read_to_string(&path).unwrap(), expected);
        }
    }

    #[test]
    fn output_file_without_a_path_is_accepted() {
        let (directory, output) = (tempfile::tempdir().unwrap(), tempfile::tempfile().unwrap());
        write(&output, b"{}\n").unwrap();
        terminate_last_line(&output, &directory.path().join("missing")).unwrap();
        assert_eq!(output.metadata().unwrap().len(), 3);
    }

    #[tokio::test]
    async fn short_line_waits_for_a_full_pipe_without_blocking() {
        let directory = tempfile::tempdir().unwrap();
        let cursor_file =
            CursorFile::open::<coreguard_client::Cursor>(&directory.path().join("cursor"))
                .unwrap()
                .0;
        let (mut reader, writer) = std::io::pipe().unwrap();
        rustix::io::ioctl_fionbio(&writer, true).unwrap();
        while write(&writer, &[0; MAX_ATOMIC_LEN]).is_ok() {}
        let mut delivery = Delivery::new(cursor_file, writer).unwrap();
        assert!(delivery.wait_for_capacity(100).now_or_never().is_none());
        reader.read_exact(&mut [0; MAX_ATOMIC_LEN]).unwrap();
        delivery.wait_for_capacity(100).now_or_never().unwrap().unwrap();
    }
}
