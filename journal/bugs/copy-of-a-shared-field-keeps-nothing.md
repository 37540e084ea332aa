# A copy of a field did not keep its object

**Found by** a model-run reading of the manual, and then shown on 0.6.0.

**How it showed.** `Page page = *pages.get(1); pages.erase(1);` freed what `page` pointed to, though a `SharedField` was said to act as a `std::shared_ptr`. So did `std::move` of such a copy.

**Cause.** The library did not know that the copy existed.

**Fix.** [An object lives while any field names it](../fields-keep-their-objects.md).

**Test.** `InheritedClaimsTest.*`, and the program simulator's `owners` mix.

**Cost.** Each copied field enters a table. The linked entry has the times.

**Tried and failed.** An overload of `std::move` refused constant copies, and missed named ones.
