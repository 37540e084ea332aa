# An append of a string literal adds a zero

**Found by** an independent, model-run test of ordinary C++.

**How it showed.** `append("abc")` added four characters to a `Vector<char>`, or to a value that is a `std::vector<char>`.

**Cause.** A literal is an array that ends in a zero.

**Fix.** It does not compile, as for a `ListMap`.

**Test.** `Refused.LITERAL_IN_VECTOR` and `LITERAL_IN_VALUE`.

**Cost.** Any other constant array of `char` must be passed as a span.

**Tried and failed.** Nothing.
