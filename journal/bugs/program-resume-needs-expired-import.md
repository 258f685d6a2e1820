# `submit --program` could not resume after an import had expired

Found by an independent tester of the CLI, with `imports/test_program_resume_needs_expired_import.py`. The package was certified and retained, but the command failed to find the export count.

**Cause.** The journal's default name and its packages depend on the export count, which came only from a local run on the imports.

**Fix.** If that run cannot start, the command tries each of the 3,073 counts against the journal's name and package hash. Storing the count was rejected, because existing journals lack it.

**Test.** `program_resumes_from_its_journal_after_an_import_has_expired`.

**Cost and limits.** Up to 6,146 signatures after a failed local run.
