# A submission's exception could not be unpickled

**Found by** an independent tester of deployments in the field. A worker of a `spawn` pool raised `OutcomeUnknownError`, and the parent never got a result.

**Cause.** An exception is unpickled by calling its class with `args`. Eight classes need more arguments than the message that they put there, so the pool's result thread died.

**Fix.** `CoreguardError.__reduce__` restores `args` and the attributes without `__init__`. Putting every argument in `args` would have changed each message.

**Cost.** None.

**Tests.** `python/tests/test_errors.py` pickles every exported class. `outcomes/test_python_exception_hangs_process_pool.py` runs the pool.
