# Small overdrafts add up, and saving stops

**Found by** an independent, model-run test of [the bound on overdrafts](update-beside-a-reader-overfills-the-pool-and-saving-stops.md). 0.3.0 has it too.

**How it shows.** In a full pool of two 128 MiB servers, 3 ms away, a program runs several times. Each time it grows one value to 3 MB while another
thread reads the key. The updates are saved out of the repair headroom. In the fourth or fifth run that is used up, and no flush ends, even once the value is erased.

**Cause.** The bound of 4 MiB counts only overdrafts that are still unsaved, and a new owner does not know that the pool is full. It overdraws
unless a server refuses within the 1 ms that the reader waits.

**Fix.** Such a write draws on a reserve that the heap has bought, and a full pool sells none. See [No write without credit](../paid-writes.md).

**Test.** `LargeOverdraft.IsNotGivenToANewOwnerOfAFullPool`.
