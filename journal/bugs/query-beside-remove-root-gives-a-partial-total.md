# Query beside remove root gives a partial total

**Found by** an independent, model-run test of the library's calls.

**How it showed.** A sum over a map beside `remove_root` gave a part of the total.

**Cause.** To a server, a removed container is an empty one, and no reply was checked.

**Fix.** Each reply is used only if the container is open and not being emptied. A map's query also throws if the map
was dropped by `clear`.

**Test.** `OneStateTest.AMapThatGoesDuringAQueryGivesNoPartialTotal`.

**Cost.** A lock for each reply. Not measured.

**Tried and failed.** Nothing.
