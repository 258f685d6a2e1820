"""Backups, replacements and followers, as in the operator guide."""

import json
import shutil
import signal
import subprocess

from support import require_within, wait_until


def log_step(cluster, text):
    print(f"[slot {cluster.get_slot():.0f}] {text}", flush=True)


def replace_and_stop(cluster, indices, timeout_secs=150, settings=""):
    """Follows "Replace a validator" for `indices`, and returns the stopped predecessors."""
    predecessors = [cluster.replace_validator(index, settings) for index in indices]
    running = list(predecessors)

    def stop_released():
        result = cluster.run_client("status", "--samples", 0)
        peers = result.fields["replaced_may_stop"] if result.status == 0 else []
        for node in [each for each in running if any(p.endswith(f":{each.port}") for p in peers)]:
            node.stop(signal.SIGTERM)
            running.remove(node)
            log_step(cluster, f"stopped validator {node.number}")
        return not running

    require_within(stop_released, timeout_secs, "the predecessors may stop", 1)
    return predecessors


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


def collect_followed(cluster, core, expected_hashes, *arguments, timeout_secs=25):
    """Returns the package hashes that `follow` prints, and its error."""
    path = cluster.directory / f"follow-{next(cluster.file_numbers)}"
    command = [cluster.binary, "follow", "--network", "network.json", "--core", core, "--json"]
    with open(path, "w") as output, open(f"{path}.err", "w") as errors:
        process = cluster.open_process([*command, *arguments], stdout=output, stderr=errors)

    def read_hashes():
        lines = path.read_text().split("\n")[:-1]
        return [json.loads(line).get("package_hash") for line in lines]

    wait_until(
        lambda: process.poll() is not None or expected_hashes <= set(read_hashes()), timeout_secs
    )
    process.kill()
    return read_hashes(), path.with_suffix(".err").read_text()[-300:]
