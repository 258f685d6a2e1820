"""Checks the final order, its proofs, the gateway's commitments and the chains of blocks."""

from collections import defaultdict
from dataclasses import replace
from itertools import pairwise
from typing import Any

from ..finality import HEADER_LEN, PROOF_PREFIX, decode_header, read_event, verify_proof
from ..history import History
from ..merkle import split_segments
from ..package_checks import describe_call
from ..receipts import Verifier
from ..verdict import Verdict
from ..wire import Decoder, format_hex
from .builders import compute_root
from .trace import FollowerOutput, Trace, get_block_content

ORDER_ASCENDS = "final: a follower never repeats or goes back"
ONE_ORDER = "final: each position has one report, and vice versa"
NO_GAP = "final: a follower skips nothing"
RECEIPT_IS_FINAL = "final: each receipt's report is in the order"
PROOF_VERIFIES = "final: a proof verifies, and names its report"
PROOF_IN_ORDER = "final: a proof has the followers' position"
ONE_BLOCK = "final: each height has one block"
COMMITMENT_IN_ORDER = "gateway: a commitment names its certification"
BLOCK_IS_EXACT = "chain: a block's receipt is of its content"
CHAIN_ENDS = "chain: each submitted block is confirmed"
CHAIN_MISMATCH_IS_TRUE = "chain: a report mismatch names a forged report"

# An EVM proof has the parent hash, the voters' epoch and the header's hash before its event.
EVM_EVENT_OFFSET = 68

Position = tuple[int, int]


def get_position(entry: Any) -> Position:
    return entry["height"], entry["index"]


def join_runs(follower: FollowerOutput) -> list[Any]:
    """A process may start with the last line of its predecessors, which SIGKILL has ended."""
    entries: list[Any] = []
    for run in follower.runs:
        is_repeated = bool(run and entries) and get_position(run[0]) == get_position(entries[-1])
        entries += run[is_repeated:]
    return entries


def check_final_order(trace: Trace, verdict: Verdict) -> dict[Position, Any]:
    """Returns the union of what all followers have printed."""
    order: dict[Position, Any] = {}
    positions: dict[str, Position] = {}
    for entry in (item for each in trace.final_followers for run in each.runs for item in run):
        position, report_hash = get_position(entry), entry["report_hash"]
        is_unique = order.setdefault(position, entry)["report_hash"] == report_hash
        is_unique &= positions.setdefault(report_hash, position) == position
        verdict.check_item(ONE_ORDER, is_unique, f"report {report_hash} at {position}")
    for follower in trace.final_followers:
        actual = [*map(get_position, join_runs(follower))]
        for pair in pairwise(actual):
            verdict.check_item(ORDER_ASCENDS, pair[0] < pair[1], f"{follower.name}: {pair}")
        printed, last = set(actual), max(actual, default=(0, 0))
        for position, entry in order.items():
            if position <= last and entry["core"] in follower.cores:
                verdict.check_item(NO_GAP, position in printed, f"{follower.name}: {position}")
    return order


def check_proofs(
    verifier: Verifier, trace: Trace, order: dict[Position, Any], verdict: Verdict
) -> None:
    block_hashes = defaultdict(set)
    for proof in trace.proofs:
        evidence = describe_call(proof.call)
        data = bytes.fromhex(proof.data)
        header = decode_header(data[len(PROOF_PREFIX) :][:HEADER_LEN])
        block_hashes[header.height].add(header.hash)
        block_hashes[header.height - 1].add(header.parent_hash)
        try:
            event = verify_proof(verifier, data)
        except ValueError as error:
            verdict.check_item(PROOF_VERIFIES, False, f"{error}; {evidence}")
            continue
        position = event.height, event.index
        is_own = (event.report_hash, position) == (
            proof.report_hash,
            get_position(proof.call.result),
        )
        verdict.check_item(PROOF_VERIFIES, is_own, evidence)
        if position <= max(order, default=(0, 0)):
            is_same = order.get(position, {}).get("report_hash") == event.report_hash
            verdict.check_item(PROOF_IN_ORDER, is_same, f"{event}; {evidence}")
    for height, hashes in block_hashes.items():
        verdict.check_item(ONE_BLOCK, len(hashes) == 1, f"height {height}")


def check_commitments(trace: Trace, order: dict[Position, Any], verdict: Verdict) -> None:
    for commitment, proof in trace.commitment_proofs.items():
        event = read_event(Decoder(bytes.fromhex(proof)[EVM_EVENT_OFFSET:]))
        fields = Decoder(bytes.fromhex(commitment)[7:])
        actual = fields.read_int(2), fields.read_int(8), format_hex(fields.read_hash())
        is_same = actual == (event.core, event.core_index, event.segments_root)
        entry = order.get((event.height, event.index), {})
        is_same &= entry.get("report_hash") == event.report_hash
        verdict.check_item(COMMITMENT_IN_ORDER, is_same, f"0x{commitment}: {event}")


def check_chains(verifier: Verifier, trace: Trace, verdict: Verdict) -> list[str]:
    """Returns the report hashes of the confirmed blocks."""
    report_hashes = []
    for number, chain in enumerate(trace.chains):
        evidence = f"chain {number} has {len(chain.receipts)} of {chain.sent_count} receipts"
        verdict.check_item(CHAIN_ENDS, 1 < len(chain.receipts) == chain.sent_count, evidence)
        for report_hash in chain.false_report_hashes:
            verdict.check_item(CHAIN_MISMATCH_IS_TRUE, report_hash in trace.forgeries, report_hash)
        for index, receipt in enumerate(chain.receipts):
            report = verifier.verify_receipt(bytes.fromhex(receipt)).report
            data = get_block_content(chain.seed, index).generate_bytes()
            is_exact = format_hex(report.segments_root) == compute_root(split_segments(data))
            verdict.check_item(BLOCK_IS_EXACT, is_exact, f"block {index} of chain {number}")
            report_hashes.append(format_hex(report.report_hash))
    return report_hashes


def check_ledger(history: History, trace: Trace, verdict: Verdict) -> None:
    verifier = Verifier(history.profile, history.network_id, history.network_json)
    order = check_final_order(trace, verdict)
    check_proofs(verifier, trace, order, verdict)
    check_commitments(trace, order, verdict)
    report_hashes = check_chains(verifier, trace, verdict)
    report_hashes += [work.result["report_hash"] for work in trace.works if work.result]
    for follower in trace.final_followers:
        if history.profile.is_live and len(follower.cores) == history.profile.core_count:
            printed = {entry["report_hash"] for entry in join_runs(follower)}
            for report_hash in report_hashes:
                evidence = f"{follower.name} lacks report {report_hash}"
                verdict.check_item(RECEIPT_IS_FINAL, report_hash in printed, evidence)
    if history.profile.has_load:
        verdict.require_items(NO_GAP, PROOF_IN_ORDER, COMMITMENT_IN_ORDER)


def falsify_ledger_answers(trace: Trace) -> list[str]:
    """Changes `trace`, and returns the checks that must then fail."""
    first, second, *_ = trace.final_followers
    first.runs, second.runs = [join_runs(first)], [join_runs(second)]
    [entries], [other_entries] = first.runs, second.runs
    entries[0], entries[1] = entries[1], entries[0]
    report_hash = next(work.result["report_hash"] for work in trace.works[8:] if work.result)
    other_entries[:] = [entry for entry in other_entries if entry["report_hash"] != report_hash]
    for entry in entries:
        if entry["report_hash"] == trace.proofs[0].report_hash:
            entry["report_hash"] = "0x"
    # Another body's hash, which only the precommits contradict.
    data = bytearray.fromhex(trace.proofs[0].data)
    data[len(PROOF_PREFIX) + HEADER_LEN - 1] ^= 1
    trace.proofs.append(replace(trace.proofs[0], data=data.hex()))
    commitment, proof = trace.commitment_proofs.popitem()
    # The highest byte of its event index.
    trace.commitment_proofs[commitment[:32] + "ff" + commitment[34:]] = proof
    names = [ORDER_ASCENDS, ONE_ORDER, NO_GAP, RECEIPT_IS_FINAL, PROOF_VERIFIES, PROOF_IN_ORDER]
    for chain in trace.chains:
        del chain.receipts[0]
        chain.false_report_hashes.append("0x")
    chain_names = [BLOCK_IS_EXACT, CHAIN_ENDS, CHAIN_MISMATCH_IS_TRUE] if trace.chains else []
    return [*names, ONE_BLOCK, COMMITMENT_IN_ORDER, *chain_names]
