"""Checks a history against P1, P2, P3 and P5."""

import re
from collections import Counter, defaultdict

from .history import Call, History, Read, Submission
from .merkle import compute_segments_root, split_segments
from .receipts import Receipt, Record, Verifier
from .refine import compute_report
from .verdict import Verdict
from .wire import compute_hash, format_hex, parse_hex

RECEIPT_VERIFIES = "P1 receipt has 2 current guarantors and a quorum"
ONE_REPORT = "P1 all answers name one report per package"
RESTART_RULE = "P1 restarted guarantor signs nothing anchored before"
ONE_SCHEDULE = "P1 receipts agree on each epoch's record"
READ_EXACT = "P2 read is byte-exact"
READ_SUCCEEDS = "P2 read succeeds while R assurers are intact"
NEVER_UNKNOWN = "P2 retained package is never called unknown"
LISTING_COMPLETE = "P2 listing has each certified package"
FOLLOWED_ONCE = "P2 follow prints each certified package once"
EXPIRED_REFUSED = "P2 expired package is refused"
REPAIRED = "P2 R validators suffice after repair"
ROOTS_MATCH = "P3 segments root and mappings match the files"
REPORT_MATCHES = "P3 report equals that of the reference refiner"
INVALID_REFUSED = "P3 invalid package is never guaranteed"
RESULT_MATCHES = "P5 result matches receipt; failure writes none"
LISTED_WAS_SENT = "P5 listed package was sent"
VERIFY_DECIDES = "P5 verify accepts exactly the intact inputs"
VALID_NOT_REJECTED = "P5 valid package is not rejected"
FINAL_IS_TRUE = "P5 rejected or expired package is never certified"
RECOVERS = "liveness: each core certifies after the last fault"
UPGRADE_CERTIFIES = "liveness: an upgrade fails no valid submission"
NO_CRASH = "liveness: no process panics, exits or hangs"

REJECTED_TEXT = "rejected the package"
EXPIRED_TEXT = "expired without a receipt"
INCOMPLETE_AUDIT_TEXT = "the audit is incomplete"

FETCH_KINDS = ("file", "segments", "bundle")
# A killed validator loses its unsaved running time, and must confirm the time again.
RESTART_LAG_SLOTS = 2
# Bounds the time of the check, because the reference codes only about 20 MB per second.
MAX_REFINED_COUNT = 64


def find_sent_hashes(submission: Submission) -> set[str]:
    return set(re.findall(r"sending package (0x[0-9a-f]{64})", submission.call.log))


def find_final_hashes(submission: Submission) -> set[str]:
    """Returns the packages that, according to the command's error, never get a receipt."""
    is_final = any(text in submission.call.log for text in (REJECTED_TEXT, EXPIRED_TEXT))
    return find_sent_hashes(submission) if is_final else set()


def describe_call(call: Call) -> str:
    return f"slots {call.start:.2f}-{call.end:.2f}: {' '.join(call.arguments)}: {call.log[-300:]!r}"


class PackageChecker:
    def __init__(self, history: History, verdict: Verdict) -> None:
        self.history, self.profile, self.verdict = history, history.profile, verdict
        self.verifier = Verifier(history.profile, history.network_id, history.network_json)
        self.records: dict[int, Record] = {}
        self.report_hashes: dict[str, str] = {}
        # The first receipt of each package, and when its builder had it.
        self.receipts: dict[str, tuple[float, Receipt]] = {}
        self.first_send_times: dict[str, float] = defaultdict(lambda: float("inf"))
        for submission in history.submissions:
            for package_hash in find_sent_hashes(submission):
                time = min(self.first_send_times[package_hash], submission.call.start)
                self.first_send_times[package_hash] = time

    def check_all(self) -> None:
        history, check_item = self.history, self.verdict.check_item
        for submission in sorted(history.submissions, key=lambda item: item.call.end):
            self.check_submission(submission)
        for read in history.reads:
            self.check_read(read)
        self.check_listings()
        self.check_followed_hashes()
        self.check_final_outcomes()
        for submission in history.submissions:
            if submission.defect:
                is_guaranteed = ": guaranteed" in submission.call.log or any(
                    item in self.report_hashes for item in find_sent_hashes(submission)
                )
                evidence = f"{submission.defect} {describe_call(submission.call)}"
                check_item(INVALID_REFUSED, not is_guaranteed, evidence)
        for item in history.verifications:
            evidence = f"{item.kind} {describe_call(item.call)}"
            check_item(VERIFY_DECIDES, item.call.is_success == item.is_valid, evidence)
        for submission in history.final_submissions:
            check_item(RECOVERS, submission.call.is_success, describe_call(submission.call))
        for read in history.final_reads:
            check_item(REPAIRED, read.actual == read.expected, describe_call(read.call))
        check_item(NO_CRASH, not history.crashes, history.crashes)
        self.verdict.require_items(RECEIPT_VERIFIES, READ_SUCCEEDS, LISTING_COMPLETE)
        self.verdict.require_items(INVALID_REFUSED, VERIFY_DECIDES, FINAL_IS_TRUE, REPORT_MATCHES)
        if self.profile.retention_slots < self.profile.fault_slots.stop:
            self.verdict.require_items(EXPIRED_REFUSED)

    def verify_receipt(self, receipt_hex: str, call: Call) -> Receipt | None:
        check_item = self.verdict.check_item
        try:
            receipt = self.verifier.verify_receipt(bytes.fromhex(receipt_hex))
        except ValueError as error:
            check_item(RECEIPT_VERIFIES, False, f"{error}; {describe_call(call)}")
            return None
        check_item(RECEIPT_VERIFIES, receipt.guarantee_slot <= call.end + 1, describe_call(call))
        for record in receipt.records[1:]:
            known = [self.records.setdefault(epoch, record) for epoch in record.epochs]
            check_item(ONE_SCHEDULE, set(known) == {record}, record)
        report = receipt.report
        self.check_report_hash(format_hex(report.package_hash), format_hex(report.report_hash))
        return receipt

    def check_report_hash(self, package_hash: str, report_hash: str) -> None:
        if package_hash in self.report_hashes:
            is_same = self.report_hashes[package_hash] == report_hash
            self.verdict.check_item(ONE_REPORT, is_same, package_hash)
        self.report_hashes.setdefault(package_hash, report_hash)

    def check_submission(self, submission: Submission) -> None:
        call, check_item = submission.call, self.verdict.check_item
        evidence = describe_call(call)
        if not submission.defect:
            check_item(VALID_NOT_REJECTED, REJECTED_TEXT not in call.log, evidence)
            if self.profile.has_upgrade:
                check_item(UPGRADE_CERTIFIES, call.is_success, evidence)
        if not call.is_success or submission.receipt is None:
            check_item(RESULT_MATCHES, not call.is_success and submission.receipt is None, evidence)
            return
        if (receipt := self.verify_receipt(submission.receipt, call)) is None:
            return
        report, package_hash = receipt.report, format_hex(receipt.report.package_hash)
        self.receipts.setdefault(package_hash, (call.end, receipt))
        expected = {
            "package_hash": package_hash,
            "report_hash": format_hex(report.report_hash),
            "segments_root": format_hex(report.segments_root),
            "assurance_count": len(receipt.assurer_keys),
            "retention_end_slot": self.profile.get_expiry_slot(report.anchor_slot),
        }
        is_own = package_hash in find_sent_hashes(submission) and report.core in submission.cores
        check_item(RESULT_MATCHES, is_own and expected.items() <= call.result.items(), evidence)

        contents = [submission.content] + [item.content for item in submission.imports]
        root, *roots = [
            compute_segments_root(split_segments(item.generate_bytes())) for item in contents
        ]
        pairs = zip(submission.imports, roots, strict=True)
        mappings = {parse_hex(item.package_hash): root for item, root in pairs if item.is_by_hash}
        check_item(
            ROOTS_MATCH, (report.segments_root, report.mappings) == (root, mappings), evidence
        )
        package = self.history.packages.get(package_hash)
        if package and self.verdict.item_counts[REPORT_MATCHES] < MAX_REFINED_COUNT:
            counts = self.profile.recovery_threshold, self.profile.validator_count
            data = submission.encode_bundle_data(bytes.fromhex(package), counts[0])
            expected_report = compute_report(*counts, bytes.fromhex(package), data, mappings)
            check_item(
                REPORT_MATCHES, compute_hash(expected_report) == report.report_hash, evidence
            )

        # A guarantor that was down when the package was first sent cannot have it in its log.
        send_time = self.first_send_times[package_hash]
        for outage in self.history.outages:
            was_down = outage.exit_time < send_time < outage.spawn_time
            if was_down and outage.key in receipt.group_keys and outage.spawn_time < call.end:
                is_old = report.anchor_slot <= outage.spawn_time
                check_item(
                    RESTART_RULE, not (is_old and outage.key in receipt.signer_keys), evidence
                )

    def check_final_outcomes(self) -> None:
        """An expired package may have a guarantee, but a rejected one may not."""
        for submission in self.history.submissions:
            call = submission.call
            known_hashes = self.report_hashes if REJECTED_TEXT in call.log else self.receipts
            for package_hash in find_final_hashes(submission):
                request = self.history.receipt_requests.get(package_hash)
                is_false = package_hash in known_hashes or (request and request.is_success)
                self.verdict.check_item(FINAL_IS_TRUE, not is_false, describe_call(call))

    def count_intact_assurers(self, package_hash: str, call: Call, is_up: bool) -> int:
        """Counts the signers of the certificate that still have their disk, and if `is_up` run."""
        history, (_, receipt) = self.history, self.receipts[package_hash]
        lost_keys = history.find_damaged_keys(self.first_send_times[package_hash], call.end)
        if is_up:
            lost_keys |= history.find_down_keys(call.start, call.end)
        return len(set(receipt.assurer_keys) - lost_keys)

    def is_deletion_due(self, package_hash: str, call: Call) -> bool:
        """Returns whether too few validators to serve `call` may still store the package. Deletion
        needs running time, so downtime delays it, and a damaged disk may have lost that time."""
        history, profile = self.history, self.profile
        anchor_slot = self.receipts[package_hash][1].report.anchor_slot
        excess = call.start - profile.get_expiry_slot(anchor_slot) - profile.deletion_delay_slots
        lags: defaultdict[str, float] = defaultdict(float)
        for outage in history.outages:
            if outage.start <= call.start and outage.end >= anchor_slot:
                lags[outage.key] += outage.end - outage.start + RESTART_LAG_SLOTS
        keys = {key for key, lag in lags.items() if lag > excess}
        keys |= history.find_damaged_keys(anchor_slot, call.end)
        return excess >= 0 and len(keys) < profile.recovery_threshold

    def are_expired_parents_known(self, package_hash: str, call: Call) -> bool:
        """Returns whether two thirds are up and intact to name the root of each expired import."""
        history, profile = self.history, self.profile
        submission = next(
            item for item in history.submissions if package_hash in find_sent_hashes(item)
        )
        for item in submission.imports:
            anchor_slot = self.receipts[item.package_hash][1].report.anchor_slot
            lost_keys = history.find_damaged_keys(anchor_slot, call.end)
            lost_keys |= history.find_down_keys(call.start, call.end)
            is_expired = call.end >= profile.get_expiry_slot(anchor_slot)
            if is_expired and 3 * len(lost_keys) > profile.validator_count:
                return False
        return True

    def check_read(self, read: Read) -> None:
        call, check_item, profile = read.call, self.verdict.check_item, self.profile
        evidence = describe_call(call)
        if call.is_success or read.actual is not None:
            check_item(READ_EXACT, call.is_success and read.actual == read.expected, evidence)
        if read.receipt:
            self.verify_receipt(read.receipt, call)
        if call.is_success and not read.kind.startswith("rpc"):
            self.check_report_hash(read.package_hash, call.result["report_hash"])
        if read.package_hash not in self.receipts:
            return
        expiry_slot = profile.get_expiry_slot(
            self.receipts[read.package_hash][1].report.anchor_slot
        )
        if read.kind in FETCH_KINDS and self.is_deletion_due(read.package_hash, call):
            check_item(EXPIRED_REFUSED, not call.is_success, evidence)
        if call.end >= expiry_slot:
            return
        if self.count_intact_assurers(read.package_hash, call, False) >= profile.recovery_threshold:
            check_item(NEVER_UNKNOWN, "no validator knows" not in call.log, evidence)
        # A fresh receipt needs a quorum, and an RPC call also depends on the validator it asks.
        required_count = profile.quorum if read.kind == "receipt" else profile.recovery_threshold
        is_required = self.count_intact_assurers(read.package_hash, call, True) >= required_count
        if read.kind.startswith("rpc"):
            is_required &= call.arguments[0] not in self.history.find_down_keys(
                call.start, call.end
            )
        if read.kind == "audit" and INCOMPLETE_AUDIT_TEXT in call.log:
            is_required &= self.are_expired_parents_known(read.package_hash, call)
        if is_required:
            check_item(READ_SUCCEEDS, call.is_success, evidence)

    def check_followed_hashes(self) -> None:
        """A package may be certified although its builder timed out."""
        if self.history.followed_hashes is None:
            return
        counts = Counter(self.history.followed_hashes)
        valid_submissions = [item for item in self.history.submissions if not item.defect]
        valid_hashes = set().union(*map(find_sent_hashes, valid_submissions))
        for package_hash in counts.keys() | self.receipts.keys():
            is_correct = counts[package_hash] == 1 and package_hash in valid_hashes
            evidence = f"{package_hash} was printed {counts[package_hash]} times"
            self.verdict.check_item(FOLLOWED_ONCE, is_correct, evidence)

    def check_listings(self) -> None:
        check_item = self.verdict.check_item
        for listing in self.history.listings:
            if not (call := listing.call).is_success:
                continue
            entries = {entry["package_hash"]: entry for entry in call.result["packages"]}
            for package_hash, entry in entries.items():
                was_sent = self.first_send_times[package_hash] <= call.end
                check_item(LISTED_WAS_SENT, was_sent and entry["core"] == listing.core, entry)
                self.check_report_hash(package_hash, entry["report_hash"])
            for package_hash, (time, receipt) in self.receipts.items():
                report = receipt.report
                if (
                    report.core == listing.core
                    and report.anchor_slot >= listing.first_slot
                    and time < call.start
                    and call.end < self.profile.get_expiry_slot(report.anchor_slot)
                ):
                    evidence = f"{package_hash} of slot {time:.2f} in {describe_call(call)}"
                    check_item(LISTING_COMPLETE, package_hash in entries, evidence)
