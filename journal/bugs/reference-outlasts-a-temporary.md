# A reference outlasts a temporary

**Found by** the model that refused [loops over temporaries](../temporaries.md), and shown by an independent, model-run test.

**How it showed.** Each of these compiles, and read freed or stale memory:

- `const auto& cents = p->cents`
- `std::string_view name = names.at(0)`
- `std::span<const int> seen(*p.read())`
- `for (int item : (**it).items)`
- the projection `[](const auto& order) -> std::string_view { return name_of(order); }`, whose conversion to `Order` ends inside it

So does a class with a private view that `views::transform` returns.

**Cause.** The guard, copy or stand-in ends with the expression. A standard container or pointer gives a reference that lasts.

**Fix.** The first four no longer compile, and the projection is safe, since [an iterator gives the struct itself](../proxies.md).
The private view is open. So is a view that is kept from a member of `*it`, or from the unnamed result of `load()` or `get()`. Take a value.

**Test.** `Refused.FIELD_OF_*`, `SPAN_MADE_FROM_GUARD` and `LOOP_IN_DEREFERENCED_*`, and the views in `tests/statements/statements.txt`. For the rest, `tests/known_bugs/reference-outlasts-a-temporary`, which is expected to fail.

**Rejected.** What is left holds of any function that returns a value. To refuse it is to refuse every plain `T` as a result,
and every class with private fields as a view's. To keep the copies would take memory with no bound.
