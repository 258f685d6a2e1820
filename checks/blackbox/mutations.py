"""Shows that the checks can fail: each falsifies one thing in a copy of a real history."""

import copy
from collections.abc import Callable

from . import package_checks as packages
from . import ticket_checks as tickets
from .history import History, Outage, Submission
from .receipts import Verifier
from .wire import compute_hash


def get_certified(history: History) -> list[Submission]:
    return [item for item in history.submissions if item.call.is_success]


def alter_receipt(history: History) -> None:
    submission = get_certified(history)[0]
    body = bytearray.fromhex(submission.receipt or "")[:-32]
    body[100] ^= 1
    submission.receipt = (body + compute_hash(bytes(body))).hex()


def restart_signer(history: History) -> None:
    submission = get_certified(history)[1]
    verifier = Verifier(history.profile, history.network_id, history.network_json)
    key = verifier.verify_receipt(bytes.fromhex(submission.receipt or "")).signer_keys[0]
    history.outages.append(Outage(key, 0, 0, submission.call.end - 1e-6, submission.call.end))


def swap_content(history: History) -> None:
    certified = get_certified(history)
    certified[2].content = certified[-1].content


def alter_packages(history: History) -> None:
    history.packages = {key: "01" + package[2:] for key, package in history.packages.items()}


def certify_invalid_package(history: History) -> None:
    get_certified(history)[3].defect = "unknown_root"


def misreport_result(history: History) -> None:
    get_certified(history)[4].call.result["assurance_count"] += 1


def reject_certified_package(history: History) -> None:
    get_certified(history)[5].call.log += packages.REJECTED_TEXT


def alter_read(history: History) -> None:
    next(read for read in history.reads if read.call.is_success).actual = "0x"


def deny_reads(history: History) -> None:
    for read in history.reads[1::2]:
        read.call.is_success, read.call.log, read.actual = False, "no validator knows", None


def alter_listings(history: History) -> None:
    for listing in history.listings:
        if listing.call.is_success and len(entries := listing.call.result["packages"]) > 1:
            entries[-1]["report_hash"], entries[0]["package_hash"] = "0x", "0x"


def accept_altered_input(history: History) -> None:
    next(item for item in history.verifications if not item.is_valid).call.is_success = True


def alter_pools(history: History) -> None:
    for position, view in enumerate(history.lottery_views):
        if view.call.is_success:
            view.call.result["pool"] = view.call.result["pool"][position % 2 :][:1] * 2


def alter_outcomes(history: History) -> None:
    for position, view in enumerate(history.lottery_views):
        for ticket in view.call.result["own_tickets"] if view.call.is_success else []:
            ticket["outcome"] = ["pending", "delivered"][position % 2]
            ticket["missing"] = [view.call.result["validator"]]


Mutations = list[tuple[Callable[[History], None], list[str]]]
PACKAGE_MUTATIONS: Mutations = [
    (restart_signer, [packages.RESTART_RULE]),
    (alter_receipt, [packages.RECEIPT_VERIFIES]),
    (swap_content, [packages.ROOTS_MATCH]),
    (alter_packages, [packages.REPORT_MATCHES]),
    (certify_invalid_package, [packages.INVALID_REFUSED]),
    (misreport_result, [packages.RESULT_MATCHES]),
    (reject_certified_package, [packages.FINAL_IS_TRUE, packages.VALID_NOT_REJECTED]),
    (deny_reads, [packages.READ_SUCCEEDS, packages.NEVER_UNKNOWN]),
    (alter_read, [packages.READ_EXACT]),
    (alter_listings, [packages.LISTING_COMPLETE, packages.LISTED_WAS_SENT, packages.ONE_REPORT]),
    (accept_altered_input, [packages.VERIFY_DECIDES]),
]
TICKET_MUTATIONS: Mutations = [
    (alter_pools, [tickets.POOLED_ONCE, tickets.DELIVERED_IS_POOLED]),
    (alter_outcomes, [tickets.HAS_OUTCOME, tickets.MISSING_WAS_DOWN]),
]


def falsify_history(history: History) -> tuple[History, list[str]]:
    """Returns a falsified copy of `history`, and the checks that must fail on it."""
    falsified, expected_names = copy.deepcopy(history), []
    has_tickets = history.profile.tickets_per_validator > 0
    for mutate, names in PACKAGE_MUTATIONS + (TICKET_MUTATIONS if has_tickets else []):
        mutate(falsified)
        expected_names += names
    if falsified.followed_hashes:
        falsified.followed_hashes.append(falsified.followed_hashes[0])
        expected_names.append(packages.FOLLOWED_ONCE)
    return falsified, expected_names
