"""Runs mock validators in place of real ones, and adds their events to the trace."""

import json
import subprocess
import sys
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path

from ..cluster import START_TIMEOUT_SECS, Cluster, Node
from .load import poll_until
from .trace import Forgery, Observation, Trace

MOCKS_RUN = "mocks: they run without an error of their own"


@contextmanager
def run_mocks(
    cluster: Cluster,
    trace: Trace,
    indices: Mapping[Node, int],
    roster: Sequence[Node],
    seed: int,
    fixed_variants: Mapping[int, str] | None = None,
) -> Iterator[None]:
    """Stops each node of `indices` and gives its key and address to a mock of that index. The mocks
    get true answers from the rest of `roster`."""
    history = cluster.history
    mocks = [
        {
            "index": index,
            "address": node.address,
            "key_file": str(node.directory / "validator.key"),
        }
        for node, index in indices.items()
    ]
    config = {
        "profile": cluster.profile.name,
        "seed": seed,
        "network_id": history.network_id,
        "network_json": history.network_json,
        "genesis_time": cluster.genesis_time,
        "addresses": {i: node.address for i, node in enumerate(roster) if node not in indices},
        "fixed_variants": dict(fixed_variants or {}),
        "builder_key_file": str(cluster.directory / "builder.key"),
        "mocks": mocks,
    }
    # A mock sends no stateless reset, so clients must detect the loss of the killed node.
    for node in indices:
        node.stop()
    path = cluster.directory / f"mocks-{cluster.get_time():.0f}.jsonl"
    log_path = path.with_suffix(".log")
    with path.open("wb") as output, log_path.open("wb") as log:
        process = subprocess.Popen(
            [sys.executable, "-m", "blackbox.mock", json.dumps(config)],
            cwd=Path(__file__).parents[2],
            stdin=subprocess.PIPE,
            stdout=output,
            stderr=log,
        )
    try:
        poll_until(lambda: path.stat().st_size, START_TIMEOUT_SECS)
        yield
    finally:
        is_running = process.poll() is None
        process.kill()
        process.communicate()
        errors = log_path.read_text()
        is_healthy = is_running and "Traceback" not in errors
        trace.observations.append(Observation(MOCKS_RUN, is_healthy, errors[-800:]))
        add_events(trace, path)


def add_events(trace: Trace, path: Path) -> None:
    *lines, _partial_line = path.read_text().split("\n")
    for event in map(json.loads, lines):
        if "variant" in event:
            name = f"CE {event['kind']} {event['variant']}"
            counts = trace.false_message_counts.setdefault(name, [0, 0])
            counts[event["is_to_client"]] += 1
        elif "report_hash" in event:
            fields = event["package_hash"], event["state"], event["is_disputing"]
            trace.forgeries[event["report_hash"]] = Forgery(*fields)
        elif "name" in event:
            evidence = f"slot {event['slot']}: {event['evidence']}"
            trace.observations.append(Observation(event["name"], event["is_satisfied"], evidence))
