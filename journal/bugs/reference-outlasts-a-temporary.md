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
A transform's result is refused if it [could hide a view](../limits.md) (`KeptReferencesTest.*`, `Refused.VIEW_OF_*`). A view that is kept from a member of `*it`, or from the unnamed result of `load()` or `get()`, stays as a limit. Take a value.

**Test.** `Refused.FIELD_OF_*`, `SPAN_MADE_FROM_GUARD` and `LOOP_IN_DEREFERENCED_*`, and the views in `tests/statements/statements.txt`. For the rest, `tests/known_bugs/reference-outlasts-a-temporary`, which is expected to fail.

**Tried and failed.** `load()` was made to give the string class of the iterators, which refuses views until it has a name. That refused the bad line, and these four right ones with it:
`m.put(k, v[0].load())`, `m.get(v[0].load())`, `puts(v[0].load().c_str())` and `s.starts_with(v[0].load())`. It was undone.

**Why no library can catch the rest.** In each pair, both lines make the same calls on the library's types, in the same order, and the copy ends at the same semicolon.
What differs is how long the program keeps a `string_view`, whose copies and destructor run no code.

| Right | Dangles |
|---|---|
| `print((*it).name)`, with a `string_view` parameter | `string_view s = (*it).name` |
| `print(v[0].load())` | `string_view s = v[0].load()` |
| `print(m.get(k)->name)` | `const auto& s = m.get(k)->name` |

So a library can only refuse both, or never free the copy, which takes memory with no bound.

A function that forwards an unnamed result of `get`, and returns a view of its `*`, dangles too, which it did not in 0.5.0. There `*` gave a reference, so `for (auto x : *m.get(k))` dangled instead.
Both call `*` on a constant rvalue, and one overload gives either a copy or a reference. The loop is the commoner.
