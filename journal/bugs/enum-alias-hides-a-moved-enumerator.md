# An alias hides a moved enumerator

**Found by.** An independent, model-run test of an analyst's everyday use.

**How it showed.** `kShipped = kFirstClosed` was declared after its marker. A later version moved it, and the
stored value read as `kRefunded`.

**Cause.** C++20 has no reflection. An enumerator's name is known only from how the compiler prints a template
argument, and that is a value: GCC 12 and Clang 19 both print `kFirstClosed` when given `kShipped`.

**Fix.** A root refuses, at compile time, an enumeration that is neither declared with `FARHEAP_ENUM` nor vouched for. The macro lists
every name. See [seen whole, or vouched for](../seen-or-vouched-for.md).

**Test.** `Refused.PLAIN_ENUM` and its neighbours, and `LayoutTest.SeesEveryEnumeratorThatIsListed`.

**Cost.** One line for each enumeration in a root.

**Tried and failed.** Printing the alias itself with both compilers. Looking a stored name up is impossible, since it is known only at
run time. An earlier version of this file proved that no fix exists. The proof assumed that every program must go on compiling.
