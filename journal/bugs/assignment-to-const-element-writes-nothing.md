# An assignment to a constant element wrote nothing

**Found by** an independent, model-run test of 0.4.0.

**How it showed.** For a struct, `v.at(0) = x` and `std::as_const(v)[0] = x` compiled, and changed only a temporary.

**Cause.** They returned a copy that was not constant.

**Fix.** `at`, `[]`, `front`, `back` and the constant iterators of `Vector`, `Queue` and `List` return a `const T`. So does `*` on a temporary read guard.

**Test.** `ConstantElement.TakesNoAssignment`.

**Cost.** `out.push_back(v.at(i))` copies where it moved. `T x = v.at(i)` does neither.

**Rejected.** A stand-in from `at()` would make the assignment work, but the manual teaches `v.at(i).field` and `auto x = v.at(i)` as the way to get a value.
