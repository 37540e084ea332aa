# A damaged shard is called healthy

**Found by** a model-run test that spoilt one disk in a power cut, and then followed the manual. No release had the bug.

**How it showed.** The heap never opened. `status` said that everything was on two copies, `heap list` did not mark it, and `verify` found every shard the same.
So no alert would fire, and nothing pointed to `heap accept-loss`, which brought it back with nothing lost.

**Cause.** The status counted each complete member whose server answers, even if its copy was missing or unchecked. The earlier test replaced the disk, so the old ID never answered.
`verify` asked such copies for digests too, and they agreed.

**Fix.** Neither counts a copy that is in doubt.

**Test.** `PoolWithDisks.AShardThatIsDamagedInAPowerCutIsNotCalledHealthy`.
