"""Validators sign in earlier slots after an outage of all but one, which is cut off."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import run_script
from seeds.replay import replay_seed

run_script(lambda _cluster: replay_seed(744_569, "when it was not current"))
