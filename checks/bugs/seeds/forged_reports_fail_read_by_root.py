"""A read by segments root fails with a third of the validators faulty."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import run_script
from seeds.replay import replay_seed

run_script(lambda _cluster: replay_seed(742_912, "is not readable: by segments root"))
