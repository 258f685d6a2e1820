Status: open

# Liars make two successors of silent validators withhold a certified package

An independent tester of the handover fixes found it, with `tenures/liars_make_successors_deny_package`. With one liar of six, no receipt can be collected, which is new since [successors stopped counting each other](bug-successors-verify-each-other.md). With two, `list` omits the package, as it did before.

**Cause.** Three verified holders and one exclusion are too few to verify the report, so both successors quarantine it, and their seals call it unsure.

**Argument.** They must not assure it: the same seals arise if two of those holders lie and both predecessors have excluded an expired report. Keeping it listed while unassured would repair the listing, but CE 238 would then have to name single unverified reports. That was not built.

**Test.** The script.
