# A follower returned a package twice, once with false data

Found by an independent tester of the known issues, with `known/follow_repeats_disputed_package`. Two colluding guarantors had a second report certified.

**Cause.** Followers compared report hashes only.

**Fix.** Reports with one anchor slot and package hash are audited, and the false ones omitted. The cursor's format is unchanged: a resumed follower looks up the package hashes of the positions that it had finished in that slot. An error was rejected, because two guarantors could then stop every follower. Dropping the second report was rejected, because it may be the correct one.

**Test.** `second_report_of_a_package_is_not_returned`.

**Cost and limits.** A sole false report is still returned, and only an audit shows it. The correct one then follows with `is_disputed`. Python cannot refute a PVM result, so it returns both with that flag. A forged report that repeats a hash under another anchor slot counts as a sole report.
