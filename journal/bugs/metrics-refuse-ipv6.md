# An IPv6 address for metrics was blamed on the port

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A node with an IPv6 `--metrics-listen` does not start, and the coordinator asks whether the port is in use.

**Cause.** Debian 12's civetweb seems to be built without IPv6, and does not say why it failed.

**Fix.** Only of the message, which now names IPv6, and of the docs. Such an address still does not work with that library.

**Test.** `Metrics.AnIpv6AddressThatCannotBeServedIsRefusedWithAHint`. The refusal is clear, so `docs/operating/metrics.md` gives it as a limit.

**Cost.** None.

**Tried and failed.** Nothing.
