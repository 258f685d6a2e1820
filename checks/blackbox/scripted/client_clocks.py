"""A script that lists and follows a core with clocks that are ahead, while packages expire."""

import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path

from ..package_checks import describe_call
from ..run import run_concurrently
from .builders import UNKNOWN_TEXT
from .clocks import MONTH_SECS, find_faketime_library
from .load import Load, poll_until
from .services import Gateways

PYTHON_READER = Path(__file__).parents[1] / "python_reader.py"
# Against a retention of 34 s. The first is the control.
OFFSETS_SECS = (0, 5, 20, 60, MONTH_SECS)
READER_TIMEOUT_SECS = 15
# A follower skips the slots that expire sooner than this.
MARGIN_SLOTS = 10


def format_clock_prefix(offset_secs: int) -> list[str]:
    return [
        *["env", f"LD_PRELOAD={find_faketime_library()}", f"FAKETIME=+{offset_secs}"],
        *["NO_FAKE_STAT=1", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_DISABLE_SHM=1"],
        "FAKETIME_FORCE_MONOTONIC_FIX=0",
    ]


def check_lookups(load: Load, offset_secs: int) -> None:
    """A command may fail, but must not call the newest package unknown or expired."""
    cluster, result = load.cluster, load.builders.find_certified()[-1].result
    output = ["--output", str(load.builders.files.create_path())]
    for arguments in ["fetch", "file", *output], ["receipt", *output], ["audit"]:
        call = cluster.run_program(
            [*format_clock_prefix(offset_secs), cluster.binary],
            [*arguments, "--package", result["package_hash"], "--json", *cluster.network_options],
            READER_TIMEOUT_SECS / 3,
        )
        is_denied = any(text in call.log for text in (UNKNOWN_TEXT, "expired", "retention"))
        is_retained = call.end < result["retention_end_slot"]
        load.record_observation(
            "P2 a clock ahead makes no package unknown or expired",
            not (is_denied and is_retained),
            f"{offset_secs=}, {describe_call(call)}",
        )


def check_gateway(load: Load, offset_secs: int) -> None:
    """Only the gateway that gets has the wrong clock. The trace's checks reject a 404."""
    gateways = Gateways(load.cluster, load.trace, format_clock_prefix(offset_secs))
    try:
        for address in gateways.writer, gateways.reader:
            poll_until(partial(is_serving, gateways, address), READER_TIMEOUT_SECS)
        gateways.put_input(load.create_rng())
    finally:
        gateways.kill_processes()
    load.record_observation("liveness: a gateway puts", bool(gateways.commitments), offset_secs)


def is_serving(gateways: Gateways, address: str) -> bool:
    return gateways.send_request(address, "/", None)[0] != 0


def check_reader(load: Load, name: str, command: list[str], offset_secs: int) -> None:
    """It must print each earlier package that is still retained when it ends."""
    cluster, path = load.cluster, load.builders.files.create_path()
    results = [work.result for work in load.builders.find_certified()]

    def find_missing_slots() -> list[int]:
        output, slot = path.read_text(), cluster.get_time() + MARGIN_SLOTS
        retained = [item for item in results if item["retention_end_slot"] > slot]
        return [item["anchor_slot"] for item in retained if item["package_hash"] not in output]

    def is_refused() -> bool:
        """A clock past the end of the schedule may give an error, after all packages or none."""
        output = path.read_text()
        is_partial = "package_hash" in output and bool(find_missing_slots())
        is_error = "schedule record covers" in output and not is_partial
        return offset_secs == MONTH_SECS and is_error and process.poll() != 0

    process = cluster.spawn([*format_clock_prefix(offset_secs), *command], path)
    poll_until(
        lambda: process.poll() is not None or is_refused() or not find_missing_slots(),
        READER_TIMEOUT_SECS,
    )
    missing_slots, status = find_missing_slots(), process.poll()
    is_correct = is_refused() or not (missing_slots or status)
    process.kill()
    process.communicate()
    load.record_observation(
        f"P2 {name} is complete with a clock ahead",
        is_correct,
        f"{offset_secs=}, {status=}, {missing_slots=}: {path.read_text()[-300:]!r}",
    )


def read_with_clocks_ahead(load: Load) -> None:
    cluster = load.cluster
    options = ["--core", "0", "--json", *cluster.network_options]
    commands = {}
    for method in "list", "follow":
        commands[method] = [str(cluster.binary), method, *options]
        commands[f"Python's {method}"] = [sys.executable, str(PYTHON_READER), method]
    with load.repeat_actions((lambda rng: load.builders.publish_file(rng, 0, 0), 1, 1)):
        cluster.sleep_until(load.profile.get_expiry_slot(8))
        for offset_secs in OFFSETS_SECS:
            tasks: list[Callable[[], object]] = [
                *[partial(check_reader, load, *item, offset_secs) for item in commands.items()],
                *[partial(check, load, offset_secs) for check in (check_lookups, check_gateway)],
            ]
            run_concurrently(tasks)
