//! Embeds the commit in the binary, which may run on hosts that have no repository.

use std::process::Command;

fn run_git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

fn main() {
    let commit = run_git(&["rev-parse", "--short=12", "HEAD"]).unwrap_or("unknown".into());
    println!("cargo::rustc-env=COREGUARD_COMMIT={commit}");
    // The reflog grows whenever HEAD moves.
    let reflog = run_git(&["rev-parse", "--git-path", "logs/HEAD"]);
    println!("cargo::rerun-if-changed={}", reflog.as_deref().unwrap_or("build.rs"));
}
