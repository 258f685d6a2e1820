# A report that repeated an expired parent's hash failed the checks of its importer

An independent tester found it: `retention/repeated_hash_hides_expired_root`. CE 253 named two roots, so clients accepted neither. `bug-expired-forgery-validates-import.md` has the cause, the fix, the test and the cost.
