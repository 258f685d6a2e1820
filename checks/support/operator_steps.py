"""The procedures of the operator guide, and the faults that `status` shows."""

import re
import shutil
import signal
import subprocess
import time

FAULT_FIELDS = [
    f"{name}_validators"
    for name in ("unreachable", "partitioned", "syncing", "skewed", "failing_disk", "incomplete")
]


def stop_authority(cluster):
    cluster.authority.send_signal(signal.SIGTERM)
    cluster.authority.wait(30)


def list_faults(cluster, *arguments):
    """Returns the fields of `status` that show a fault."""
    result = cluster.run_client("status", *arguments)
    if result.status != 0:
        return {"error": result.last_error}
    status = result.fields
    faults = {name: status[name] for name in FAULT_FIELDS if status[name]}
    if not status["has_quorum"] or status.get("is_ledger_halted") is not False:
        faults |= {name: status.get(name) for name in ("has_quorum", "is_ledger_halted")}
    return faults


def copy_backup(node, name="backup"):
    """Copies the data directory of a validator, which may be running."""
    path = node.directory / name
    subprocess.run(["cp", "-a", node.data_directory, path], stderr=subprocess.DEVNULL)
    return path


def restore_backup(node, path):
    """Follows steps 1 to 3 of "A lost disk". Without `path`, the directory is empty."""
    if not node.has_exited():
        node.stop(signal.SIGTERM)
    shutil.rmtree(node.data_directory)
    if path:
        subprocess.run(["cp", "-a", path, node.data_directory], check=True)
    node.start()


def run_recovery(cluster, *arguments, attempt_count=3):
    """Follows steps 5 and 6 of "Recover from lost keys"."""
    for _ in range(attempt_count):
        command = ["network", "recover", *cluster.get_plan_arguments(), *arguments]
        result = cluster.run_client(*command, timeout_secs=240)
        if result.status == 0:
            break
        print(f"[slot {cluster.get_slot():.0f}] recover: {result.last_error}", flush=True)
        match = re.search(r"again in (\d+) s", result.stderr)
        time.sleep(int(match[1]) if match else 5)
    return result
