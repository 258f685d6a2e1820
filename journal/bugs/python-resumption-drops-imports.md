# Python's `submit_resumable` signed a package without its imports

An independent tester of the clients and connectors suspected it from the code (`bugs/leads/connect.md`).

**Trigger.** `imports` is an iterator, and the journal's package has expired. The new package got a receipt, but imported nothing. The annotation asks for a sequence, yet an iterator worked in every other call.

**Cause.** Signing the journal's package again consumed the iterator.

**Failed attempt.** 60144c6 copied `imports` at the start of the call. Another independent tester showed with `imports/test_python_retry_drops_iterator_imports.py` that a call which times out then consumes the iterator, and its repetition has no imports. No copy inside one call can serve the next.

**Fix.** An iterator raises `TypeError`, and is not read. A caller that passed one must pass a list.

**Test.** `test_iterator_of_imports_is_refused_unread`.
