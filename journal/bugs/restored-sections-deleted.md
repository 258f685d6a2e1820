# Sections with another salt were erased

Independent testers of field reports and of the operator's procedures found it: `storage/test_restored_sections_deleted.py` and `storage/test_foreign_sections_erased.py`.

**Cause.** With an intact `identity`, no section's header was read. A scan with the wrong salt finds no entry, so the section was truncated or expired.

**Fix.** Every start reads each header. Another network, key or version is refused. A section of the same owner is read with its own salt. `state/section-salts` records which salts were indexed, so that a run of another file with the same number is rebuilt.

**Rejected.** Adopting the sections' salt for the directory would make the newer signing log and sections unreadable.

**Tests.** The store's `restore::sections_of_an_earlier_directory_replace_indexed_ones_of_the_same_numbers` and `a_section_of_another_validator_is_refused_unchanged`.

**Cost.** A start reads the first and the last block of each section.
