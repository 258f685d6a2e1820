"""Runs one profile and checks its history. Exits with 0 only if every check holds."""

import argparse
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

from .cluster import Cluster
from .history import History
from .mutations import falsify_history
from .namespaces import add_private_address, enter_namespaces
from .package_checks import READ_SUCCEEDS, PackageChecker
from .procedures import Procedures
from .profiles import PROFILES
from .run import run_profile
from .scripted.run import run_scripted_profile
from .ticket_checks import check_tickets
from .verdict import Verdict


def check_history(history: History) -> Verdict:
    verdict = Verdict()
    PackageChecker(history, verdict).check_all()
    if history.profile.tickets_per_validator:
        check_tickets(history, verdict)
    return verdict


def judge_run(history: History) -> Verdict:
    verdict = check_history(history)
    if history.profile.is_control:
        failed_count, verdict = len(verdict.violations[READ_SUCCEEDS]), Verdict()
        verdict.check_item("control: unrecorded loss of every disk is caught", failed_count > 0, "")
    elif not verdict.violations:
        falsified, expected_names = falsify_history(history)
        violations = check_history(falsified).violations
        for name in expected_names:
            verdict.check_item("control: falsified history is caught", name in violations, name)
    return verdict


def format_summary(history: History) -> str:
    faults = Counter(fault.kind for fault in history.faults)
    groups = {
        "valid submissions": [item.call for item in history.submissions if not item.defect],
        "reads": [item.call for item in history.reads + history.final_reads],
        "listings": [item.call for item in history.listings],
    }
    calls = [
        f"{sum(call.is_success for call in group)} of {len(group)} {name}"
        for name, group in groups.items()
    ]
    fault_counts = ", ".join(f"{count} {kind}" for kind, count in sorted(faults.items()))
    return f"  faults: {fault_counts}\n  succeeded: {', '.join(calls)}"


def run_and_judge(cluster: Cluster, seed: int) -> tuple[Verdict, str]:
    """Returns the verdict and a summary of the load."""
    history = cluster.history
    try:
        if history.profile.is_scripted:
            return run_scripted_profile(cluster, seed)
        cluster.start()
        if history.profile.has_procedures:
            return Procedures(cluster, seed).check_all(), ""
        run_profile(cluster, seed)
    finally:
        cluster.close()
        history.save(cluster.directory / "history.json")
    return judge_run(history), format_summary(history)


def main() -> int:
    parser = argparse.ArgumentParser(prog="blackbox", description=__doc__)
    parser.add_argument("binary", type=Path, help="the coreguard binary")
    parser.add_argument("profile", choices=PROFILES)
    parser.add_argument("--seed", type=int, default=1, help="of the faults and the load")
    parser.add_argument("--previous-binary", type=Path, help="COMMIT/coreguard, to upgrade from")
    arguments = parser.parse_args()

    history = History(PROFILES[arguments.profile])
    previous_binary = arguments.previous_binary and arguments.previous_binary.resolve()
    if history.profile.has_upgrade != bool(previous_binary):
        parser.error("the upgrade profiles require --previous-binary, and no other accepts it")
    if history.profile.has_namespaces:
        enter_namespaces()
        add_private_address()
    directory = Path(tempfile.mkdtemp(prefix=f"coreguard-{arguments.profile}-"))
    cluster = Cluster(arguments.binary.resolve(), previous_binary, directory, history)
    verdict, summary = run_and_judge(cluster, arguments.seed)
    release = f" from {previous_binary.parent.name}" if previous_binary else ""
    print(f"{arguments.profile}{release}, seed {arguments.seed}\n{summary}".rstrip())
    print(verdict.format_table())
    if verdict.violations:
        print(f"FAILED; the history, logs and disks are in {directory}")
        return 1
    shutil.rmtree(directory)
    return 0


sys.exit(main())
