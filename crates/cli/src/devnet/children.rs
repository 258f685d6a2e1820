//! The validator processes of a devnet.

use std::{
    collections::BTreeMap,
    env,
    fs::{self, File},
    io::{self, PipeWriter},
    process::{Child, Command, ExitStatus},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use coreguard_protocol::ValIndex;
use tokio::signal::unix::{Signal, SignalKind, signal};

use super::layout::Layout;

const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
const SHUTDOWN_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Running validators. They end when this is dropped, or when this process ends in any way.
pub struct Children {
    running: BTreeMap<ValIndex, Child>,
    /// Every child reads the other end of this pipe, and exits when the kernel closes it. One
    /// shared pipe keeps 1,023 children within the default limit on open files.
    shutdown_pipe: Option<PipeWriter>,
    exit_signal: Signal,
}

impl Children {
    pub fn spawn(layout: &Layout, validator_count: ValIndex) -> Result<Self> {
        let (executable, (reader, writer)) = (env::current_exe()?, io::pipe()?);
        let exit_signal = signal(SignalKind::child())?;
        let mut children =
            Self { running: BTreeMap::new(), shutdown_pipe: Some(writer), exit_signal };
        for index in 0..validator_count {
            let mut spawn_child = || {
                let log =
                    File::options().create(true).append(true).open(layout.get_log_path(index))?;
                let child = Command::new(&executable)
                    .args(["node", "--exit-on-stdin-close", "--config"])
                    .arg(layout.get_config_path(index))
                    .stdin(reader.try_clone()?)
                    .stdout(log.try_clone()?)
                    .stderr(log)
                    .spawn()?;
                let pid = children.running.entry(index).or_insert(child).id();
                fs::write(layout.get_pid_path(index), format!("{pid}\n"))
            };
            spawn_child().with_context(|| format!("cannot start validator {index}"))?;
        }
        Ok(children)
    }

    /// Waits until a validator has ended, and reaps it. It is cancel-safe.
    pub async fn wait_for_exit(&mut self) -> Result<(ValIndex, ExitStatus)> {
        loop {
            for (&index, child) in &mut self.running {
                if let Some(status) = child.try_wait()? {
                    self.running.remove(&index);
                    return Ok((index, status));
                }
            }
            self.exit_signal.recv().await;
        }
    }

    /// Sends SIGKILL to a validator, and waits until it has ended.
    pub fn kill(&mut self, index: ValIndex) -> Result<()> {
        if let Some(mut child) = self.running.remove(&index) {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }
}

impl Drop for Children {
    fn drop(&mut self) {
        self.shutdown_pipe = None;
        let deadline = Instant::now() + SHUTDOWN_TIMEOUT;
        while !self.running.is_empty() && Instant::now() < deadline {
            thread::sleep(SHUTDOWN_POLL_INTERVAL);
            self.running.retain(|_, child| matches!(child.try_wait(), Ok(None)));
        }
        // A paused validator cannot see the pipe close. Everything that it assured is on disk.
        for child in self.running.values_mut() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}
