# One core per package

**Problem.** A guarantor must never sign two reports for one package, yet a JAM report contains the
core index and an authorizer may be valid on several cores. An honest guarantor that signed a package
on core 3, rotated to core 4 and got the same package again would have to sign a second report, or
refuse a valid package.

**Options.**
1. Key the signing log by (package, core). The promise becomes weaker than it reads, and a package
   hash no longer names one report.
2. Put the core in the authorizer's configuration, so in the package hash. Chosen.

The report is then a pure function of the package. That makes resubmission to a new group safe, and
makes a second report evidence of a fault.

**What it costs.** Work cannot move to another core as the same package. Fallback cores issue a new
package, both may be certified, and so they are opt-in.

**The other choices that a lead had** went the same way: the shard count is V, the mapping keys are
exactly the hashes imported, their values come from verified guarantees, and non-canonical integers
are refused. `VerifiedBundle::verify` accepts exactly one byte string per package, which a test checks
by altering every byte.
