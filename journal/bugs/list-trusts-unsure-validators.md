# A listing omitted a certified package

Found by an independent tester of the clients' recorded histories, with `history/list_trusts_unsure_validators`. With lost disks and holders down, `list` succeeded without it.

**Cause.** Where seals did not suffice, and for recent slots, both clients merged V/3 + 1 listings. Those include a holder and an honest validator, but perhaps no honest holder.

**Fix.** Both clients need two thirds of the validators for every slot, or fail.

**Test.** `listing_fails_unless_two_thirds_answer`.

**Cost and limits.** Twice as many listing requests for recent slots, and no listing with more than a third down or unsynced.
