# Include order makes swap lose writes

**Found by** an independent, model-run test of the client library.

**How it showed.** `std::swap(v[i], v[j])` in a template that came before farheap's headers lost another thread's increments.

**Cause.** It could not see the atomic overload, and the general one made three moves.

**Fix.** A slot is an rvalue that cannot be moved, so the general `std::swap` does not compile.

**Test.** `swap_in_an_early_template(c)` in `tests/statements/statements.txt`.

**Cost.** Such a template needs `using std::swap`.

**Tried and failed.** Nothing.
