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

**Fix.** [The span](../temporaries.md#the-view-of-a-temporary-guard), [the loop and the projection](../temporaries.md#two-proofs-that-were-wrong) no longer compile. The rest is open. Take a value.

**Test.** `Refused.SPAN_MADE_FROM_GUARD`, `SPAN_DEDUCED_FROM_GUARD`, `LOOP_IN_DEREFERENCED_*` and `GENERIC_*`. For the rest, `tests/known_bugs/reference-outlasts-a-temporary`, which is expected to fail.

**Rejected.** Each makes the same calls as a safe use. To refuse them is to refuse every `->`, a `std::string` from `at()`,
and every class with private fields as a view's result. To keep the copies would take memory with no bound.
[The proof](../temporaries.md#what-stays) has each form's twin.
