# A key's order is kept at its keeper

One pipeline's visits of a key take effect in the order of their starts. Release 0.6.0 kept that promise at the sender: an update waited until the key's
previous visit had been to its keeper and back. The main job's hottest key takes 5% of all accesses, so nearly every query queued behind it, and pipelines
fell from a tenth above tasks to a quarter below.

## The rule

Each visit names its key's previous visit on the same ring, and the keeper runs it once that one's receipt says that it was made. The receipt is in the keeper's
cache. The invariants are at the top of `src/runtime/pipeline/dispatcher.hpp`.
