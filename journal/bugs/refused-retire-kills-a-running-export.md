# A refused retire killed a running export

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** `tenant retire`, with no `--force`, ended an export to a pipe.

**Cause.** It cuts the old key's connections to see who returns with which key, and a snapshot ends with its connection.

**Fix.** A server spares a snapshot's reader from that trial, so the reader stays listed and the command is refused.

**Test.** `Rotation.ARunningExportHoldsUpARetirementAndEndsWell`.

**Cost.** None.

**Tried and failed.** Nothing.
