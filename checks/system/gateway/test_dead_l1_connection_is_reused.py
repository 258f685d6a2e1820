"""The connection of a strict gateway to its HTTPS L1 node loses all packets, as after a NAT reset.

New connections work at once, so at most one get may fail. In the control, the L1 node offers only
HTTP/1.1 instead of HTTP/2, and has the same fault.
"""

import os
import shutil
import time

import pytest

from support import IS_CONTROL, require, require_within, run_checked
from support.gateways import READER_PORT, WRITER_OPTIONS, WRITER_PORT, get_input, put_input
from support.stores import STORE_PORT

SERVER = """
const [port, protocol] = process.argv.slice(1), fs = require("fs");
const options = { key: fs.readFileSync("l1.key"), cert: fs.readFileSync("l1.pem") };
function handleRequest(request, response) {
  let body = "";
  request.on("data", (chunk) => (body += chunk)).on("end", () => {
    fs.writeFileSync("client.port", `${request.socket.remotePort}`);
    const result = { timestamp: `0x${Math.floor(Date.now() / 1000).toString(16)}` };
    response.end(JSON.stringify({ jsonrpc: "2.0", id: JSON.parse(body).id, result }));
  });
}
const library = require(protocol), create = library.createSecureServer ?? library.createServer;
create(options, handleRequest).listen(port, "127.0.0.1", () => console.log("listening"));
"""
QUERY = "?l1_inclusion_block_number=1"


def start_l1_node(cluster):
    if not shutil.which("node"):
        pytest.skip("needs Node.js")
    request = "openssl req -x509 -newkey rsa:2048 -nodes -days 2"
    for options in (
        "-subj /CN=ca -keyout ca.key -out ca.pem",
        "-subj /CN=l1 -keyout l1.key -out l1.pem -CA ca.pem -CAkey ca.key"
        " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE",
    ):
        run_checked(*f"{request} {options}".split(), cwd=cluster.directory, capture_output=True)
    os.environ["SSL_CERT_FILE"] = str(cluster.directory / "ca.pem")
    log_path = cluster.directory / "l1.log"
    command = ["node", "-e", SERVER, STORE_PORT, "https" if IS_CONTROL else "http2"]
    cluster.spawn_process(command, log_path)
    require_within(lambda: "listening" in log_path.read_text(), 30, "the L1 node listens")


def drop_packets(port):
    rules = f"tcp sport {port} drop\ntcp dport {port} drop\n"
    table = f"table inet l1 {{\nchain input {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n"
    run_checked("nft", "-f", "-", input=table)


def test_dead_l1_connection_is_reused(cluster):
    cluster.start()
    start_l1_node(cluster)
    cluster.start_gateway(WRITER_PORT, *WRITER_OPTIONS)
    options = ["--strict-from", "1", "--l1-rpc-url", f"https://127.0.0.1:{STORE_PORT}"]
    cluster.start_gateway(READER_PORT, *options)
    commitment = put_input(b"batch")
    require(get_input(commitment, query=QUERY) == (200, b"batch"), "the first get has failed")
    drop_packets(int((cluster.directory / "client.port").read_text()))
    statuses, start_time = [], time.monotonic()
    while len(statuses) < 3 and 200 not in statuses:
        statuses.append(get_input(commitment, query=QUERY)[0])
    elapsed_secs = time.monotonic() - start_time
    assert 200 in statuses[:2], f"the gets have the statuses {statuses} in {elapsed_secs:.0f} s"
