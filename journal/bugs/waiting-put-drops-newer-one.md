# A waiting put dropped a newer one

**Found by** one failure of `LostCache.StepsOverLostEntriesAndLostPartsOfItsLine` in about 330 runs.

**How it showed.** With shards lost, a key that had just been put and flushed was a miss, while 768 older entries stayed.

**Cause**, from reading the code, since the failure did not repeat. A put that is made at once overtakes those that wait for
their lookups. If the line then loses a part, it holds little but that put, and the older ones drop it to make room.

**Fix.** While a shard is lost, such a put first applies all that are waiting.

**Test.** `LostCache.AWaitingPutIsStoredBeforeALaterOneThatIsMadeAtOnce`.

**Cost.** One more round trip for those puts, while a shard is lost.

**Tried and failed.** Nothing.
