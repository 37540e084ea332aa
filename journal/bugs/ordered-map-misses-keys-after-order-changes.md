# A map missed its keys after their order or their codec changed

**Found by** a model-run test of changed types.

**How it showed.** A new version reversed its key's `<=>`. The root opened, and found none of its keys. A `HashMap` or a `Cache` missed keys
whose `Codec` now wrote other bytes, although it still read the old ones. A stored `std::set` lost keys that a new comparison took for equal.

**Cause.** A root's layout describes data, and these depend on code.

**Fix.** Where the program's code decides a key's order or bytes, the first opening by each build reads every key, and throws `TypeMismatch`
if one is out of order or encodes otherwise. The heap remembers which build that was, by the linker's build IDs. An ordered map is now
[read at every opening](order-that-follows-a-setting-misses-keys.md). Decoding a set checks its size.

| Option | Verdict |
|---|---|
| Check one node at each opening | It finds a reversal, but not a new tie-break or a change of case, which move a few keys. |
| Check each node when it is first used | A key that now belongs elsewhere is missed along a path whose nodes are all in order. |
| Read everything at each opening | Right, but each restart would pay. |
| Read everything once for each build | Used. A crash already costs an ordered map the same scan. |
| Remember several builds | One may add keys that are out of order for another. |

**Test.** `ChangedKeysTest.*` and `ChangedSetTest.*`.

**Cost.** One scan for each deployment, or for each turn of two programs, for maps with such keys. `kIsStableKey` waives it.
