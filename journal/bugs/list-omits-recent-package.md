# A listing of recent slots omitted a certified package

Found by an independent tester of the clients, with `listing/test_list_omits_recent_package.py`. Two liars and one validator that had missed the push gave an empty list.

**Cause.** V/3 + 1 listers need not include an honest holder.

**Fix.** That of `bugs/list-trusts-unsure-validators.md`: both clients need two thirds.

**Test.** `listing_fails_unless_two_thirds_answer`.

**Cost and limits.** As in that entry.
