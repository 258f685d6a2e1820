"""Runs the script of a profile, and judges its trace."""

import json
import re
from collections import Counter
from dataclasses import asdict

from ..cluster import Cluster
from ..history import Call
from ..verdict import Verdict
from .addresses import move_validators
from .checks import find_abandoned_hashes, judge_trace
from .client_clocks import read_with_clocks_ahead
from .clocks import (
    misconfigure_clocks,
    preload_faketime,
    remove_faketime_files,
    step_clocks_during_stalls,
)
from .deferral import fail_busy_members
from .leaders import fail_leaders, fail_leaders_beside_liars, fail_leaders_of_an_old_network
from .liars import (
    lie_about_tickets,
    lie_and_vanish,
    lie_in_batches,
    lie_with_a_quorum,
    lie_with_a_third,
    lie_with_retired_keys,
    lie_with_tolerated_count,
)
from .links import degrade_links, move_listen_ports, shrink_interface_mtu
from .load import Load
from .lost_keys import recover_from_lost_keys
from .outages import duplicate_directories, stall_quorum, sweep_holder_counts
from .outputs import fetch_to_outputs
from .overload import disrupt_workers, overload_validators, restrict_cpus
from .power import cut_power, mount_disks, tear_floor_files
from .quotas import authorize_builders, exceed_quotas
from .retention import refill_after_expiry, upgrade_during_expiry
from .slips import make_mistakes
from .trace import Trace
from .turnover import replace_validators
from .upgrade import upgrade_by_the_guide
from .withheld import withhold_guarantees
from .years import set_clocks_back, skip_years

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
    "liars": lie_with_tolerated_count,
    "liars-relays": lie_with_tolerated_count,
    "liars-vanish": lie_and_vanish,
    "liars-batches": lie_in_batches,
    "liars-third": lie_with_a_third,
    "liars-retired": lie_with_retired_keys,
    "leaders": fail_leaders,
    "leaders-liars": fail_leaders_beside_liars,
    "upgrade-guide": upgrade_by_the_guide,
    "lost-keys": recover_from_lost_keys,
    "slips": make_mistakes,
    "addresses": move_validators,
    "mtu": shrink_interface_mtu,
    "mtu-loopback": shrink_interface_mtu,
    "power": cut_power,
    "floors": tear_floor_files,
}
# These start the load themselves, or have none.
SEQUENCES = {
    "liars-control": lie_with_a_quorum,
    "liars-lottery": lie_about_tickets,
    "liars-expiry": withhold_guarantees,
    "years": skip_years,
    "refills": refill_after_expiry,
    "upgrade-expiry": upgrade_during_expiry,
    "leaders-old": fail_leaders_of_an_old_network,
    "quotas": exceed_quotas,
    "links": degrade_links,
    "links-relays": degrade_links,
    "client-clocks": read_with_clocks_ahead,
    "deferral": fail_busy_members,
    "outputs": fetch_to_outputs,
}
# These run before the validators start.
PREPARATIONS = {
    "clocks": preload_faketime,
    "clock-steps": preload_faketime,
    "overload": restrict_cpus,
    "years": set_clocks_back,
    "leaders-old": set_clocks_back,
    "quotas": authorize_builders,
    "links": move_listen_ports,
    "links-relays": move_listen_ports,
    "power": mount_disks,
    "floors": preload_faketime,
}


def run_scripted_profile(cluster: Cluster, seed: int) -> tuple[Verdict, str]:
    """Returns the verdict and a summary of the load."""
    name, trace = cluster.profile.name, Trace()
    if name in PREPARATIONS:
        PREPARATIONS[name](cluster)
    try:
        cluster.start()
        load = Load(cluster, trace, seed)
        if name in SEQUENCES:
            SEQUENCES[name](load)
        else:
            load.run_script(SCRIPTS[name])
    finally:
        cluster.close()
        remove_faketime_files(cluster)
        (cluster.directory / "trace.json").write_text(json.dumps(asdict(trace), default=sorted))
    works = trace.works
    summary = (
        f"  {cluster.get_time():.0f} slots; {sum(bool(work.receipt) for work in works)} of "
        f"{len(works)} works certified in {sum(len(work.attempts) for work in works)} attempts, "
        f"{sum(len(find_abandoned_hashes(work)) for work in works)} packages abandoned; "
        f"{sum(item.call.is_success for item in trace.fetches)} of {len(trace.fetches)} reads"
    )
    summary += "".join(f"\n  {name}: {value:.2f}" for name, value in trace.figures.items())
    causes = Counter(get_cause(item.call) for item in trace.fetches if not item.call.is_success)
    summary += "".join(f"\n  {count} reads: {cause}" for cause, count in causes.most_common(5))
    return judge_trace(cluster.history, trace), summary + format_false_messages(trace)


def get_cause(call: Call) -> str:
    """Returns the last line of the log, without its numbers and hashes."""
    return re.sub(r"0x\w+|\b\d\d?\b", "N", call.log.strip().split("\n")[-1])[:160] or "timeout"


def format_false_messages(trace: Trace) -> str:
    if not (counts := trace.false_message_counts):
        return ""
    to_validators, to_clients = map(sum, zip(*counts.values(), strict=True))
    stream_counts: Counter[str] = Counter()
    for name in sorted(counts):
        stream_counts[name.split()[1]] += sum(counts[name])
    return (
        f"\n  {to_validators} false messages to validators and {to_clients} to clients, of "
        f"{len(counts)} variants; {len(trace.forgeries)} forged reports\n  by CE: "
    ) + ", ".join(f"{kind}: {count}" for kind, count in stream_counts.items())
