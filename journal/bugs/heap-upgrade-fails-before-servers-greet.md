# `heap upgrade` failed if a server had not yet greeted it

**Found by** a test that failed once, before the release.

**How it showed.** 3 of 150 upgrades on a healthy pool said that a server does not answer, and exited with 1.

**Cause.** An open does not wait for every server, and the command looked only once.

**Fix.** It waits for them as any call waits for the pool.

**Test.** `HeapUpgrade.WaitsForAServerThatIsSlowToGreet`.
