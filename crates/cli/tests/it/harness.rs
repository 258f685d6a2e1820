//! Runs the binary in a temporary directory.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{Child, Command, Output, Stdio},
    sync::Arc,
    thread::sleep,
    time::{Duration, Instant},
};

use coreguard_protocol::Network;
use coreguard_store::{Identity, OsFileSystem, Store, StoreConfig};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

/// The working directory of commands. Each command is a line of arguments without spaces in them.
pub struct Workspace(TempDir, Vec<(String, String)>);

/// A background command, killed on drop.
pub struct Process(pub Child);

impl Workspace {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap(), Vec::new())
    }

    /// Sets an environment variable of all later commands.
    pub fn set_variable(&mut self, name: &str, value: &str) {
        self.1.push((name.into(), value.into()));
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn read_file(&self, name: &str) -> Vec<u8> {
        fs::read(self.get_path(name)).unwrap()
    }

    pub fn read_text(&self, name: &str) -> String {
        String::from_utf8(self.read_file(name)).unwrap()
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.get_path(name), contents).unwrap();
    }

    pub fn generate_file(&self, name: &str, len: usize) -> Vec<u8> {
        let mut contents = vec![0; len];
        ChaCha8Rng::seed_from_u64(len as u64).fill_bytes(&mut contents);
        self.write_file(name, &contents);
        contents
    }

    pub fn build_command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_coreguard"));
        // No test may use the host's S3 account or proxy.
        for (name, _) in std::env::vars_os() {
            let text = name.to_string_lossy().to_uppercase();
            if text.starts_with("AWS_") || text.ends_with("_PROXY") {
                command.env_remove(name);
            }
        }
        command
            .envs(self.1.clone())
            .args(line.split_whitespace())
            .current_dir(self.0.path())
            .env("TMPDIR", self.0.path());
        command
    }

    pub fn run_command(&self, line: &str) -> Output {
        self.build_command(line).output().unwrap()
    }

    /// Runs a command that must succeed, and returns its standard output.
    pub fn run_text(&self, line: &str) -> String {
        let output = self.run_command(line);
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn run_json(&self, line: &str) -> Value {
        serde_json::from_str(&self.run_text(&format!("{line} --json"))).unwrap()
    }

    pub fn assert_failure(&self, line: &str, expected_code: i32, expected_message: &str) {
        let output = self.run_command(line);
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(expected_code), "{line}: {message}");
        assert!(message.contains(expected_message), "{line}: {message}");
        assert!(output.stdout.is_empty(), "{line}");
    }

    pub fn spawn_command(&self, line: &str) -> Process {
        Process(
            self.build_command(line).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap(),
        )
    }

    /// Starts a devnet in `net`, and waits for its `ready` line.
    pub fn start_devnet(&self, options: &str) -> Process {
        self.start_service(&format!("devnet --dir net {options}")).0
    }

    /// Starts a command, and returns its `ready` line.
    pub fn start_service(&self, line: &str) -> (Process, String) {
        let mut command = self.build_command(line);
        let mut process = Process(command.stdout(Stdio::piped()).spawn().unwrap());
        let mut line = String::new();
        BufReader::new(process.0.stdout.take().unwrap()).read_line(&mut line).unwrap();
        assert!(line.starts_with("ready"), "{line:?}");
        (process, line)
    }

    /// Opens the store of each validator of the stopped devnet.
    pub fn open_stores(&self) -> Vec<Store> {
        let network = Network::from_json(&self.read_text("net/network.json")).unwrap();
        let mut stores = Vec::new();
        for (index, validator) in network.first_record().roster.validators.iter().enumerate() {
            let config = StoreConfig {
                directory: self.get_path(&format!("net/validator-{index}/data")),
                identity: Identity {
                    network_id: network.id(),
                    validator_key: validator.ed25519.into(),
                },
                retention_slots: network.parameters().retention_slots,
            };
            stores.push(Store::open(Arc::new(OsFileSystem), config).unwrap());
        }
        stores
    }

    pub fn get_validator_pid(&self, index: u16) -> Pid {
        Pid::from_raw(self.read_text(&format!("net/validator-{index}/pid")).trim().parse().unwrap())
            .unwrap()
    }

    /// Sends SIGKILL to validators of the devnet, and waits until they have ended.
    pub fn kill_validators(&self, indices: impl IntoIterator<Item = u16>) {
        let pids: Vec<_> = indices.into_iter().map(|index| self.get_validator_pid(index)).collect();
        pids.iter().for_each(|&pid| kill_process(pid, Signal::KILL).unwrap());
        wait_until(|| pids.iter().all(|&pid| rustix::process::test_kill_process(pid).is_err()));
    }
}

impl Process {
    /// Sends `signal`, and returns whether the process then exited with status 0.
    pub fn stop(mut self, signal: Signal) -> bool {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        self.0.wait().unwrap().success()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub fn get_text<'a>(value: &'a Value, name: &str) -> &'a str {
    value[name].as_str().unwrap()
}

pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not hold within {WAIT_TIMEOUT:?}");
        sleep(Duration::from_millis(20));
    }
}
