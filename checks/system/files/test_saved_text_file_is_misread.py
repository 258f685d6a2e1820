"""A cursor file, an account key or a journal is saved as other programs save text.

The control saves each one with UTF-8 and line feeds.
"""

import json
import subprocess

import pytest

from support import BINARY, IS_CONTROL, require
from support.evm_node import ACCOUNT_KEY, get_chain_options, start_anvil


def follow_once(cluster, line_count):
    command = [BINARY, "follow", "--network", "network.json", "--core", 0, "--json"]
    streams = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    process = cluster.open_process([*command, "--cursor", "cursor"], text=True, **streams)
    lines = [process.stdout.readline() for _ in range(line_count)]
    process.terminate()
    return [json.loads(line) for line in lines if line], process.communicate()[1]


def test_cursor_file_with_byte_order_mark_is_refused(cluster):
    cluster.start()
    for name in ("first", "second"):
        cluster.publish_file(name).require_success()
    (first, second), _ = follow_once(cluster, 2)
    encoding = "utf-8" if IS_CONTROL else "utf-8-sig"
    (cluster.directory / "cursor").write_text(f"{first['cursor']}\n", encoding)
    lines, errors = follow_once(cluster, 1)
    assert [line["package_hash"] for line in lines] == [second["package_hash"]], errors


def test_account_key_with_byte_order_mark_is_refused(cluster):
    cluster.start()
    start_anvil(cluster)
    encoding = "utf-8" if IS_CONTROL else "utf-8-sig"
    (cluster.directory / "account.key").write_text(f"{ACCOUNT_KEY}\n", encoding)
    options = [*get_chain_options(), "--account-key", "account.key"]
    result = cluster.run_client("evm", "deploy", *options)
    assert result.status == 0, result.last_error


CHAIN_SCRIPT = """
import asyncio, sys
from coreguard import ChainSubmitter, Client, Network, load_key

async def main():
    async with Client(Network.load("network.json")) as client:
        key = load_key("builder-0.key")
        async with ChainSubmitter(client, key, 0, journal_path="journal") as chain:
            await (await chain.submit_block(sys.argv[1].encode()))

asyncio.run(main())
"""
WORK_SCRIPT = """
import asyncio
from coreguard import Client, Journal, Network, load_key

async def main():
    async with Client(Network.load("network.json")) as client:
        with Journal("journal") as journal:
            receipt = await client.submit_resumable(load_key("builder-0.key"), 0, b"0", journal)
            print(receipt.report.package_hash.hex())

asyncio.run(main())
"""


def convert_journal(cluster, convert):
    path = cluster.directory / "journal"
    path.write_bytes((bytes if IS_CONTROL else convert)(path.read_bytes()))


@pytest.mark.parametrize(
    "convert", [bytes.rstrip, lambda text: text.replace(b"\n", b"\r\n")], ids=["stripped", "crlf"]
)
def test_saved_journal_does_not_resume(cluster, convert):
    cluster.start()
    first = cluster.run_python(WORK_SCRIPT)
    first.require_success()
    convert_journal(cluster, convert)
    cluster.sleep_slots(2)
    second = cluster.run_python(WORK_SCRIPT)
    assert second.stdout == first.stdout, second.last_error or "the data is published twice"


def test_stripped_chain_journal_allows_fork(cluster):
    cluster.start()
    cluster.run_python(CHAIN_SCRIPT, "block 0").require_success()
    convert_journal(cluster, bytes.rstrip)
    result = cluster.run_python(CHAIN_SCRIPT, "another block 0")
    require(result.status == 0 or "other content" in result.stderr, result.stderr)
    assert result.status != 0, "two different blocks of index 0 are confirmed with one journal"
