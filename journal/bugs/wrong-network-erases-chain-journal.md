# One start with another network's file erased a confirmed block from a chain's journal

An independent tester of the chains' fixes showed it with `chains/test_wrong_network_erases_chain_journal.py`. The right network then confirmed other content at that index. It was a regression of [replaceable blocks](refused-block-is-never-replaceable.md), and was never released.

**Cause.** The other ledger called the recorded package expired, the new package was `Rejected`, and the journal then dropped every entry of that index.

**Fix.** A rejection keeps the entries of other content.

**Test.** `rejection_keeps_the_later_packages_that_may_be_certified` has that case.

**What remains.** If the other network authorizes the key, the chain publishes there, where 0.4.0 gave `OtherBlock`. The guard of the right network stays. A journal that names its network would close this, and needs a new format.
