# `--owner-timeout 0s` was accepted

**Found by** an earlier model-run check.

**How it showed.** The coordinator started. With that setting, an open does not wait for an idle owner's answer before it takes the heap.

**Cause.** Only `--server-timeout` was checked.

**Fix.** A coordinator refuses less than 250 ms, which is one heartbeat.

**Test.** `Settings.MistakesAreRefusedByName`.

**Cost.** None.

**Tried and failed.** Nothing.
