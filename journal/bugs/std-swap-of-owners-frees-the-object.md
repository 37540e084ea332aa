# `std::swap` of two owners freed the object

**Found by** an independent, model-run test of the client library.

**How it showed.** `std::swap(v[i], v[j])` freed a flushed object that one of the elements owned, and `std::exchange(v[i], Slot{})`
returned a freed one. For plain elements the swap was two separate writes.

**Cause.** [An earlier fix](loop-variable-copy-changes-the-vector.md) made `v[i]` a constant, which binds to the `T&` of both. They move
the stand-in, which copies the value without its claims, and then overwrite the element. `std::swap(*a, *b)` already did so.

**Fix.** An overload of `std::swap` calls the atomic swap. Outside `rearrange`, an assignment to an owner through a stand-in that has been
moved from throws `UsageError` before it changes anything. That covers `std::exchange`, and templates that are defined too early to see the overload.

**Test.** `ElementRefTest.AQualifiedSwapMovesWhatElementsOwn` and `AnExchangeOfAnOwnerIsRefusedAndFreesNothing`.

**Cost.** `std::exchange` of an owner is refused only at run time. The standard does not sanction an overload in `std`.

**Tried and failed.** Nothing.
