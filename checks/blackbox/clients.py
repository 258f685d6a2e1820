"""Builders and readers. They record every call, and judge nothing."""

import base64
import http.client
import itertools
import json
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .cluster import COMMAND_TIMEOUT_SECS, Cluster, Node
from .history import Call, Content, Import, Listing, LotteryView, Read, Submission, Verification
from .merkle import split_segments
from .package_checks import FETCH_KINDS
from .wire import SEGMENT_LEN, compute_hash, format_hex, parse_hex

COMMAND_READ_KINDS = ("file", "segments", "bundle", "audit", "receipt")
RPC_READ_KINDS = ("rpc_segments", "rpc_report", "rpc_status")
DEFECTS = ("unknown_root", "unknown_package", "bad_index", "unauthorized", "expired")
SUBMIT_TIMEOUT_SECS = 8
MAX_DELETED_AGE_SLOTS = 60
# Guarantors relay bundles of 2 MiB or more.
RELAYED_FILE_LEN = 2_200_000
LARGE_FILE_LENS = range(3_000_000, 6_000_000)
# Guarantors stripe 256 imports or more. Four such ranges fit into a bundle beside a large file.
MAX_IMPORT_RANGE_LEN = 400


class Clients:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.history, self.profile = cluster, cluster.history, cluster.profile
        self.certified: list[Submission] = []
        self.file_numbers = itertools.count()
        # If set, it replaces the cluster's binary.
        self.binary: Path | None = None
        (cluster.directory / "files").mkdir()

    def run_command(self, *arguments: str) -> Call:
        return self.cluster.run_client_command(*arguments, binary=self.binary)

    def create_path(self) -> Path:
        return self.cluster.directory / "files" / str(next(self.file_numbers))

    def write_file(self, data: bytes) -> Path:
        path = self.create_path()
        path.write_bytes(data)
        return path

    def find_certified(self, min_remaining: float, max_remaining: float = 1e9) -> list[Submission]:
        """Returns the certified packages with this many slots of retention left."""
        now = self.cluster.get_time()
        return [
            item
            for item in self.certified
            if min_remaining <= item.call.result["retention_end_slot"] - now <= max_remaining
        ]

    def find_expired(self) -> list[Submission]:
        """Returns the certified packages whose retention the ledger ended at least a slot ago.
        A halt delays that end."""
        if not (expired := self.find_certified(-1e9, -1)):
            return []
        status = self.run_command("status", "--samples", "0").result or {}
        end_slot = (status.get("first_retained_slot") or 0) - 1
        return [item for item in expired if item.call.result["anchor_slot"] < end_slot]

    def submit_random_package(self, rng: random.Random) -> None:
        boundary_count = rng.choice([1, 2, 63, 64, 65]) * SEGMENT_LEN + rng.choice([-1, 0, 1])
        random_count = min(int(rng.lognormvariate(9.5, 1.5)) + 16, 3_000_000)
        [byte_count] = rng.choices([random_count, boundary_count, RELAYED_FILE_LEN], [84, 15, 1])
        if self.profile.has_large_packages and rng.random() < 0.6:
            byte_count = rng.choice(LARGE_FILE_LENS)
        content = Content(rng.getrandbits(64), byte_count)
        cores = rng.sample(range(self.profile.core_count), rng.choice([1, 1, 2]))
        sources = self.find_certified(self.profile.window_slots + 4)
        imports, options = [], []
        for _ in range(rng.randrange(5) if sources else 0):
            source = rng.choice(rng.choice([sources, sources[-3:]]))
            result, is_by_hash = source.call.result, rng.random() < 0.5
            index = rng.randrange(result["export_count"])
            count = rng.randint(1, MAX_IMPORT_RANGE_LEN) if self.profile.has_large_packages else 1
            indices = range(index, result["export_count"])[:count]
            imports.append(Import(source.content, result["package_hash"], indices, is_by_hash))
            options += format_import(source, index, is_by_hash, len(indices))
        imports.sort(key=lambda item: item.is_by_hash)

        defect = rng.choice(DEFECTS) if rng.random() < 0.1 else None
        if defect in ("unknown_root", "unknown_package"):
            option = "--import" if defect == "unknown_root" else "--import-package"
            options += [option, format_hex(rng.randbytes(32)) + ":0"]
        elif defect == "bad_index" and sources:
            source = rng.choice(sources)
            options += format_import(source, source.call.result["export_count"], rng.random() < 0.5)
        elif defect == "expired" and (expired := self.find_expired()):
            options += format_import(expired[-1], 0, is_by_hash=True)
        elif defect != "unauthorized":
            defect = None
        # Concurrent copies sign the same bytes, and reach different leads.
        with ThreadPoolExecutor() as executor:
            arguments = (content, cores, imports, options, defect)
            copy_count = rng.choice([1, 1, 1, 3])
            futures = [executor.submit(self.submit_file, *arguments) for _ in range(copy_count)]
        submission, *_ = [future.result() for future in futures]
        if submission.receipt:
            self.verify_receipt(bytes.fromhex(submission.receipt), content, rng)

    def submit_file(
        self,
        content: Content,
        cores: list[int],
        imports: list[Import],
        options: list[str],
        defect: str | None = None,
        timeout_secs: int = SUBMIT_TIMEOUT_SECS,
    ) -> Submission:
        file, receipt_path = self.write_file(content.generate_bytes()), self.create_path()
        call = self.run_command(
            *["submit", "--key", "unauthorized.key" if defect == "unauthorized" else "builder.key"],
            *["--core", str(cores[0]), *[f"--fallback-core={core}" for core in cores[1:]]],
            *["--file", str(file), "--receipt", str(receipt_path), *options],
            *["--timeout-secs", str(2 if defect else timeout_secs)],
        )
        file.unlink()
        receipt = take_file(receipt_path)
        receipt_hex = None if receipt is None else receipt.hex()
        submission = Submission(call, content, cores, imports, defect, receipt_hex)
        self.history.submissions.append(submission)
        if call.is_success:
            self.certified.append(submission)
        return submission

    def request_receipt(self, package_hash: str) -> None:
        options = ["--package", package_hash, "--output", str(self.create_path())]
        call = self.run_command("receipt", *options)
        self.history.receipt_requests[package_hash] = call

    def verify_receipt(self, receipt: bytes, content: Content, rng: random.Random) -> None:
        kind = rng.choice(["intact", "altered_receipt", "altered_file"])
        data = content.generate_bytes()
        if kind == "altered_file":
            data = rng.choice([flip_bit(data, rng), data + b"\0"])
        elif kind == "altered_receipt":
            # The unsigned slot and epoch may have several valid values, so signatures are altered.
            body = receipt[:-33] + flip_bit(receipt[-33:-32], rng)
            body = rng.choice([body, flip_bit(receipt[:300], rng) + receipt[300:-32]])
            receipt = body + compute_hash(body)
        paths = [self.write_file(receipt), self.write_file(data)]
        call = self.run_command("verify", str(paths[0]), "--file", str(paths[1]))
        for path in paths:
            path.unlink()
        self.history.verifications.append(Verification(call, kind, kind == "intact"))

    def read_random_package(self, rng: random.Random) -> None:
        about_to_expire, just_expired = self.find_certified(0, 3), self.find_certified(-8, 0)
        retained = self.find_certified(0)
        groups = [retained, retained, retained[-2:], about_to_expire, just_expired[-1:]]
        if candidates := rng.choice(groups):
            kind = rng.choice(COMMAND_READ_KINDS * 2 + RPC_READ_KINDS)
            read = self.read_over_rpc if kind in RPC_READ_KINDS else self.read_with_command
            self.history.reads.append(read(rng.choice(candidates), kind, rng))

    def fetch_deleted_package(self, rng: random.Random) -> None:
        delay = self.cluster.profile.deletion_delay_slots
        if candidates := self.find_certified(-delay - MAX_DELETED_AGE_SLOTS, -delay):
            read = self.read_with_command(rng.choice(candidates), rng.choice(FETCH_KINDS), rng)
            self.history.reads.append(read)

    def read_with_command(self, source: Submission, kind: str, rng: random.Random) -> Read:
        package_hash, path = source.call.result["package_hash"], self.create_path()
        selection = ["--package", package_hash]
        if kind in ("audit", "receipt"):
            output_options = ["--output", str(path)] if kind == "receipt" else []
            call = self.run_command(kind, *selection, *output_options)
            receipt, actual = take_file(path), call.result and call.result["report_hash"]
            report_hash = source.call.result["report_hash"]
            return Read(
                call, kind, package_hash, report_hash, actual, (receipt and receipt.hex()) or None
            )

        expected = source.content.generate_bytes()
        if kind == "segments":
            indices, expected = select_segments(source.content, rng)
            selection += ["--index", ",".join(map(str, indices))]
        selection += ["--from-shards"] if rng.random() < 0.8 else []
        call = self.run_command("fetch", kind, *selection, "--output", str(path))
        output = take_file(path)
        if kind == "bundle":
            # The package precedes what the builder knows, and is identified by its hash.
            tail = source.encode_bundle_data(output or b"", self.profile.recovery_threshold)
            expected = parse_hex(package_hash) + tail
            if output is not None:
                package = output[: -len(tail)]
                self.history.packages[format_digest(package)] = package.hex()
                output = compute_hash(package) + output[-len(tail) :]
        actual = None if output is None else format_digest(output)
        return Read(call, kind, package_hash, format_digest(expected), actual)

    def read_over_rpc(self, source: Submission, kind: str, rng: random.Random) -> Read:
        result, node = source.call.result, rng.choice(self.cluster.final_nodes)
        package_hash = result["package_hash"]
        if kind == "rpc_segments":
            indices, data = select_segments(source.content, rng)
            method, name = rng.choice(
                [("fetchWorkPackageSegments", "package_hash"), ("fetchSegments", "segments_root")]
            )
            call = self.call_rpc(node, method, result[name], indices)
            output = call.result and format_digest(b"".join(map(base64.b64decode, call.result)))
            return Read(call, kind, package_hash, format_digest(data), output)
        if kind == "rpc_report":
            call = self.call_rpc(node, "workReport", result["report_hash"])
            output = call.result and format_digest(base64.b64decode(call.result))
            return Read(call, kind, package_hash, result["report_hash"], output)
        call = self.call_rpc(node, "coreguard_packageStatus", package_hash)
        output = None
        if call.result and call.result["status"] == "unknown":
            call.is_success, call.log = False, "no validator knows the package"
        elif call.result:
            output = format_hex(base64.b64decode(call.result["guarantee"]["report_hash"]))
        return Read(call, kind, package_hash, result["report_hash"], output)

    def call_rpc(self, node: Node, method: str, hash_hex: str, *parameters: object) -> Call:
        params = [base64.b64encode(parse_hex(hash_hex)).decode(), *parameters]
        request = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params})
        start = self.cluster.get_time()
        connection = http.client.HTTPConnection(node.address, timeout=COMMAND_TIMEOUT_SECS)
        try:
            connection.request("POST", "/", request, {"Content-Type": "application/json"})
            response = json.load(connection.getresponse())
        except (OSError, http.client.HTTPException) as error:
            response = {"error": repr(error)}
        finally:
            connection.close()
        result, log = response.get("result"), str(response.get("error", ""))
        return Call([node.key, request], start, self.cluster.get_time(), not log, result, log)

    def list_random_core(self, rng: random.Random) -> None:
        core = rng.randrange(self.profile.core_count)
        first_slot = rng.choice([0, max(int(self.cluster.get_time()) - 12, 0)])
        self.list_core(core, first_slot)

    def list_core(self, core: int, first_slot: int = 0) -> None:
        options = ["--core", str(core), "--from-slot", str(first_slot)]
        call = self.run_command("list", *options)
        self.history.listings.append(Listing(call, core, first_slot))

    def view_lottery(self, node: Node, epoch: int) -> None:
        options = ["--key", f"{node.name}/validator.key", "--epoch", str(epoch)]
        call = self.run_command("tickets", *options)
        self.history.lottery_views.append(LotteryView(call, node.key, epoch))


def take_file(path: Path) -> bytes | None:
    """Returns the content of `path` and deletes it, if it exists."""
    content = path.read_bytes() if path.exists() else None
    path.unlink(missing_ok=True)
    return content


def format_digest(data: bytes) -> str:
    return format_hex(compute_hash(data))


def flip_bit(data: bytes, rng: random.Random) -> bytes:
    altered = bytearray(data)
    altered[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
    return bytes(altered)


def format_import(source: Submission, index: int, is_by_hash: bool, count: int = 1) -> list[str]:
    option, name = (
        ("--import-package", "package_hash") if is_by_hash else ("--import", "segments_root")
    )
    indices = str(index) if count == 1 else f"{index}-{index + count - 1}"
    return [option, f"{source.call.result[name]}:{indices}"]


def select_segments(content: Content, rng: random.Random) -> tuple[list[int], bytes]:
    """Returns indices in any order, with repeats, and the bytes of those segments."""
    segments = split_segments(content.generate_bytes())
    indices = rng.choices(range(len(segments)), k=rng.randint(1, 8))
    return indices, b"".join(segments[index] for index in indices)
