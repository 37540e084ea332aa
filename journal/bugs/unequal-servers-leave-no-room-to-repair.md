# Unequal servers left no room to repair

**Found by** an independent, model-run test of the core.

**How it showed.** With servers of 64, 64 and 32 MiB at 80% of the limit, a large one died. The repair never ended, and
no flush succeeded.

**Cause.** The headroom was the largest server, but the survivors must also pair up: 64 and 32 hold only 32 twice.

**Fix.** The limit is at most twice what is left without the two largest servers, less the usual slack.

**Test.** `Spaces.TheHeadroomLetsUnequalSurvivorsPairUp`.

**Cost.** A pool whose second largest server is larger than the rest together has a lower limit: here 56 MiB in place of 88.

**Tried and failed.** Nothing.
