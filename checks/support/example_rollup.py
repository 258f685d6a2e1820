"""Runs the example rollup, and changes the rollups of the desired state."""

import re

from support import BINARY

ROLLUP_BINARY = BINARY.parent / "examples/rollup"


def start_rollup(cluster, name, *options):
    """Starts the example rollup on core 0, with the directory `name` and the log `NAME.log`."""
    arguments = ["--network", "network.json", "--core", 0, "--dir", name, *options]
    return cluster.spawn_process([ROLLUP_BINARY, *arguments], cluster.directory / f"{name}.log")


def read_rollup_log(cluster, name):
    return (cluster.directory / f"{name}.log").read_text()


def count_rollup_blocks(cluster, name):
    heights = re.findall(r"^block (\d+): package", read_rollup_log(cluster, name), re.MULTILINE)
    return max(map(int, heights), default=-1) + 1


def replace_rollups(cluster, entries, header=""):
    """Gives the builder one entry for each text in `entries`, such as `cores = [0]`."""
    builders, cluster.builders = cluster.builders, []
    prefix = f'[[rollups]]\nbuilder = "{builders[0]["ed25519"]}"\n'
    cluster.write_desired_state(header + "".join(f"{prefix}{entry}\n" for entry in entries))
    cluster.builders = builders
