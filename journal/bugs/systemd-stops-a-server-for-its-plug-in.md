# systemd stops a server for its plug-in's memory

**Found by** an independent, model-run test of the operator's tools, by reading `systemd.service(5)`.

**How it showed.** It was not run, since the tests have no running systemd. By default, systemd stops a whole unit when the kernel ends
one of its processes for memory. So a plug-in's process that took too much would have stopped its server.

**Cause.** The unit was written when a server was one process.

**Fix.** It sets `OOMPolicy=continue`. A server that is itself ended still restarts.

**Test.** None shows the behaviour. `tests/install/run` checks only that systemd accepts the unit.

**Cost.** None.

**Tried and failed.** Nothing.
