# The room of a copy that rejoined was sold

**Found by** the simulator, in seeds `810049` and `9401103` with `--full-pool --disks`.

**How it showed.** A full pool passed its limit by about 4%.

**Cause.** An ousted copy counts as room that the repair will give back. When its server was taken back, that count stood until the next sweep, and the leader could sell it.

**Fix.** The review that admits the server also takes its copy out of that count.

**Test.** `Credit.AFullPoolDoesNotSellTheRoomOfACopyThatRejoins`.
