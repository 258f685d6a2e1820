"""Builders that are killed and resume from their journal, and readers of their packages."""

import random
import struct
import time
from collections.abc import Sequence
from pathlib import Path

from ..clients import Clients, flip_bit, take_file
from ..cluster import Cluster
from ..history import Content
from ..merkle import build_tree, compute_segments_root, encode_proof, split_segments
from ..package_checks import REJECTED_TEXT, describe_call
from ..wire import SEGMENT_LEN, format_hex, parse_hex
from .trace import Fetch, Observation, Proof, Trace, Work

COMPUTE_PROGRAM = Path(__file__).parents[3] / "programs/blobs/compute.jam"
COMPUTE_EXPORT_COUNT = 3
UNKNOWN_TEXT = "no validator knows"
READ_TIMEOUT_SECS = 30
WORK_TIMEOUT_SECS = 150
INTERRUPTION_SECS = 0.5
PROOF_DECIDES = "final: verify accepts exactly the intact proofs"
# The head and the event, all of which the precommits cover.
MIN_SIGNED_PROOF_LEN = 600


def compute_root(segments: list[bytes]) -> str:
    return format_hex(compute_segments_root(segments))


def mix_word(state: int, word: int) -> int:
    return ((state ^ state >> 32) * 0x9E3779B97F4A7C15 + word) % 2**64


def compute_export(output: str, index: int) -> bytes:
    """Returns the export `index` of the `compute` program whose output is `output`."""
    seed = int.from_bytes(parse_hex(output), "little")
    state = mix_word(seed, index)
    words = [state := mix_word(state, seed | 1) for _ in range(SEGMENT_LEN // 8)]
    return struct.pack(f"<{len(words)}Q", *words)


class Builders:
    def __init__(self, cluster: Cluster, trace: Trace, files: Clients) -> None:
        self.cluster, self.trace, self.files = cluster, trace, files

    def find_certified(self) -> list[Work]:
        return [work for work in self.trace.works if work.receipt]

    def publish_file(
        self,
        rng: random.Random,
        core: int | None = None,
        kill_share: float = 0.6,
        key_file: str = "builder.key",
        byte_count: int | None = None,
    ) -> Work:
        [drawn_count] = rng.choices([rng.randint(16, 60_000), rng.randint(2**21, 2**22)], [19, 1])
        content = Content(rng.getrandbits(64), byte_count or drawn_count)
        core = rng.randrange(self.cluster.profile.core_count) if core is None else core
        work = Work(content, core, key_file, compute_root(split_segments(content.generate_bytes())))
        self.submit_until_final(work, [], kill_share, rng)
        return work

    def publish_interrupted_file(self, rng: random.Random, core: int, timeout_secs: float) -> None:
        """The builder reaches one group, and then stays down for the rest of the signing window."""
        content = Content(rng.getrandbits(64), 5_000)
        work = Work(
            content, core, "builder.key", compute_root(split_segments(content.generate_bytes()))
        )
        self.submit_until_final(work, [], 0, rng, timeout_secs, is_interrupted=True)

    def import_segment(self, rng: random.Random) -> None:
        """Imports by root or by package hash, and then looks for the segment in the bundle."""
        if not (parents := self.find_certified()[-8:]):
            return
        parent, content = rng.choice(parents), Content(rng.getrandbits(64), 5_000)
        segments = split_segments(parent.content.generate_bytes())
        index, root = (
            rng.randrange(len(segments)),
            compute_root(split_segments(content.generate_bytes())),
        )
        work = Work(content, rng.randrange(self.cluster.profile.core_count), "builder.key", root)
        options = ["--import", f"{parent.segments_root}:{index}"]
        if rng.random() < 0.6:
            work.mappings[parent.result["package_hash"]] = parent.segments_root
            options = ["--import-package", f"{parent.result['package_hash']}:{index}"]
        self.submit_until_final(work, options, 0.2, rng)
        if work.result:
            path = self.files.create_path()
            call = self.cluster.run_client_command(
                *["fetch", "bundle", "--report", work.result["report_hash"], "--output", str(path)],
                kill_after_secs=READ_TIMEOUT_SECS,
            )
            suffix = segments[index] + encode_proof(build_tree(segments), index)
            is_exact = (take_file(path) or suffix).endswith(suffix)
            self.trace.fetches.append(Fetch(call, is_exact, UNKNOWN_TEXT in call.log))

    def submit_program(
        self, rng: random.Random, round_count: int, core: int | None = None, kill_share: float = 0.2
    ) -> Work:
        """Skips the report check, so that the client cannot hide a wrong report."""
        content = Content(rng.getrandbits(64), rng.randint(16, 60_000))
        payload = self.files.write_file(round_count.to_bytes(8, "little"))
        options = ["--program", str(COMPUTE_PROGRAM), "--payload", str(payload)]
        file = self.files.write_file(content.generate_bytes())
        output = self.cluster.run_setup_command(["run", *options, "--file", str(file)])["output"]
        root = compute_root([compute_export(output, item) for item in range(COMPUTE_EXPORT_COUNT)])
        core = rng.randrange(self.cluster.profile.core_count) if core is None else core
        options += ["--export-count", str(COMPUTE_EXPORT_COUNT), "--skip-report-check"]
        work = Work(content, core, "builder.key", root, output)
        self.submit_until_final(work, options, kill_share, rng)
        return work

    def submit_until_final(
        self,
        work: Work,
        options: Sequence[str],
        kill_share: float,
        rng: random.Random,
        timeout_secs: float = WORK_TIMEOUT_SECS,
        is_interrupted: bool = False,
    ) -> None:
        file = self.files.write_file(work.content.generate_bytes())
        receipt_path, journal_path = self.files.create_path(), self.files.create_path()
        arguments = ["submit", "--key", work.key_file, "--core", str(work.core), *options]
        arguments += ["--file", str(file), "--receipt", str(receipt_path)]
        arguments += ["--journal", str(journal_path)]
        self.trace.works.append(work)
        deadline = time.monotonic() + timeout_secs
        while time.monotonic() < deadline:
            delay_secs = rng.choice([0, 0.03, 0.1, 1]) * rng.random()
            is_killed = rng.random() < kill_share
            if is_interrupted := is_interrupted and not work.attempts:
                is_killed, delay_secs = True, INTERRUPTION_SECS
            call = self.cluster.run_client_command(
                *[*arguments, "--timeout-secs", str(rng.choice([2, 5, 15]))],
                kill_after_secs=delay_secs if is_killed else None,
                is_timed_from_log=is_interrupted,
            )
            work.attempts.append(call)
            if call.is_success:
                work.receipt = receipt_path.read_bytes().hex()
            for path in journal_path.parent.glob(f"{journal_path.name}.*mismatch"):
                work.false_receipt = path.read_bytes().hex()
            if call.is_success or work.false_receipt or REJECTED_TEXT in call.log:
                break
            if self.cluster.profile.is_control:
                journal_path.unlink(missing_ok=True)
            # A builder that is killed as it starts to send stays down until that package expires.
            is_long = is_interrupted or (is_killed and delay_secs == 0 and rng.random() < 0.5)
            window_slots = self.cluster.profile.window_slots
            self.cluster.sleep_slots(window_slots + 1 if is_long else rng.random())
        file.unlink()

    def fetch_file(self, work: Work, rng: random.Random, purpose: str | None = None) -> None:
        selections = [("--package", "package_hash"), ("--report", "report_hash")]
        option, name = rng.choice([*selections, ("--segments-root", "segments_root")])
        self.fetch_selected_file(work, [option, work.result[name]], purpose)

    def fetch_by_receipt(self, work: Work, purpose: str) -> None:
        path = self.files.write_file(bytes.fromhex(work.receipt or ""))
        self.fetch_selected_file(work, ["--receipt", str(path)], purpose)

    def fetch_selected_file(self, work: Work, selection: list[str], purpose: str | None) -> None:
        path = self.files.create_path()
        source = [] if "--archive" in selection else ["--from-shards"]
        call = self.cluster.run_client_command(
            *["fetch", "file", *selection, *source, "--output", str(path)],
            kill_after_secs=READ_TIMEOUT_SECS,
        )
        output = take_file(path)
        is_exact = output == work.content.generate_bytes() or not (output or call.is_success)
        self.trace.fetches.append(Fetch(call, is_exact, UNKNOWN_TEXT in call.log, purpose))

    def fetch_random_file(self, rng: random.Random) -> None:
        if works := self.find_certified():
            self.fetch_file(rng.choice(rng.choice([works, works[-3:]])), rng)

    def prove_random_work(self, rng: random.Random) -> None:
        if not (works := self.find_certified()):
            return
        work, path = rng.choice(rng.choice([works, works[-3:]])), self.files.create_path()
        receipt_path = self.files.write_file(bytes.fromhex(work.receipt or ""))
        call = self.cluster.run_client_command(
            *["proof", "--receipt", str(receipt_path), "--output", str(path)],
            kill_after_secs=READ_TIMEOUT_SECS,
            binary=self.cluster.new_binary,
        )
        if not (call.is_success and (data := take_file(path))):
            return
        self.trace.proofs.append(Proof(call, work.result["report_hash"], data.hex()))
        altered = flip_bit(data[:MIN_SIGNED_PROOF_LEN], rng) + data[MIN_SIGNED_PROOF_LEN:]
        path.write_bytes(candidate := rng.choice([data, altered]))
        call = self.cluster.run_client_command("verify", str(path), "--offline")
        is_correct = call.is_success == (candidate == data)
        self.trace.observations.append(Observation(PROOF_DECIDES, is_correct, describe_call(call)))

    def list_core(self, core: int) -> None:
        call = self.cluster.run_client_command(
            "list", "--core", str(core), kill_after_secs=READ_TIMEOUT_SECS
        )
        self.trace.listings.append((core, call))

    def request_receipt(self, package_hash: str) -> None:
        self.trace.receipt_requests[package_hash] = self.cluster.run_client_command(
            "receipt", "--package", package_hash, kill_after_secs=READ_TIMEOUT_SECS
        )
