"""Writers of one archive that are killed at random, and its readers after retention."""

import random
import subprocess
from functools import partial

from ..package_checks import describe_call
from ..run import run_concurrently
from .load import Load

ARCHIVE_DIRECTORY = "archive"
ARCHIVE_READ = "archive: each package reads back after its retention"
MAX_READ_COUNT = 100


def format_archive_arguments(load: Load) -> list[str]:
    cores = ",".join(map(str, range(load.profile.core_count)))
    return ["archive", "--core", cores, "--store", ARCHIVE_DIRECTORY]


def write_archive_briefly(load: Load, rng: random.Random) -> None:
    cluster = load.cluster
    (cluster.directory / ARCHIVE_DIRECTORY).mkdir(exist_ok=True)
    command = [str(cluster.new_binary), *format_archive_arguments(load), *cluster.network_options]
    process = cluster.spawn(command, cluster.directory / "archive.log")
    try:
        status = process.wait(rng.uniform(0.05, 3))
        cluster.history.crashes.append(f"archive exited by itself with {status}")
    except subprocess.TimeoutExpired:
        process.kill()
    process.communicate()


def read_archive(load: Load) -> None:
    """The trace's checks compare a follower from the first slot with those that were live."""
    cluster, builders, gateways, rng = load.cluster, load.builders, load.gateways, load.create_rng()
    call = cluster.run_client_command(*format_archive_arguments(load), "--once", "--verify")
    load.record_observation("archive: it has no gap", call.is_success, describe_call(call))
    options = ["--archive", ARCHIVE_DIRECTORY]
    gateways.restart_process(gateways.reader, *options)
    follower = load.start_follower(True, options=[*options, "--from-slot", "1"])
    load.wait_for_followers([follower])
    works = builders.find_certified()
    tasks = [
        partial(
            builders.fetch_selected_file,
            work,
            ["--package", work.result["package_hash"], *options],
            ARCHIVE_READ,
        )
        for work in rng.sample(works, min(len(works), MAX_READ_COUNT))
    ]
    tasks += [partial(gateways.get_input, *item, ARCHIVE_READ) for item in gateways.commitments]
    run_concurrently([*tasks], 8)
