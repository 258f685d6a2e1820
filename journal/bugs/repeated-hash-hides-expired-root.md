# A report that repeated an expired parent's hash failed the checks of its importer

An independent tester found it: `imports/test_repeated_hash_hides_expired_root.py`. CE 253 named two roots, so clients accepted neither. `bugs/expired-forgery-validates-import.md` has the cause, the fix, the test and the cost.
