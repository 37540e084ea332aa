# Upkeep's share runs away after a lost core

**Found by** `Bench.HotSetMoves` under ASan and UBSan, on three crowded cores, in two runs of four. It had failed once in CI, on a slow host. That output was lost, so the cause there is inferred.

**How it showed.** `signed integer overflow: -4633442615399500776 * 2`, in `UpkeepShare::begin`. From reading, a build without the sanitizer took just one step of upkeep in each of that thread's turns, however long, until the number wrapped.

**Cause.** A thread that polls several heaps gives each the time at which its round began. After upkeep for the first, the second one's turn had a negative length. A turn counts for at most 100 µs more than twice the usual one. So once the usual turn was below −100 µs, which takes one pause of about 6 ms, each turn drove it further down.

**Fix.** No turn is shorter than zero. The other moving averages in `src/` were read: none has a bound that depends on itself.

**Test.** `UpkeepShareTest.AThreadThatLosesItsCoreBetweenTwoHeapsKeepsItsShare`, which fails without the fix.

**Cost.** One comparison in each turn.
