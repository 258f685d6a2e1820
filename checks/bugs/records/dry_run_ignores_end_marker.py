"""`--dry-run` announces a revocation, which the authority then refuses.

With `--control`, the file ends with the end marker.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import IS_CONTROL, run_script


def run_scenario(cluster):
    cluster.start(slot_ms=500, epoch_slots=8, rotation_slots=4, horizon_epochs=4)
    cluster.authority.kill()
    cluster.authority.wait()
    path = cluster.directory / "desired-state.toml"
    text = path.read_text()
    if not IS_CONTROL:
        text = text.replace("# end of desired state\n", "")
    path.write_text(text.replace("cores = [0, 1]", "cores = [0]"))
    arguments = ["network", "authority", *cluster.get_plan_arguments()]
    preview = cluster.run_client(*arguments, "--dry-run")
    result = cluster.run_client(*arguments, "--once")
    print(preview.stdout, preview.stderr, result.last_error)
    has_warning = "end of desired state" in preview.stdout + preview.stderr
    has_bug = preview.status == 0 and not has_warning and result.status != 0
    return has_bug, f"--dry-run exits with {preview.status}, and --once with {result.status}"


run_script(run_scenario)
