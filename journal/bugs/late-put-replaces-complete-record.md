# A writer without a report can replace another writer's complete record

Two independent testers of the connectors read it, and a simulation confirmed its effect. The report was lost while the progress said complete.

**Cause.** A writer whose lookup had failed checked that the store had no report, and then put a record without one. Another writer's record could arrive in between. If the first writer then died before it stored that event as pending, nobody tried again.

**Fix.** While the package is retained, such a writer puts no record, and the event stays pending. After the expiry it puts one for the links, when no other writer can fetch the report any more.

**What remains.** A writer that has fetched the report just before the expiry can still race with one just after it. Closing that needs conditional puts, which not every S3 server has.

**Cost.** If all writers stop while such an event is pending, it has no record, and links use the copy in the next one.

**Test.** `late_puts_of_a_writer_without_the_report_replace_no_complete_record`.
