//! Deletes the validators' data however the runner ends, even by SIGKILL.

use std::{
    fs,
    io::{self, PipeWriter},
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, Stdio},
};

/// A process that deletes a directory once every holder of a pipe's writing end is gone.
#[derive(Debug)]
pub(super) struct CleanupProcess {
    process: Child,
    lease: Option<PipeWriter>,
}

impl CleanupProcess {
    /// Creates `directory`, which must not exist, so that only the run's own data is deleted.
    pub fn create_directory(directory: &Path) -> io::Result<Self> {
        fs::create_dir(directory).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot create {}: {error}", directory.display()))
        })?;
        let (reader, writer) = io::pipe()?;
        let process = Command::new("sh")
            .args(["-c", r#"trap '' HUP INT TERM; read -r line; exec rm -rf -- "$0""#])
            .arg(directory)
            .stdin(reader)
            .stdout(Stdio::null())
            // A signal to the runner's process group must not reach it.
            .process_group(0)
            .spawn()?;
        Ok(Self { process, lease: Some(writer) })
    }

    /// Returns a descriptor that postpones the deletion for as long as any process holds it.
    pub fn clone_lease(&self) -> io::Result<PipeWriter> {
        self.lease.as_ref().expect("only drop takes the lease").try_clone()
    }
}

impl Drop for CleanupProcess {
    fn drop(&mut self) {
        self.lease = None;
        // `rm` reports its own errors.
        let _ = self.process.wait();
    }
}
