Status: open

# Two guarantors disable a certified package's hash

An independent tester of the known issues found it, with `known/second_report_disables_hash`. Two colluding guarantors had a second, false report of a package certified. Reads and imports by its package hash then fail as `Disputed`. No false data is returned, followers return the correct report, and the report hash and the segments root still work.

**Cause.** Both reports match the package, and only refine tells them apart.

**Options.** None was built. A reader could audit both reports, as a follower does. An import needs the same on each guarantor, which would rebuild and refine another core's package before it can resolve a mapping. That work has no place in the scheduler or in any quota, and recurses through disputed parents. Trusting the importer's choice instead would let it import the false report.

**Test.** The script still fails.
