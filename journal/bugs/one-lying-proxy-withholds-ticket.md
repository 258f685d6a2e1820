# One lying proxy withheld a delivered ticket

An independent tester of the ticket lottery found it, with `tickets/test_one_lying_proxy_withholds_ticket.py`. The sender was its own first proxy and could not reach one validator. The second proxy forwarded nothing, and the ticket was `Delivered` without that validator.

**Cause.** `Sender::is_missing_confirmed` counted the sender as one of two proxies, although it adds no path.

**Fix.** It counts only other validators. Once a quorum has acknowledged, three proxies serve the missing validators in the final phase, so two of them are not the sender.

**Test.** `lying_proxy_cannot_withhold_a_ticket_whose_other_proxy_is_its_sender` and `sender_does_not_count_as_one_of_the_two_proxies_that_confirm_missing_validators`.

**Cost.** A ticket that has a quorum but lacks validators after the first pass takes one more proxy: a proof verification, its polls, and retries to at most a third of the validators. A sender that is one of only two live proxies now gets `Unconfirmed`.

**Rejected without a trial.** Skipping the sender, or adding the third proxy only if the sender is among the first two. A recipient sees which proxies forward, and could infer the maker from either.
