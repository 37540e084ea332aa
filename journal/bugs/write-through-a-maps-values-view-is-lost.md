# Write through a maps values view is lost

**Found by** an independent, model-run test of the new proxies and owners.

**How it showed.** `auto& row = *map.get(key)` compiles, and dangles.

**Cause.** `get` gave a constant optional, whose `*` is a reference into it. Writes through `views::values` were lost too, until a map's iterator gave a reference again.

**Fix.** `get` gives a class derived from `std::optional`. While it has no name it takes no write, and its `*` and `value()` give a constant value, which a reference or a loop keeps alive.

**Test.** The entries with `c.get` in `tests/statements/statements.txt`, and `ReturnedCopy.IsConstant`.

**Cost.** `*map.get(key)`, and a conversion to `std::optional`, copy the value. Not measured. The result's type is no longer exactly `std::optional<V>`, so a lambda that must return that has to say so. A reference through `->`, and one to a `bool`, [still dangle](reference-outlasts-a-temporary.md).

**Tried and failed.** A first version was not constant, so that it could move its value out. An independent, model-run test found that `string_view s = *std::move(named)` then dangled, and that `std::optional hit = map.get(key)` always had a value, which a deduction guide mends. A helper that forwards a constant result, and returns a view of its `*`, still dangles.
The same class for a value that can be made from a test, such as `optional<bool>`: an optional that was made from an empty result had a value. With libstdc++ 12, `<` on two results did not compile until the class was declared an optional to it.
