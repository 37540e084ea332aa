# A clean stop raised the alert for a server that is down

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A server gets SIGTERM, and drains and ends between two scrapes. `FarheapServerDown` fires.

**Cause.** The rule excuses a server that was seen draining, and the leader clears that mark once the server has gone.

**Fix.** `farheap_pool_server_draining` stays 1 for a server that the leader has let go. A new leader does not know of it, but
the rule remembers any scrape for 15 minutes.

**Test.** The end of `Metrics.PrometheusScrapesEverySeriesThatTheAlertsUse`.

**Cost.** None.

**Tried and failed.** Nothing.
