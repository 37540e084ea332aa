# Drained server makes a racks loss fill the pool

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** With one drained server still running, a rack's loss takes the pool from 71% to 109%.

**Cause.** While any server was draining or forgotten, the limit followed all losses, failures too.

**Fix.** Such a server lowers the limit once, by no more than its capacity.

**Test.** `Racks.ADrainedServerDoesNotLetARacksLossLowerTheLimit`.

**Cost.** While a rack is down, each new leader lowers it once more for that server.

**Tried and failed.** Nothing.
