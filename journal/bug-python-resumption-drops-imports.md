# Python's `submit_resumable` signed a package without its imports

An independent tester of the clients and connectors suspected it from the code (`connect-leads.md`). It has no script, because its test runs on real validators.

**Trigger.** `imports` is an iterator, and the journal's package has expired. The new package got a receipt, but imported nothing. The annotation asked for a sequence, yet an iterator worked in every other call.

**Cause.** Signing the journal's package again consumed the iterator.

**Fix.** The call copies `imports` once, and the annotation admits any iterable. That costs nothing measurable.

**Test.** `test_new_anchor_keeps_the_imports_of_an_iterator` gets an `import_count` of 0 without the fix.
