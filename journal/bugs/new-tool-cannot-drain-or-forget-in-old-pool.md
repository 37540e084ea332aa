# The new tool cannot drain or forget under old coordinators

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** `server drain` and `server forget` failed with "no call 'server.show'" against 0.3.0.

**Cause.** They now look the server's ID up first, so that a retry cannot act on its successor at that address.

**Fix.** None: this is the cost of that fix. The commands fail before they change anything, and the changelog and the
upgrade steps say that the coordinators go first.

**Test.** `tests/upgrade/run` follows those steps.

**Cost.** Between installing the package and restarting the coordinators, neither command works.

**Tried and failed.** A fallback to the old calls would have kept code only for old coordinators, with the bug that it
replaced.

**Since 0.5** that release is [refused](../old-releases.md), and the code and tests for it are gone.
