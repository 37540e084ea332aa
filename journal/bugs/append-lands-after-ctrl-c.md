# An append lands after Ctrl-C

**Found by** an independent, model-run test of the Python package.

**How it showed.** Ctrl-C stopped an append in an outage, and its rows appeared once the pool answered. Repeating it doubled them.

**Cause.** `Appender::commit` last looked at its stop token before it waited for the header's credit.

**Fix.** `put_header` looks after every wait, and commits appends and drops alike. A drop had no token at all. `clear`, `remove_root`, `publish` and `destroy` cannot be stopped, so they no longer run on in the background: Ctrl-C waits for them. See [Python's calls](../python-calls.md).

**Test.** `test_a_change_that_was_stopped_does_not_happen_later`.

**Cost.** In an outage, Ctrl-C waits out the timeout in those four calls.
