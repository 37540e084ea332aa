# systemd gave up on a node after five starts

**Found by** a model-run test of the installed release.

**How it showed.** A node exits at once while its address is not up. By its unit's settings, it would stay failed after 5 s of that. systemd itself was not run.

**Cause.** `RestartSec=1`, with systemd's default limit of five starts in 10 s.

**Fix.** `StartLimitIntervalSec=0` in both units.

**Test.** `Units.KeepRestartingANodeThatCannotStartYet`.

**Cost.** A node with a bad setting logs its error every second.

**Tried and failed.** Nothing.
