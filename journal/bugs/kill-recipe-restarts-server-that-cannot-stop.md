# Kill recipe restarts server that cannot stop

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** All nodes are killed and then stopped, as one reading of the manual says. The restarted servers wait for a leader.

**Cause,** from reading. packaging/*.service have Restart=on-failure and RestartSec=1, and no RestartPreventExitStatus=SIGKILL. systemd itself is not run: the script does what those lines of the installed unit ask.

**Fix.** The manual's recipe now stops the coordinators, and asks systemd to stop each server before killing it. systemd does not restart a unit that it is stopping.

**Test.** None: only the manual changed, and systemd was not run.

**Cost.** None.

**Tried and failed.** `RestartPreventExitStatus=SIGKILL` was ruled out, since a server that the kernel kills must come back.
