"""Runs the script of a profile, and judges its trace."""

import json
from dataclasses import asdict

from ..cluster import Cluster
from ..verdict import Verdict
from .checks import find_abandoned_hashes, judge_trace
from .clocks import (
    misconfigure_clocks,
    preload_faketime,
    remove_faketime_files,
    step_clocks_during_stalls,
)
from .load import Load
from .outages import duplicate_directories, stall_quorum, sweep_holder_counts
from .overload import disrupt_workers, overload_validators, restrict_cpus
from .trace import Trace
from .turnover import replace_validators

SCRIPTS = {
    "stalls": stall_quorum,
    "minorities": sweep_holder_counts,
    "copies": duplicate_directories,
    "clocks": misconfigure_clocks,
    "clock-steps": step_clocks_during_stalls,
    "turnover": replace_validators,
    "turnover-control": replace_validators,
    "overload": overload_validators,
    "workers": disrupt_workers,
}
# These run before the validators start.
PREPARATIONS = {
    "clocks": preload_faketime,
    "clock-steps": preload_faketime,
    "overload": restrict_cpus,
}


def run_scripted_profile(cluster: Cluster, seed: int) -> tuple[Verdict, str]:
    """Returns the verdict and a summary of the load."""
    name, trace = cluster.profile.name, Trace()
    if name in PREPARATIONS:
        PREPARATIONS[name](cluster)
    try:
        cluster.start()
        Load(cluster, trace, seed).run_script(SCRIPTS[name])
    finally:
        cluster.close()
        remove_faketime_files(cluster)
        (cluster.directory / "trace.json").write_text(json.dumps(asdict(trace)))
    works = trace.works
    summary = (
        f"  {cluster.get_time():.0f} slots; {sum(bool(work.receipt) for work in works)} of "
        f"{len(works)} works certified in {sum(len(work.attempts) for work in works)} attempts, "
        f"{sum(len(find_abandoned_hashes(work)) for work in works)} packages abandoned; "
        f"{sum(item.call.is_success for item in trace.fetches)} of {len(trace.fetches)} reads"
    )
    return judge_trace(cluster.history, trace), summary
