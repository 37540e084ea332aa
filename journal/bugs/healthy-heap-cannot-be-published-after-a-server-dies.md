# A healthy heap cannot be published after a server dies

**Found by** an independent, model-run test.

**How it showed.** Publishing waited for a repair that had ended.

**Cause.** The dead server's released copies stay on record while the heap takes no write, and publishing wanted no former member.

**Fix.** Publishing takes such copies off the record, if their server is away and both members are heard and sound.

**Test.** `Versions.ASilentServersReleasedCopiesHoldNothingUp`.

**Cost.** None.
