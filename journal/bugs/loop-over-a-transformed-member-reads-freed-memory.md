# Loop over a transformed member reads freed memory

**Found by** an independent, model-run test of the new proxies and owners.

**How it showed.** A loop of `string_view` over `views::transform(&User::name)` of a `Vector` reads freed memory.

**Cause.** The view gave a bare constant string, which ended before the loop's body.

**Fix.** It gives what an iterator would, so that loop does not compile. Nor does a write to a number through it, which was lost. `views::keys`, `values` and `elements` over a sequence of pairs had both faults, and now work in the same way.

**Test.** The entries with `views::transform` and `pairs_of` in `tests/statements/statements.txt`.

**Cost.** A loop's `auto x` over such numbers is read-only. Write the type.

**Tried and failed.** Nothing.
