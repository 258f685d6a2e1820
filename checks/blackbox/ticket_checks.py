"""Checks a history against P4, with the timeline of docs/tickets.md."""

from typing import Any

from .history import History, LotteryView
from .verdict import Verdict

POOLED_ONCE = "P4 pool has each ticket once"
POOL_DURABLE = "P4 pooled ticket survives restarts"
HAS_OUTCOME = "P4 sender has an outcome by its deadline"
OUTCOME_FINAL = "P4 outcome never changes"
DELIVERED_IS_POOLED = "P4 delivered ticket is in each intact pool"
MISSING_WAS_DOWN = "P4 validator listed as missing was unreachable"


def get_pool(view: LotteryView) -> list[str]:
    return [ticket["id"] for ticket in view.call.result["pool"]]


def get_window_end(history: History, epoch: int) -> float:
    return (epoch - 1 + 5 / 12) * history.profile.epoch_slots


def find_unreachable_keys(history: History, window_end: float) -> set[str]:
    # The last tenth of the window, plus two slots in which a restarted validator connects.
    return history.find_down_keys(window_end - history.profile.epoch_slots / 30 - 2, window_end)


def is_last_poll_due(history: History, view: LotteryView, ticket: Any) -> bool:
    """Returns whether `ticket` may still await its proxies' reports on the missing validators."""
    profile = history.profile
    is_partial = profile.quorum <= ticket["acknowledged_count"] < profile.validator_count
    window_end = get_window_end(history, view.epoch)
    # Without an outage, the sender's own count of acknowledgements does not extend its deadline.
    has_outage = bool(find_unreachable_keys(history, window_end))
    # One request timeout, which is 1 s for these short epochs, and 0.1 s to store the outcome.
    deadline = window_end + 1_100 / profile.slot_ms
    return bool(is_partial) and has_outage and view.call.start < deadline


def check_tickets(history: History, verdict: Verdict) -> None:
    views = [view for view in history.lottery_views if view.call.is_success]
    views.sort(key=lambda view: view.call.start)
    for view in views:
        pool, evidence = get_pool(view), f"{view.key} epoch {view.epoch} slot {view.call.start:.2f}"
        verdict.check_item(POOLED_ONCE, len(set(pool)) == len(pool), evidence)
        epoch_views = [other for other in views if other.epoch == view.epoch]
        for ticket in view.call.result["own_tickets"]:
            # A sender that was down decides on restart, which takes a moment.
            if view.key not in history.find_down_keys(view.call.start - 3, view.call.end):
                is_decided = ticket["outcome"] != "pending"
                is_on_time = is_decided or is_last_poll_due(history, view, ticket)
                verdict.check_item(HAS_OUTCOME, is_on_time, evidence)
            if ticket["outcome"] == "delivered":
                check_delivery(history, verdict, ticket, epoch_views)
        for later in epoch_views:
            is_intact = view.key not in history.find_damaged_keys(view.call.start, later.call.end)
            if later.key == view.key and later.call.start > view.call.end and is_intact:
                check_later_view(verdict, view, later, evidence)
    verdict.require_items(POOLED_ONCE, HAS_OUTCOME, DELIVERED_IS_POOLED)


def check_later_view(
    verdict: Verdict, view: LotteryView, later: LotteryView, evidence: str
) -> None:
    verdict.check_item(POOL_DURABLE, set(get_pool(view)) <= set(get_pool(later)), evidence)
    outcomes = {ticket["id"]: ticket["outcome"] for ticket in later.call.result["own_tickets"]}
    for ticket in view.call.result["own_tickets"]:
        if ticket["outcome"] != "pending":
            is_same = outcomes.get(ticket["id"]) == ticket["outcome"]
            verdict.check_item(OUTCOME_FINAL, is_same, f"{evidence} {ticket}")


def check_delivery(
    history: History, verdict: Verdict, ticket: Any, views: list[LotteryView]
) -> None:
    epoch_slots = history.profile.epoch_slots
    epoch_start = (views[0].epoch - 1) * epoch_slots
    window_end = get_window_end(history, views[0].epoch)
    unreachable_keys = find_unreachable_keys(history, window_end)
    for view in views:
        evidence = f"{ticket} at {view.key} in slot {view.call.start:.2f}"
        if view.call.result["validator"] in ticket["missing"]:
            verdict.check_item(MISSING_WAS_DOWN, view.key in unreachable_keys, evidence)
        elif view.key not in history.find_damaged_keys(epoch_start, view.call.end):
            verdict.check_item(DELIVERED_IS_POOLED, ticket["id"] in get_pool(view), evidence)
