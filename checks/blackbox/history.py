"""What clients sent and got, and which faults were active. Times are slots since genesis."""

import json
import math
import random
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

from .merkle import build_tree, encode_proof, split_segments
from .profiles import Profile
from .transposition import find_transposed_package, transpose_file


@dataclass
class Call:
    """One command or RPC call. `log` is its standard error, or its RPC error."""

    arguments: list[str]
    start: float
    end: float
    is_success: bool
    result: Any
    log: str


@dataclass(frozen=True)
class Content:
    """A pseudorandom file."""

    seed: int
    byte_count: int

    def generate_bytes(self) -> bytes:
        return random.Random(self.seed).randbytes(self.byte_count)


@dataclass
class Import:
    content: Content
    package_hash: str
    indices: range
    is_by_hash: bool


@dataclass
class Submission:
    """`defect` names why the package is invalid, if it is. `receipt` is the file in hex."""

    call: Call
    content: Content
    cores: list[int]
    imports: list[Import]
    defect: str | None
    receipt: str | None

    def encode_bundle_data(self, bundle_start: bytes, threshold: int) -> bytes:
        """Returns what follows the package in its bundle: the file, the imports, their proofs.

        `bundle_start` begins with the package, whose program determines the file's layout.
        """
        data, proofs = self.content.generate_bytes(), b""
        if package := find_transposed_package(bundle_start):
            data = transpose_file(data, threshold, len(package))
        for item in self.imports:
            segments = split_segments(item.content.generate_bytes())
            tree = build_tree(segments)
            data += b"".join(segments[index] for index in item.indices)
            proofs += b"".join(encode_proof(tree, index) for index in item.indices)
        return data + proofs


@dataclass
class Read:
    """A request for something of a certified package. `actual` is None if it failed."""

    call: Call
    kind: str
    package_hash: str
    expected: str
    actual: str | None
    receipt: str | None = None


@dataclass
class Listing:
    call: Call
    core: int
    first_slot: int


@dataclass
class Verification:
    call: Call
    kind: str
    is_valid: bool


@dataclass
class LotteryView:
    call: Call
    key: str
    epoch: int


@dataclass
class Outage:
    """A period in which the validator with `key` was stopped, or killed and then starting."""

    key: str
    start: float
    exit_time: float = math.inf
    spawn_time: float = math.inf
    end: float = math.inf


@dataclass
class Fault:
    """`damaged_key` is the validator whose stored data the fault may have destroyed."""

    kind: str
    time: float
    detail: str = ""
    damaged_key: str | None = None


@dataclass
class History:
    profile: Profile
    network_id: str = ""
    network_json: str = ""
    submissions: list[Submission] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    listings: list[Listing] = field(default_factory=list)
    verifications: list[Verification] = field(default_factory=list)
    lottery_views: list[LotteryView] = field(default_factory=list)
    outages: list[Outage] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    crashes: list[str] = field(default_factory=list)
    # The encoding, in hex, of each package whose bundle was read, by its computed hash.
    packages: dict[str, str] = field(default_factory=dict)
    # What `follow` printed over all its restarts, if it ran.
    followed_hashes: list[str] | None = None
    # After the last fault: a submission per core, and reads with R validators left.
    final_submissions: list[Submission] = field(default_factory=list)
    final_reads: list[Read] = field(default_factory=list)
    # After the last fault: `receipt` for each package that was reported as rejected or expired.
    receipt_requests: dict[str, Call] = field(default_factory=dict)

    def find_down_keys(self, start: float, end: float) -> set[str]:
        return {item.key for item in self.outages if item.start <= end and item.end >= start}

    def find_damaged_keys(self, start: float, end: float) -> set[str]:
        faults = [fault for fault in self.faults if start <= fault.time <= end]
        return {fault.damaged_key for fault in faults if fault.damaged_key}

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(asdict(self), default=str))
