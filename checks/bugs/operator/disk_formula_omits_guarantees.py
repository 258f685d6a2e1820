"""A validator stores several times what the guide's formula gives for small packages or long outputs.

It submits 20 runs of `hello.jam` with an output of 40 KB, and 20 files of 1 KB, to 24 validators.
With --control, it submits 20 files of 1 MB. COREGUARD_SOURCE names the checkout.
If the guide's formula gains a term per package, add it to `estimate_bytes`.
"""

import os
from pathlib import Path

from harness import IS_CONTROL, SetupError, log_message, run_scenario

PACKAGE_COUNT, SEGMENT_BYTES = 20, 4104


def estimate_bytes(bundle_bytes, export_count, output_bytes, recovery_threshold):
    shard_bytes = (bundle_bytes + export_count * SEGMENT_BYTES) / recovery_threshold
    return (shard_bytes + output_bytes + 6_000) * 9 / 8


def measure_ratio(cluster, description, byte_count, options):
    get_store_bytes = lambda: cluster.validators[0].get_metrics("store_bytes")["store_bytes"]
    initial_bytes = get_store_bytes()
    for index in range(PACKAGE_COUNT):
        (cluster.directory / "input").write_text(os.urandom(byte_count // 2).hex())
        result = cluster.run_json(
            "submit", *cluster.client_arguments, "--key", "builder.key",
            "--core", index % cluster.core_count, "--receipt", "last.receipt", *options, "input",
        )  # fmt: skip
        if not result["is_successful"]:
            raise SetupError(f"the program failed: {result['results']}")
    cluster.sleep_slots(6)
    cluster.run_json(
        "fetch",
        "bundle",
        *cluster.client_arguments,
        "--receipt",
        "last.receipt",
        "--output",
        "bundle",
    )
    expected_bytes = estimate_bytes(
        (cluster.directory / "bundle").stat().st_size,
        result["export_count"],
        byte_count if "--program" in options else 0,
        cluster.get_status()["recovery_threshold"],
    )
    actual_bytes = (get_store_bytes() - initial_bytes) / PACKAGE_COUNT
    log_message(
        f"{description}: {actual_bytes:.0f} bytes each, and {expected_bytes:.0f} by the guide"
    )
    return actual_bytes / expected_bytes


def compare_with_formula(cluster):
    cluster.create_network(validator_count=24, slot_ms=1000)
    cluster.start_network()
    program_path = Path(os.environ["COREGUARD_SOURCE"]).resolve() / "programs/blobs/hello.jam"
    workloads = [
        ("outputs of 40 KB", 40_000, ["--program", program_path, "--payload"]),
        ("files of 1 KB", 1_000, ["--file"]),
    ]
    if IS_CONTROL:
        workloads = [("files of 1 MB", 1_000_000, ["--file"])]
    ratios = [round(measure_ratio(cluster, *workload), 2) for workload in workloads]
    return max(ratios) > 1.5, f"stored bytes divided by the guide's formula: {ratios}"


run_scenario(compare_with_formula)
