"""Checks the trace of a scripted run. Every final answer must still be true at its end."""

import copy
from collections import Counter, defaultdict
from typing import Any

from ..history import History
from ..package_checks import (
    NO_CRASH,
    ONE_REPORT,
    READ_EXACT,
    RECEIPT_VERIFIES,
    REJECTED_TEXT,
    VALID_NOT_REJECTED,
    describe_call,
)
from ..receipts import Verifier
from ..ticket_checks import check_tickets
from ..verdict import Verdict
from ..wire import format_hex
from .ledger_checks import check_ledger, falsify_ledger_answers
from .trace import DISTRIBUTED, WITHHELD, Forgery, Trace, Work

RESULT_CORRECT = "P1 certified result equals an undisturbed run"
SLOTS_ADVANCE = "P1 the slot count never goes back"
NEVER_DENIED = "P2 certified data is never unknown or 404"
FINAL_READ = "P2 every package reads back after the last fault"
MAY_STOP_READ = "P2 a successor has each shard at may-stop"
LISTED = "P2 list has each package certified before it"
FOLLOWED = "P2 follow prints each certified package"
NOT_REPEATED = "P2 follow repeats only its last line before SIGKILL"
AT_MOST_ONCE = "P5 resumed work is certified at most once"
ABANDONED_IS_FINAL = "P5 expired or rejected package gets no receipt"
NOT_FORGED = "P5 no invalid or withheld report is called certified"
MISMATCH_IS_TRUE = "P5 a report mismatch names a forged report"
MAPPINGS_CORRECT = "P3 a certified report has the true mappings"
WORK_ENDS = "liveness: resumed work gets a final answer"

# The name of each control's check, and the checks that must fail in that profile.
CONTROLS = {
    "turnover-control": (
        "control: deleted journals and shards are caught",
        [AT_MOST_ONCE, ABANDONED_IS_FINAL, MAY_STOP_READ],
    ),
    "liars-control": (
        "control: a quorum of mocks is caught",
        [RESULT_CORRECT, NEVER_DENIED, FINAL_READ, LISTED],
    ),
}

# The builder whose authorization changes, and whose packages may therefore be rejected.
TEMPORARY_KEY_FILE = "temporary.key"


def is_rejected(work: Work) -> bool:
    return REJECTED_TEXT in work.attempts[-1].log


def find_abandoned_hashes(work: Work) -> set[str]:
    """A journal permits a new package only once the previous one is expired or rejected."""
    if work.result:
        return work.find_sent_hashes() - {work.result["package_hash"]}
    return work.find_sent_hashes() if is_rejected(work) else set()


def check_trace(history: History, trace: Trace) -> Verdict:
    verdict = Verdict()
    check_works(history, trace, verdict)
    check_listings(trace, verdict)
    check_followers(trace, verdict, history.profile.is_live)
    check_uniqueness(trace, verdict)
    check_ledger(history, trace, verdict)
    if history.profile.tickets_per_validator:
        check_tickets(history, verdict)
    for fetch in trace.fetches:
        evidence = describe_call(fetch.call)
        verdict.check_item(READ_EXACT, fetch.is_exact, evidence)
        verdict.check_item(NEVER_DENIED, not fetch.is_denied, evidence)
        if fetch.purpose:
            verdict.check_item(fetch.purpose, fetch.call.is_success, evidence)
    for item in trace.observations:
        verdict.check_item(item.name, item.is_satisfied, item.evidence)
    verdict.check_item(NO_CRASH, not history.crashes, history.crashes)
    verdict.require_items(RECEIPT_VERIFIES)
    if history.profile.has_load:
        verdict.require_items(FINAL_READ, LISTED, FOLLOWED, ABANDONED_IS_FINAL)
    return verdict


def check_works(history: History, trace: Trace, verdict: Verdict) -> None:
    verifier = Verifier(history.profile, history.network_id, history.network_json)
    certified = [work for work in trace.works if work.result]
    for work in trace.works:
        evidence = describe_call(work.attempts[-1])
        if work.false_receipt:
            report = verifier.verify_receipt(bytes.fromhex(work.false_receipt)).report
            is_forged = format_hex(report.report_hash) in trace.forgeries
            verdict.check_item(MISMATCH_IS_TRUE, is_forged, evidence)
        elif history.profile.is_live:
            verdict.check_item(WORK_ENDS, bool(work.result) or is_rejected(work), evidence)
        if work.key_file != TEMPORARY_KEY_FILE:
            verdict.check_item(VALID_NOT_REJECTED, not is_rejected(work), evidence)
    for work in certified:
        evidence = describe_call(work.attempts[-1])
        try:
            report = verifier.verify_receipt(bytes.fromhex(work.receipt or "")).report
        except ValueError as error:
            verdict.check_item(RECEIPT_VERIFIES, False, f"{error}; {evidence}")
            continue
        is_own = format_hex(report.package_hash) == work.result["package_hash"]
        verdict.check_item(RECEIPT_VERIFIES, is_own, evidence)
        is_correct = format_hex(report.segments_root) == work.segments_root
        is_correct &= work.expected_output in (None, work.result["outputs"][0])
        verdict.check_item(RESULT_CORRECT, is_correct, evidence)
        if work.mappings:
            mappings = {format_hex(key): format_hex(root) for key, root in report.mappings.items()}
            verdict.check_item(MAPPINGS_CORRECT, mappings == work.mappings, evidence)
        # No guarantor signs an anchor that is a whole signing window behind an earlier one.
        earlier = [item for item in certified if item.attempts[-1].end < work.attempts[0].start]
        latest_slot = max((item.result["anchor_slot"] for item in earlier), default=0)
        is_advancing = report.anchor_slot >= latest_slot - history.profile.window_slots
        verdict.check_item(SLOTS_ADVANCE, is_advancing, f"after anchor {latest_slot}: {evidence}")


def check_listings(trace: Trace, verdict: Verdict) -> None:
    for core, call in trace.listings:
        if not call.is_success:
            continue
        hashes = {entry["report_hash"] for entry in call.result["packages"]}
        for work in trace.works:
            if work.result and work.core == core and work.attempts[-1].end < call.start:
                report_hash = work.result["report_hash"]
                evidence = f"report {report_hash} of slot {work.attempts[-1].end:.1f}"
                verdict.check_item(
                    LISTED, report_hash in hashes, f"{evidence} in {describe_call(call)}"
                )


def check_followers(trace: Trace, verdict: Verdict, is_live: bool) -> None:
    expected_roots = {work.segments_root for work in trace.works if work.result}
    expected_roots |= trace.gateway_roots
    for index, follower in enumerate(trace.followers):
        counts: Counter[str] = Counter()
        for run in follower.runs:
            counts.update(entry["report_hash"] for entry in run)
        last_lines = Counter(run[-1]["report_hash"] for run in follower.runs[:-1] if run)
        for report_hash, count in counts.items():
            evidence = f"follower {index} printed report {report_hash} {count} times"
            verdict.check_item(NOT_REPEATED, count <= 1 + last_lines[report_hash], evidence)
        entries = [entry for run in follower.runs for entry in run]
        roots = {
            entry["segments_root"]
            for entry in entries
            if entry["report_hash"] not in trace.forgeries
        }
        for root in expected_roots if is_live else ():
            verdict.check_item(FOLLOWED, root in roots, f"follower {index} lacks root {root}")


def check_uniqueness(trace: Trace, verdict: Verdict) -> None:
    """Compares every answer that calls a package certified."""
    entries: list[Any] = [work.result for work in trace.works if work.result]
    entries += [call.result for call in trace.receipt_requests.values() if call.is_success]
    followers = trace.followers + trace.final_followers
    entries += [entry for follower in followers for run in follower.runs for entry in run]
    for _, call in trace.listings:
        packages = call.result["packages"] if call.is_success else []
        entries += [entry for entry in packages if entry["is_certified"]]
    packages_by_root, reports_by_package = defaultdict(set), defaultdict(set)
    falsely_certified_hashes = set()
    for entry in entries:
        forgery = trace.forgeries.get(entry["report_hash"])
        if trace.forgeries:
            verdict.check_item(NOT_FORGED, not forgery or forgery.state == DISTRIBUTED, entry)
        if forgery:
            # Two colluding guarantors can have any report certified, but none that has expired.
            falsely_certified_hashes |= {forgery.package_hash} if forgery.is_disputing else set()
            continue
        packages_by_root[entry["segments_root"]].add(entry["package_hash"])
        reports_by_package[entry["package_hash"]].add(entry["report_hash"])
    for package_hash, report_hashes in reports_by_package.items():
        verdict.check_item(ONE_REPORT, len(report_hashes) == 1, package_hash)
    for work in trace.works:
        hashes = packages_by_root[work.segments_root]
        verdict.check_item(AT_MOST_ONCE, len(hashes) <= 1, hashes)
        for package_hash in find_abandoned_hashes(work):
            is_final = package_hash not in reports_by_package.keys() | falsely_certified_hashes
            verdict.check_item(ABANDONED_IS_FINAL, is_final, package_hash)


def falsify_trace(trace: Trace) -> tuple[Trace, list[str]]:
    """Returns a copy of `trace` with one false answer per check, and the checks that must fail."""
    trace = copy.deepcopy(trace)
    ledger_names = falsify_ledger_answers(trace)
    works = [work for work in trace.works if work.result and work.key_file != TEMPORARY_KEY_FILE]
    abandoning = next(work for work in trace.works if find_abandoned_hashes(work))
    # Each falsification has a work of its own, so that none cancels another.
    works = [work for work in works if work is not abandoning]
    entries = trace.followers[0].runs[0]
    trace.forgeries[works[5].result["report_hash"]] = Forgery("0x", WITHHELD, False)
    entries[:] = [entry for entry in entries if entry["report_hash"] not in trace.forgeries]
    works[6].false_receipt, works[7].mappings = works[6].receipt, {"0x": "0x"}
    abandoned_hash = min(find_abandoned_hashes(abandoning))
    entries.append({**entries[0], "package_hash": abandoned_hash})
    entries.append({**works[0].result, "package_hash": "0x"})
    entries.append({**entries[0], "report_hash": "0x"})
    works[1].segments_root = "0x"
    works[2].receipt = works[0].receipt
    works[3].attempts[-1].log += REJECTED_TEXT
    works[4].receipt = None
    works[0].result["anchor_slot"] += 2**32
    next(call for _, call in reversed(trace.listings) if call.is_success).result["packages"] = []
    for fetch in trace.fetches:
        fetch.call.is_success, fetch.is_exact, fetch.is_denied = False, False, True
    names = [ABANDONED_IS_FINAL, AT_MOST_ONCE, ONE_REPORT, NOT_REPEATED, RESULT_CORRECT, FOLLOWED]
    names += [RECEIPT_VERIFIES, VALID_NOT_REJECTED, WORK_ENDS, SLOTS_ADVANCE, LISTED]
    names += [NOT_FORGED, MISMATCH_IS_TRUE, MAPPINGS_CORRECT]
    for forgery in trace.forgeries.values():
        forgery.is_disputing = False
    return trace, [*names, *ledger_names, FINAL_READ, READ_EXACT, NEVER_DENIED]


def judge_trace(history: History, trace: Trace) -> Verdict:
    verdict = check_trace(history, trace)
    if history.profile.is_control:
        control_name, names = CONTROLS[history.profile.name]
        violations, verdict = verdict.violations, Verdict()
    elif not verdict.violations and history.profile.has_load:
        falsified, names = falsify_trace(trace)
        violations = check_trace(history, falsified).violations
        control_name = "control: falsified history is caught"
    else:
        return verdict
    for name in names:
        verdict.check_item(control_name, name in violations, name)
    return verdict
