# Adding a third server fills the pool

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A smaller third server takes a pool from 54% to 116%. Only the internals give that rule.

**Cause.** The headroom for three servers applied as soon as one joined.

**Fix.** The limit of the two largest stays until the pool is within the new one. Meanwhile the status says `At risk`.

**Test.** `RoomOfOthers.IsNotTakenByASmallThirdServer`.

**Cost.** This is not stored, so a new leader applies the lower limit to a pool that is past it by less than an eighth.

**Tried and failed.** Nothing.
