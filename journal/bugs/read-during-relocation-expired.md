# A read that overlapped a relocation was refused as expired

An independent tester of section relocation found it: `expiry/test_read_during_relocation_expired.py`. Long replies failed with `Expired` while up to 105 slots of retention were left.

**Cause.** A reader keeps a record's location, and the store took any deleted section for an expired one. A lookup that had read the index before the copy omitted the record for the same reason.

**Fix.** Both read the index again when their section is gone, and continue at the copy.

**Tests.** `a_read_continues_after_the_relocation_of_its_record`, `a_lookup_continues_after_the_relocation_of_its_record`.

**Cost.** One index lookup for each part of such a reply.
