"""Sequencers that pipeline a chain of blocks, are killed, and resume from their journals."""

import random
import subprocess
import sys
from functools import partial
from pathlib import Path

from ..chain_builder import MISMATCH_STATUS, UNKNOWN_STATUS
from ..clients import take_file
from ..merkle import build_tree, encode_proof, split_segments
from ..receipts import Verifier
from ..run import run_concurrently
from ..wire import format_hex
from .builders import READ_TIMEOUT_SECS, UNKNOWN_TEXT, WORK_TIMEOUT_SECS, Builders
from .trace import Chain, Fetch, get_block_content

CHAIN_READ = "chain: a block's bundle has its true parent"
BLOCK_INTERVAL_SLOTS = 0.5
MAX_BLOCK_COUNT = 10**6
MAX_FINAL_RUN_COUNT = 5
MAX_READ_COUNT = 60


class Sequencer:
    def __init__(self, builders: Builders, rng: random.Random) -> None:
        self.builders, self.cluster, chains = builders, builders.cluster, builders.trace.chains
        self.chain = Chain(rng.getrandbits(32))
        self.cores = rng.sample(range(self.cluster.profile.core_count), 1 + 2 * (len(chains) % 2))
        self.directory = self.cluster.directory / f"chain-{len(chains)}"
        self.directory.mkdir()
        chains.append(self.chain)

    def run_process(self, end_index: int, timeout_secs: float) -> int | None:
        """Returns the exit status, or None if the process was killed after `timeout_secs`."""
        interval_secs = BLOCK_INTERVAL_SLOTS * self.cluster.profile.slot_ms / 1e3
        arguments = [self.directory, self.chain.seed, interval_secs, end_index, *self.cores]
        command = ["env", f"PYTHONPATH={Path(__file__).parents[2]}", sys.executable, "-m"]
        command += ["blackbox.chain_builder", *map(str, arguments)]
        process = self.cluster.spawn(command, self.directory / "log")
        try:
            status = process.wait(timeout_secs)
        except subprocess.TimeoutExpired:
            status = None
        process.kill()
        process.communicate()
        if status == MISMATCH_STATUS:
            (self.directory / "journal").unlink()
        elif status not in (None, 0, UNKNOWN_STATUS):
            log = (self.directory / "log").read_text()[-600:]
            self.cluster.history.crashes.append(f"{self.directory.name} exited: {log}")
        return status

    def run_briefly(self, rng: random.Random) -> None:
        self.run_process(MAX_BLOCK_COUNT, rng.uniform(1, rng.choice([4, 30])))

    def finish_chain(self, rng: random.Random) -> None:
        """Confirms the blocks that were in flight, and reads a sample of all bundles."""
        chain, directory = self.chain, self.directory
        chain.sent_count = len(list(directory.glob("*.sent")))
        for _ in range(MAX_FINAL_RUN_COUNT):
            if not self.run_process(chain.sent_count, WORK_TIMEOUT_SECS):
                break
        while (path := directory / f"{len(chain.receipts)}.receipt").exists():
            chain.receipts.append(path.read_bytes().hex())
        chain.false_report_hashes = [f"0x{path.stem}" for path in directory.glob("*.mismatch")]
        children = range(1, len(chain.receipts))
        indices = rng.sample(children, min(len(children), MAX_READ_COUNT))
        run_concurrently([partial(self.fetch_bundle, index) for index in indices], 8)

    def list_report_hashes(self) -> list[str]:
        return [self.get_report_hash(index) for index in range(len(self.chain.receipts))]

    def get_report_hash(self, index: int) -> str:
        history = self.cluster.history
        verifier = Verifier(history.profile, history.network_id, history.network_json)
        receipt = verifier.verify_receipt(bytes.fromhex(self.chain.receipts[index]))
        return format_hex(receipt.report.report_hash)

    def fetch_bundle(self, index: int) -> None:
        path, seed = self.builders.files.create_path(), self.chain.seed
        call = self.cluster.run_client_command(
            *["fetch", "bundle", "--report", self.get_report_hash(index), "--output", str(path)],
            kill_after_secs=READ_TIMEOUT_SECS,
        )
        segments = split_segments(get_block_content(seed, index - 1).generate_bytes())
        suffix = get_block_content(seed, index).generate_bytes()
        suffix += segments[0] + encode_proof(build_tree(segments), 0)
        is_exact = (take_file(path) or suffix).endswith(suffix)
        fetch = Fetch(call, is_exact, UNKNOWN_TEXT in call.log, CHAIN_READ)
        self.builders.trace.fetches.append(fetch)
