# The customer's fleet under faults

## The questions

The pool's counts had been run only with tiny heaps and no disks ([fleet](fleet.md)). Never had 300 programs, 80 servers, data, disks and failures been run together.

1. Do 300 programs on 80 servers in ten racks, with disks and 70% full, save again within 5 s when a rack and the leader are lost together at peak load? Is every shard on two copies again with no operator? Does the pool then survive a power cut with nothing lost?
2. Do 1,000 readers of one published heap all get right answers while servers die and versions change? Does their total rate grow with the servers?

## What one machine leaves open

- A killed process keeps its page cache, so a power cut needs machines that drop what was not synced.
- Eighty servers share one virtual disk, whose syncs set every time. It has room for a twelfth of the data that 80 disks hold.
- The rate of readers cannot grow with the servers while all share 32 cores.
