# Retire took one container for another

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Two containers on one host were both `PROGRAM-1`. One's return counted for both, and the other was shut out.

**Cause.** A process was known by its tenant, host, program and process ID.

**Fix.** Its default name ends in random digits.

**Test.** The connection's test checks the name's form. Only the case's script uses two PID namespaces.

**Cost.** A fault rule can no longer guess a default name. Set `FARHEAP_NAME`.

**Tried and failed.** Nothing.
