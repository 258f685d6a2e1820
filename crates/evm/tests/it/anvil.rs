//! A local EVM node with Ethereum's rules.

use std::{
    env::consts::ARCH,
    io::{self, BufRead, BufReader},
    process::{Child, Command, Stdio},
    thread,
};

/// The first of anvil's funded accounts.
pub const ACCOUNT_KEY: &str = "0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80";

/// It is killed on drop.
pub struct Anvil {
    process: Child,
    pub url: String,
}

impl Anvil {
    pub fn start(hardfork: &str) -> Self {
        // The package's launcher would leave this binary running after SIGKILL.
        let path = format!(
            "{}/../../contracts/node_modules/@foundry-rs/anvil-linux-{}/bin/anvil",
            env!("CARGO_MANIFEST_DIR"),
            if ARCH == "aarch64" { "arm64" } else { "amd64" }
        );
        let mut process = Command::new(path)
            .args(["--port", "0", "--hardfork", hardfork, "--enable-tx-gas-limit"])
            .stdout(Stdio::piped())
            .spawn()
            .expect("anvil is missing; run `npm ci` in contracts");
        let mut output = BufReader::new(process.stdout.take().unwrap());
        let parse_url =
            |line: String| Some(format!("http://{}", line.strip_prefix("Listening on ")?));
        let url = (&mut output).lines().map(Result::unwrap).find_map(parse_url).unwrap();
        thread::spawn(move || io::copy(&mut output, &mut io::sink()));
        Self { process, url }
    }
}

impl Drop for Anvil {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
