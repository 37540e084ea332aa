# Int128 root is refused by another build

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** gnu++20 and c++20 builds get TypeMismatch on one root.

**Cause,** from reading. include/farheap/detail/shape.hpp:185 asks std::is_arithmetic, which libstdc++ makes true for __int128 only in a GNU mode. In the other it is described as an opaque type.

**Fix.** None yet. One to try: Treat `__int128` as a number, and accept both stored forms.

**Test.** `tests/known_bugs/int128-root-is-refused-by-another-build`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
