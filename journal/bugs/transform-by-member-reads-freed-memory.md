# A view of a member read freed memory

**Found by** an independent, model-run test of the client library. 0.3.0 has it too.

**How it showed.** `orders | std::views::transform(&Order::name)` gave freed strings.

**Cause.** The view returns a reference into what the iterator gave, which is a temporary. Any range of values has that fault, but
here it looks like a container.

**Fix.** `std::ranges::transform_view` is specialised for a pointer to a member over a sequence, or over a view of one, and returns values.

**Test.** `ElementRefTest.AViewOfAMemberGivesValues`.

**Cost.** The member is copied. [Other functions](function-of-element-returns-dangling-reference.md) came later.

**Tried and failed.** Refusing `*` on a temporary stand-in would also refuse `std::ranges::sort(orders, {}, &Order::name)`, which is sound.
