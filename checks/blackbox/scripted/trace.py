"""What the clients of a scripted run sent and received."""

import random
import re
from dataclasses import dataclass, field
from typing import Any

from ..history import Call, Content

# A forged report has invalid signatures, or valid ones and shards that are withheld or distributed.
INVALID, WITHHELD, DISTRIBUTED = "invalid", "withheld", "distributed"


@dataclass
class Work:
    """One input of `submit`, and each run of that command with the same journal."""

    content: Content
    core: int
    key_file: str
    segments_root: str
    # The output of an undisturbed local run, if the work is a PVM program.
    expected_output: str | None = None
    attempts: list[Call] = field(default_factory=list)
    receipt: str | None = None
    # The receipt that `submit` saved as evidence of a report mismatch.
    false_receipt: str | None = None
    # The segments root of the package that is imported by hash, by that hash.
    mappings: dict[str, str] = field(default_factory=dict)

    @property
    def result(self) -> Any:
        """The output of the attempt that obtained the receipt, or None."""
        return self.attempts[-1].result if self.receipt else None

    def find_sent_hashes(self) -> set[str]:
        log = "".join(call.log for call in self.attempts)
        return set(re.findall(r"(?:sending|resuming) package (0x[0-9a-f]{64})", log))


@dataclass
class Fetch:
    """A read of certified data. `purpose` names the promise that requires it to succeed."""

    call: Call
    is_exact: bool
    is_denied: bool
    purpose: str | None = None


@dataclass
class FollowerOutput:
    """The lines that each consecutive process of one cursor file printed."""

    name: str
    cores: list[int]
    runs: list[list[Any]] = field(default_factory=list)


@dataclass
class Proof:
    """The file, in hex, that `proof` wrote for the receipt of `report_hash`."""

    call: Call
    report_hash: str
    data: str


@dataclass
class Chain:
    """The receipts, in hex, that a sequencer saved, by block index."""

    seed: int
    sent_count: int = 0
    receipts: list[str] = field(default_factory=list)
    # The certified reports that it called false.
    false_report_hashes: list[str] = field(default_factory=list)


def get_block_content(chain_seed: int, index: int) -> Content:
    rng = random.Random(f"{chain_seed} {index}")
    [max_len] = rng.choices([40_000, 1_500_000], [29, 1])
    return Content(rng.getrandbits(64), rng.randint(16, max_len))


@dataclass
class Observation:
    """A condition that a script evaluated while its fault was active."""

    name: str
    is_satisfied: bool
    evidence: str


@dataclass
class Forgery:
    """A report that mocks signed. It `is_disputing` if it matches a builder's package."""

    package_hash: str
    state: str
    is_disputing: bool


@dataclass
class Trace:
    works: list[Work] = field(default_factory=list)
    fetches: list[Fetch] = field(default_factory=list)
    listings: list[tuple[int, Call]] = field(default_factory=list)
    followers: list[FollowerOutput] = field(default_factory=list)
    final_followers: list[FollowerOutput] = field(default_factory=list)
    proofs: list[Proof] = field(default_factory=list)
    chains: list[Chain] = field(default_factory=list)
    # The gateway's EVM proof of a commitment, both in hex.
    commitment_proofs: dict[str, str] = field(default_factory=dict)
    observations: list[Observation] = field(default_factory=list)
    # The segments root in the commitment of each put.
    gateway_roots: set[str] = field(default_factory=set)
    # After the last fault: `receipt` for each package that a builder abandoned.
    receipt_requests: dict[str, Call] = field(default_factory=dict)
    # By report hash.
    forgeries: dict[str, Forgery] = field(default_factory=dict)
    # How often mocks sent each variant of a false message: to validators, and to clients.
    false_message_counts: dict[str, list[int]] = field(default_factory=dict)
    # Measurements for the summary, by their description.
    figures: dict[str, float] = field(default_factory=dict)

    def find_disputed_hashes(self) -> set[str]:
        """Returns the packages for which colluding guarantors distributed a false report."""
        forgeries = [item for item in self.forgeries.values() if item.state == DISTRIBUTED]
        return {item.package_hash for item in forgeries if item.is_disputing}
