"""A validator stores several times what the guide's formula gives for small packages or long
outputs.

It submits 20 runs of `hello.jam` with an output of 40 KB, and 20 files of 1 KB, to 24 validators.
In the control, it submits 20 files of 1 MB. If the guide's formula gains a term per package, add it
to `estimate_bytes`.
"""

import os

from support import IS_CONTROL, SetupError, get_program_path

PACKAGE_COUNT, SEGMENT_BYTES = 20, 4104


def estimate_bytes(bundle_bytes, export_count, output_bytes, recovery_threshold):
    shard_bytes = (bundle_bytes + export_count * SEGMENT_BYTES) / recovery_threshold
    overhead_bytes = 2_000 if shard_bytes < 32 << 10 else 4_000
    return (shard_bytes + output_bytes + overhead_bytes) * 9 / 8


def measure_ratio(cluster, description, byte_count, options):
    def get_store_bytes():
        return cluster.nodes[0].get_metric("store_bytes")

    initial_bytes = get_store_bytes()
    for index in range(PACKAGE_COUNT):
        (cluster.directory / "input").write_text(os.urandom(byte_count // 2).hex())
        result = cluster.run_client(
            "submit",
            "--key",
            "builder-0.key",
            "--core",
            index % cluster.core_count,
            "--receipt",
            "last.receipt",
            *options,
            "input",
        ).fields
        if not result["is_successful"]:
            raise SetupError(f"the program failed: {result['results']}")
    cluster.sleep_slots(6)
    cluster.run_client(
        "fetch", "bundle", "--receipt", "last.receipt", "--output", "bundle"
    ).require_success()
    expected_bytes = estimate_bytes(
        (cluster.directory / "bundle").stat().st_size,
        result["export_count"],
        byte_count if "--program" in options else 0,
        cluster.get_status()["recovery_threshold"],
    )
    actual_bytes = (get_store_bytes() - initial_bytes) / PACKAGE_COUNT
    print(f"{description}: {actual_bytes:.0f} bytes each, and {expected_bytes:.0f} by the guide")
    return actual_bytes / expected_bytes


def test_disk_formula_omits_guarantees(cluster):
    cluster.start(
        slot_ms=1000, epoch_slots=10, rotation_slots=5, horizon_epochs=2, validator_count=24
    )
    program_path = get_program_path("hello")
    workloads = [
        ("outputs of 40 KB", 40_000, ["--program", program_path, "--payload"]),
        ("files of 1 KB", 1_000, ["--file"]),
    ]
    if IS_CONTROL:
        workloads = [("files of 1 MB", 1_000_000, ["--file"])]
    ratios = [round(measure_ratio(cluster, *workload), 2) for workload in workloads]
    assert max(ratios) <= 1.5, f"stored bytes divided by the guide's formula: {ratios}"
