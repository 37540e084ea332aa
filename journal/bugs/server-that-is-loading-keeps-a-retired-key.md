# A server that was loading kept a retired key

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A key was rotated and retired while a server loaded its disk. It joined at step 0.

**Cause.** It read its file only before the load, and could not be asked to reload until it listened.

**Fix.** It reads the file again before it listens, and then hears the latest step from the coordinators.

**Test.** `KeyringTest.CatchesUpWithItsFileButNeverGoesBack` and `TakesItsFileOnHearingOfThatVeryStep`. No test in the suite pauses a real load.

**Cost.** None.

**Tried and failed.** Nothing.
