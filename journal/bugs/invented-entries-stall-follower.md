# One lying leader stopped `follow`

An independent tester of the core found it (`follow/test_lying_leader_stalls_follower.py`). A mock listed 2,048 invented entries in each of its blocks, and `follow` then returned nothing for 98 s.

**Cause.** Each invented entry that is pending when its slot closes leaves an event. The client looked up the later decision of each, eight per request, at three validators, and in every poll. It then searched for their guarantees in chunks, one after the other, each of which ends with a timeout. Dropped entries also filled its pages.

**Fix.** The client reads the later events in pages of 1,024, for as long as that has taken fewer requests than the lookups would. At the head, they prove that the rest are undecided. The chunks are searched together, and dropped entries do not count for a page. Leaders also [drop most invented entries](invented-entries-starve-real-ones.md) in the block that closes their slot, which leaves no event.

**Cost.** For an entry that is never decided, the requests can double.

**Test.** `invented_entries_do_not_stall_a_follower` fails without the pages. The other two changes have no test of their own.
