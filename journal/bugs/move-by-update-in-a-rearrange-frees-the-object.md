# A move by `update` inside a `rearrange` frees the object

**Found by** an independent, model-run test of the containers. The second case below was its guess, and a new test confirmed it.

**How it showed.** A `change` rotated elements with owning fields through a local, with `update`. A flushed object was freed and its field dangled:
when an exception ended the change, and with no error if its last step was a `store`. Also, a local that owned an object lost it to a `swap` with an element.

**Cause.** Inside a `rearrange`, elements move as copies, and their claims stay with the sequence, since the undo copy has them too. `store` and `swap` did so, but `update`
and `update_chunks` still moved real claims. The local then owned an object that the sequence had again. The other way round, nothing took a local's claim, and the `swap` assigned over it.

**Fix.** No claim leaves or enters a sequence that its caller is rearranging (`rearranged_owners.hpp`). Updates run on mere copies. A value that holds a claim is refused
with `UsageError`, before it is stored, and what an update moved in goes back.

**Test.** `RearrangedOwnersTest.*`, for packed and separate elements.

**Cost.** Inside a `rearrange`, `exchange` on an element's field throws `UsageError`, and so does storing a new owner of a shared object. Neither only moves elements.

**Tried and failed.** Nothing failed. Refusing every `update` there would have been shorter, but would have broken programs that move elements so.
