"""Builders that submit far more than their quotas."""

import random
from functools import partial

from ..cluster import Cluster
from ..history import Content
from ..package_checks import describe_call
from ..wire import SEGMENT_LEN
from .load import Load

FILE_LEN = 10 * SEGMENT_LEN
# A package counts its bundle and its exports.
QUOTA_BYTES = 2 * FILE_LEN + 1_000
# The operator guide's factor for rotations of 10 slots.
MAX_QUOTA_FACTOR = 1.7
FLOOD_ROTATION_COUNT = 6
# The key file and the quota of each core's builder. The last has none, and is the control.
QUOTAS = {
    "packages.key": "quota = { packages_per_slot = 1 }",
    "bytes.key": f"quota = {{ bytes_per_slot = {QUOTA_BYTES} }}",
    "unlimited.key": "",
}
SHARED_CORE = len(QUOTAS)


def authorize_builders(cluster: Cluster) -> None:
    cluster.builder_cores = [SHARED_CORE]
    for core, (key_file, quota) in enumerate(QUOTAS.items()):
        key = cluster.generate_key(key_file)["ed25519"]
        cores = [core, SHARED_CORE] if core == 0 else [core]
        cluster.further_entries += f'[[rollups]]\nbuilder = "{key}"\ncores = {cores}\n{quota}\n'


def submit_file(load: Load, key_file: str, core: int, byte_count: int, rng: random.Random) -> None:
    files = load.builders.files
    path = files.write_file(Content(rng.getrandbits(64), byte_count).generate_bytes())
    call = load.cluster.run_client_command(
        *["submit", "--key", key_file, "--core", str(core), "--file", str(path)],
        *["--receipt", str(files.create_path()), "--timeout-secs", "5"],
    )
    path.unlink()
    if byte_count > FILE_LEN:
        name = "quota: a package beyond the byte quota is refused"
        load.record_observation(name, not call.is_success, describe_call(call))


def exceed_quotas(load: Load) -> None:
    cluster, profile, rng = load.cluster, load.profile, load.create_rng()
    floods = [*zip(QUOTAS, range(SHARED_CORE), strict=True), ("packages.key", SHARED_CORE)]
    slots = range(2 * profile.rotation_slots, (2 + FLOOD_ROTATION_COUNT) * profile.rotation_slots)
    cluster.sleep_until(4)
    submit_file(load, "bytes.key", 1, FILE_LEN + SEGMENT_LEN, rng)
    with load.repeat_actions(
        *[(partial(submit_file, load, *flood, FILE_LEN), 8, 0.1) for flood in floods]
    ):
        while cluster.get_time() < slots.stop + profile.window_slots:
            work = load.builders.publish_file(rng, SHARED_CORE, 0)
            name = "quota: a flood leaves its neighbor the core"
            load.record_observation(name, bool(work.receipt), describe_call(work.attempts[-1]))
            cluster.sleep_slots(2)
    for core, quota in enumerate(QUOTAS.values()):
        range_options = ["--from-slot", str(slots.start), "--end-slot", str(slots.stop)]
        listing = cluster.run_setup_command(
            ["list", *cluster.network_options, "--core", str(core), *range_options]
        )
        factor = len(listing["packages"]) / len(slots)
        load.trace.figures[f"packages per slot of core {core}"] = factor
        if quota:
            load.record_observation(
                "quota: a flood stores 0.8 to 1.7 quotas", 0.8 <= factor <= MAX_QUOTA_FACTOR, factor
            )
        else:
            load.record_observation(
                "control: without a quota, the flood stores more", factor > MAX_QUOTA_FACTOR, factor
            )
