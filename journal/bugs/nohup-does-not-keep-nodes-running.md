# `nohup` did not keep nodes running

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A coordinator under `nohup` stopped on SIGHUP.

**Cause.** Nodes blocked the signal in order to read it, and a blocked signal is queued even if it is ignored.

**Fix.** An ignored SIGHUP is left alone.

**Test.** `UnderNohup.ANodeDoesNotTakeSighup`.

**Cost.** None.

**Tried and failed.** Nothing.
