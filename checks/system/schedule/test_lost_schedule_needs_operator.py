"""Runs the black-box profile `years` as 5c6e8ca had it: no validator gets `--records` or a
bootstrap peer. In the control, it runs the present `years`.
"""

import os
import re
import subprocess
import sys

from support import BINARY, IS_CONTROL, REPOSITORY, require


def test_lost_schedule_needs_operator(directory):
    result = subprocess.run(
        [sys.executable, "-m", "blackbox", BINARY, "years" if IS_CONTROL else "years-unassisted"],
        cwd=REPOSITORY / "checks",
        env=os.environ | {"TMPDIR": str(directory)},
        stdout=subprocess.PIPE,
        text=True,
    )
    print(result.stdout)
    violation = re.search(r"all are complete .* checked +[1-9]\d* violated", result.stdout)
    require(violation or result.returncode == 0, "the profile failed for another reason")
    assert not violation, f"the profile exited with {result.returncode}"
