"""Finds reports whose package hash also has a report of another anchor slot (CE 219).

A package names its anchor slot, so one of the two is false.
"""

from collections import Counter
from collections.abc import Sequence
from contextlib import aclosing
from functools import partial

from .listing import _request_held
from .peers import Peers
from .report import Position, Report


async def check_repetitions(peers: Peers, reports: Sequence[Report]) -> dict[Position, bool | None]:
    """Returns `True` where over a third confirm a repetition, and `False` where two thirds deny it.

    Those two thirds include an honest holder of every certified report.
    """
    if not reports:
        return {}
    parameters, answer_count, counts = peers.network.parameters, 0, Counter[Position]()
    # An entry has the encoding of a position, with the package hash in place of the report hash.
    entries = {each.position: Position(each.anchor_slot, each.package_hash) for each in reports}

    def decide_repeated(entry: Position) -> bool | None:
        if counts[entry] > parameters.max_faulty_count:
            return True
        return False if answer_count - counts[entry] >= parameters.quorum - 1 else None

    request = partial(_request_held, list(entries.values()), kind=219)
    validators = await peers.fetch_current_validators()
    async with aclosing(peers.poll_pooled(validators, request, parameters.quorum - 1)) as replies:
        async for repeated in replies:
            answer_count += 1
            counts.update(repeated)
            if all(decide_repeated(each) is not None for each in entries.values()):
                break
    return {position: decide_repeated(entry) for position, entry in entries.items()}
