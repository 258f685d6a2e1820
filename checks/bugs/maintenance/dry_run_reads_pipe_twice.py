"""`network authority --dry-run` calls a valid desired state invalid if it comes through a pipe. With
--control, the same text is in a file."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import BINARY, IS_CONTROL, require, run_script


def run_scenario(cluster):
    cluster.start()
    text = (cluster.directory / "desired-state.toml").read_text()
    (cluster.directory / "edited.toml").write_text(f'programs = ["publish"]\n{text}')
    source = "edited.toml" if IS_CONTROL else "<(cat edited.toml)"
    options = f"--network network.json --key authority.key --dry-run --desired-state {source}"
    result = cluster.run_process(["bash", "-c", f'"$0" network authority {options}', BINARY])
    if result.status == 0:
        require("remove program" in result.stdout, f"unexpected changes: {result.stdout}")
        return False, "the dry run printed the changes"
    require("TOML parse error" in result.stderr, f"unexpected failure: {result.last_error}")
    return True, f"the dry run exited with {result.status}: {result.last_error}"


run_script(run_scenario)
