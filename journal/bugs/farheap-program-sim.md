# The program simulator's failing seeds of 0.5.0

**Found by** independent, model-run batches of the program simulator. The five seeds had two causes, both fixed.

**Replayed** on 0.5.0 (a5dcad16), built by GCC 12 with CMake's defaults.

| Seed | On 0.5.0 | Cause, fix and test |
|---|---|---|
| `55003108`, `53007075 --disks` | An `erase_if` threw in an outage, and said that it "has made some of its changes". Its key was gone, and the model objected. | [The model was wrong](partly-done-erase-if-fails-the-model.md). |
| `54002913 --mix loop` | "`erase_if` threw, but had an effect" | The same, by its message |
| `52006397 --handovers` | It passes on this build. | It was first reported as the same. |
| `52007087 --handovers` | `size` gave 1 after a `clear`. | [The library was wrong](put-survives-a-caches-clear.md). |

The last trace confirms what had been found by reading. While the `clear` ran, one thread put key 2, and another then read the old value of key 0. So the `clear` came after that put, and yet one entry stayed.
The put had taken its ticket after the cut-off was chosen, and before it was published.

All five pass today. That proves nothing, since a seed's schedule changes with the build. The tests that the two files name are the evidence.
