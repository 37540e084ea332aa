# An alias hides a moved enumerator

**Found by.** An independent, model-run test of an analyst's everyday use.

**How it showed.** `kShipped = kFirstClosed` was declared after its marker. A later version moved it, and the
stored value read as `kRefunded`.

**Cause.** C++20 has no reflection. An enumerator's name is known only from how the compiler prints a template
argument, and that is a value: GCC 12 and Clang 19 both print `kFirstClosed` when given `kShipped`.

**Fix.** None is possible. To every template, `{kNew, kPaid, kFirstClosed, kShipped = kFirstClosed}` is the
same as `{kNew, kPaid, kFirstClosed}`, and the later version the same as that with `kShipped` appended.
Appending is a documented, safe change, so no check can refuse one and accept the other. docs/types.md says to
declare an alias after its enumerator.

**Test.** `tests/known_bugs/enum-alias-hides-a-moved-enumerator`, which is expected to fail.

**Cost.** None.

**Tried and failed.** Printing the alias itself with both compilers. Looking a stored name up is impossible,
since it is known only at run time.
