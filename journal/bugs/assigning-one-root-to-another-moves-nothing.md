# Assigning one root to another moves nothing

**Found by** an independent, model-run test of the new proxies and owners.

**How it showed.** `live = std::move(staged)` on two roots moves only a handle, so the next run finds the old entries.

**Cause,** from reading. ContainerSpace::operator= (src/containers/container_handle.cpp) refuses only a temporary over a root.

**Fix.** None yet. One to try: Refuse a different root too, with the same way out (assign `{}` first). The cost: erase() or sort on a std::vector of roots' handles would throw, as erase() already does when it moves a temporary over a root.

**Test.** `tests/known_bugs/assigning-one-root-to-another-moves-nothing`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
