"""After two transient read errors, a correct leader proposes a second block in the same round.

Validator 5 is a mock that contributes to each round, never votes, and records the proposals. The log
of validator 4 refuses syncs, so round 0 stays undecided after its proposal. Its leader restarts, and
the first two reads of its log fail. The other voters restart normally, and so contribute again. The
leader must not propose another block. In the control only one read fails.
"""

import asyncio
import os
import signal
import time
from collections import defaultdict

from blackbox.wire import compute_hash
from support import BASE_PORT, IS_CONTROL, lying_voter, require, require_within, wait_until

FAILED_READS = "1" if IS_CONTROL else "1..2"
# The tags of `Message::Proposal` and of an absent round certificate, and the length of a `Header`.
ROUND_ZERO_PROPOSAL, HEADER_LEN = b"\2\0", 272


def list_log_paths(node):
    """The active file is last."""
    paths = (node.data_directory / "ledger").glob("ledger.?")
    return sorted(paths, key=lambda path: path.stat().st_mtime_ns)


def test_read_errors_erase_votes(cluster):
    cluster.start()
    voters, failing_node = cluster.nodes[:4], cluster.nodes[4]
    require_within(lambda: voters[0].get_metric("ledger_height") > 3, 30, "there are blocks")
    # The leader and the header's hash of each proposal of round 0, by the parent's height.
    proposals = defaultdict(set)

    async def record_proposal(stream):
        [request] = await stream.read_messages()
        if request.startswith(lying_voter.DELIVER):
            if request[13:15] == ROUND_ZERO_PROPOSAL:
                port = stream.connection.quic_connection._network_paths[0].addr[1]
                header_hash = compute_hash(request[15 : 15 + HEADER_LEN]).hex()[:16]
                proposals[int.from_bytes(request[5:13], "little")].add(
                    (port - BASE_PORT, header_hash)
                )
            stream.write_messages([])

    async def contribute_repeatedly(liar, _):
        for _ in range(1000):
            await asyncio.sleep(0.2)
            for position in await liar.fetch_positions():
                await liar.broadcast_request(lying_voter.encode_contribution(position, []))

    handlers = {lying_voter.LEDGER_KIND: record_proposal}
    with lying_voter.run_lying_voter(cluster, cluster.nodes[5], contribute_repeatedly, handlers):
        command = [
            "strace",
            "-f",
            "-o",
            os.devnull,
            "-e",
            "fdatasync",
            "-e",
            "inject=fdatasync:error=EIO",
        ]
        command += [f"--trace-path={path}" for path in list_log_paths(failing_node)]
        for _ in range(12):
            time.sleep(2)
            tracer = cluster.spawn_process([*command, "-p", failing_node.process.pid], os.devnull)
            time.sleep(5)
            height = int(voters[0].get_metric("ledger_height"))
            is_in_round_zero = all(node.get_metric("ledger_round") == 0 for node in voters)
            if is_in_round_zero and any(index < 4 for index, _ in proposals[height]):
                break
            tracer.terminate()
        else:
            require(False, "no round 0 stayed undecided after a proposal")
        [(leader_index, _)] = proposals[height]
        leader = voters[leader_index]

        leader.stop(signal.SIGTERM)
        log_len, trace_path = len(leader.read_log()), cluster.directory / "trace"
        leader.command_prefix = [
            "strace",
            "-D",
            "-f",
            "--seccomp-bpf",
            "-o",
            trace_path,
            "-e",
            "pread64",
        ]
        leader.command_prefix += ["-e", f"inject=pread64:error=EIO:when={FAILED_READS}"]
        leader.command_prefix += [f"--trace-path={list_log_paths(leader)[-1]}"]
        cluster.start_nodes([leader])
        for node in voters:
            if node is not leader:
                node.stop(signal.SIGTERM)
                cluster.start_nodes([node])
        wait_until(lambda: len(proposals[height]) > 1, 10)
        require(
            all(node.get_metric("ledger_height") == height for node in voters), "a block is final"
        )

    error_count = trace_path.read_text().count("INJECTED")
    require(error_count > 0, "no read has failed")
    warnings = [line for line in leader.read_log()[log_len:].splitlines() if " INFO " not in line]
    assert len(proposals[height]) == 1, (
        f"after {error_count} failed reads, round 0 of block {height + 1} has the proposals (leader, "
        f"header) {sorted(proposals[height])}; the leader's warnings: {warnings}"
    )
