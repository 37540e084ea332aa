# A scan gives some keys twice

**Found by** seed 1500019303 of `farheap-sim --disks --absences`, built with GCC 12, on 00a6e843. It fails in the same way on f4c80f74 and bfefbbc6. It was never seen on a real pool.

**How it shows.** The owner scans one shard page by page. Six servers meanwhile lose power, fall silent or are asked to stop, the shard changes servers, and key 7 is corrupted on one.
At 6.473 s a page brings five keys that the scan has already had: 15, 35, 55, 11 and 63. The run has no other violation. A debugger shows that it is a `Scan`'s reply, and not an agent's.

**Not traced, and open.** It was found after the code was frozen, and has no test but the seed. Until it is shown to be the checker's mistake, it counts as a wrong answer: a loop over a map reads these pages.

**Where to look.** A page's `next_hash` may lie before objects that it gave. `Walk::end_before` moves the cursor back to a stray, and a page that is read through a filling member ends at another server's cursor.
