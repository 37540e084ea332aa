# Groups kept an ordered map from being counted after its shards returned

**Found by** a model-run reading of the code.

**How it showed.** Forgotten servers returned while a thread changed a large map in groups. `size()` threw `Unavailable` after the timeout.

**Cause.** The count starts again if the size changes under it. Plain changes waited for it, and those in groups did not.

**Fix.** A group lets go of its objects and waits too.

**Test.** `ReturnedShards.AnOrderedMapIsCountedWhileGroupsChangeIt`.

**Cost.** Groups that change the map wait for that one count.

**Tried and failed.** Nothing.
