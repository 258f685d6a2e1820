# Python waited for a dead guarantor

Found by an independent tester of the clients' recorded histories, with `imports/test_python_waits_for_dead_guarantor.py`. A submission with eight parents took 30 s, and now takes 1 s.

**Cause.** Reads turned to shards only after every guarantor had failed, and parents were looked up in turn.

**Fix.** Shards are one more source of the hedged read, ahead of guarantors whose last dial was slow or failed. Such holders are also asked for shards last. Parents are looked up concurrently.

**Test.** `test_shards_are_read_while_a_guarantor_is_still_dialed`.

**Cost and limits.** A guarantor that is silent for half a second causes a read of shards.
