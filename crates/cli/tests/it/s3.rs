//! A MinIO server on loopback.

use std::{
    fs,
    net::{SocketAddr, TcpStream},
    process::{Command, Stdio},
};

use crate::{
    harness::{Process, Workspace, wait_until},
    http::get_path,
    operator::reserve_address,
};

pub const BUCKET: &str = "history";
const ACCESS_KEY_ID: &str = "coreguard";
const SECRET_ACCESS_KEY: &str = "coreguard-test";

/// Its objects are in the directory `minio` of a workspace, and outlast it.
pub struct S3Server {
    pub address: SocketAddr,
    _process: Process,
}

impl S3Server {
    /// Also gives the server's address and credentials to each later command of `workspace`.
    pub fn start(workspace: &mut Workspace) -> Self {
        let address = reserve_address();
        workspace.set_variable("AWS_ENDPOINT_URL", &format!("http://{address}"));
        workspace.set_variable("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID);
        workspace.set_variable("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY);
        Self::start_at(workspace, address)
    }

    pub fn start_at(workspace: &Workspace, address: SocketAddr) -> Self {
        let directory = workspace.get_path("minio");
        fs::create_dir_all(directory.join(BUCKET)).unwrap();
        let process = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../.minio/bin/minio"))
            .args(["server", "--quiet", "--address", &address.to_string()])
            .arg(directory)
            .env_clear()
            .env("HOME", workspace.get_path("minio-home"))
            .envs([("MINIO_ROOT_USER", ACCESS_KEY_ID), ("MINIO_ROOT_PASSWORD", SECRET_ACCESS_KEY)])
            .envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")])
            .stdout(Stdio::null())
            .spawn()
            .expect(
                "MinIO is missing; run `micromamba create -p ./.minio -c conda-forge minio-server`",
            );
        let _process = Process(process);
        wait_until(|| {
            TcpStream::connect(address).is_ok()
                && get_path(address, "/minio/health/cluster").status == 200
        });
        Self { address, _process }
    }
}
