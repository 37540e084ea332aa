# Kill recipe restarts server that cannot stop

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** All nodes are killed and then stopped, as one reading of the manual says. The restarted servers wait for a leader.

**Cause,** from reading. packaging/*.service have Restart=on-failure and RestartSec=1, and no RestartPreventExitStatus=SIGKILL. systemd itself is not run: the script does what those lines of the installed unit ask.

**Fix.** None yet. One to try: A recipe that starts with `systemctl stop --no-block`.

**Test.** `tests/known_bugs/kill-recipe-restarts-server-that-cannot-stop`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
