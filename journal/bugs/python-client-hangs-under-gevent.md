# The Python client hung in a process that gevent had patched

An independent tester who deployed the clients found it (D25), with `transport/test_python_client_hangs_under_gevent.py`. Release 0.3.0 had no such thread, and worked.

**Cause.** A `threading.Thread` takes the Rust runtime's messages in a blocking call. Under gevent or eventlet that thread is a greenlet, so the call blocked the process's only thread.

**Fix.** The thread is started through a new instance of the built-in module `_thread`, which no patch has reached. That names neither library, and the order of imports and patches does not matter.

| Option | Verdict |
|---|---|
| `gevent.monkey.get_original` | One special case for each library. |
| Keep the greenlet, and let it wait on a socket | It never runs beside an event loop that blocks natively, such as uvloop. |
| A descriptor for each event loop, and no thread | It works too, but log lines would wait for a running loop. |

**Test.** `test_client_works_after_gevent_has_patched_the_process` in `python/tests/test_hosts.py`, which times out without the fix. eventlet passed in one run.

**Cost.** gevent is a test dependency. Log records have a generated thread name instead of `coreguard`.
