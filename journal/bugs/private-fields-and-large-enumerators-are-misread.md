# Private fields and large enumerators were misread

**Found by** a model-run test of changed types.

**How it showed.** A new version swapped two private fields, or the enumerators 200 and 404. The root opened, and gave the swapped values.
So did two bit-fields of one width. An address in a union's second member, or with GCC 12 in a private array, was stored as a number.

**Cause.** The layout had only the size and padding of such a class, and only the values from 0 to 127. The manual listed these as blind spots.

**Fix.** A root takes no type that it cannot see whole, unless the program vouches for it. A hash key needs the same in a temporary.
See [seen whole, or vouched for](../seen-or-vouched-for.md).

**Test.** `tests/refused/stored_types`, `VouchingTest.*` and `LayoutTest.SeesEveryEnumeratorThatIsListed`.

**Cost.** One line for each such type.
