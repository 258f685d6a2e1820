"""A local EVM node with the verifier, and its feeder."""

import platform

import pytest

from support import BASE_PORT, BINARY, REPOSITORY, require, require_within, send_http_request
from support.gateways import call_json_rpc

WRITER_PORT, READER_PORT, STORE_PORT, ANVIL_PORT, PROXY_PORT = range(
    BASE_PORT + 190, BASE_PORT + 195
)
# The first of anvil's funded accounts.
ACCOUNT_KEY = "0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80"
ACCOUNT_ADDRESS = "0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92266"


def start_anvil(cluster, *options):
    """Also writes `account.key`."""
    architecture = "arm64" if platform.machine() == "aarch64" else "amd64"
    path = REPOSITORY / f"contracts/node_modules/@foundry-rs/anvil-linux-{architecture}/bin/anvil"
    if not path.exists():
        pytest.skip("needs `npm ci` in contracts")
    command = [path, "--port", ANVIL_PORT, "--hardfork", "osaka", *options]
    cluster.spawn_process(command, cluster.directory / "anvil.log")
    (cluster.directory / "account.key").write_text(ACCOUNT_KEY)
    require_within(lambda: send_http_request(ANVIL_PORT, "/")[0] != 0, 30, "anvil listens")


def call_anvil(method, *params):
    reply = call_json_rpc(ANVIL_PORT, "/", method, *params)
    require("error" not in reply, f"{method} failed: {reply}")
    return reply["result"]


def get_chain_options(port=ANVIL_PORT):
    return ["--rpc-url", f"http://127.0.0.1:{port}"]


def deploy_verifier(cluster, *options):
    arguments = ["evm", "deploy", *get_chain_options(), "--account-key", "account.key", *options]
    return cluster.run_client(*arguments).fields["contract"]


def start_feeder(cluster, contract, port=ANVIL_PORT):
    command = [BINARY, "evm", "feed", "--network", "network.json", *get_chain_options(port)]
    options = ["--account-key", "account.key", "--contract", contract, "--interval-secs", 1]
    return cluster.spawn_process([*command, *options], cluster.directory / "feeder.log")


def get_transaction_count(block="latest"):
    return int(call_anvil("eth_getTransactionCount", ACCOUNT_ADDRESS, block), 16)
