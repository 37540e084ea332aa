# `v[i] *= 0.9` stored zero

**Found by** an independent, model-run test of the client library. 0.3.0 has it too.

**How it showed.** On a `Vector<long>`, `*= 0.9` gave 0 and `/= 0.5` divided by zero.

**Cause.** The stand-in's compound operators took a `const T&`, so they converted the operand and not the result.

**Fix.** The operand keeps its type. One that is itself an element is read before the update begins.

**Test.** `ElementRefTest.ACompoundAssignmentConvertsOnlyItsResult`.

**Cost.** None.

**Tried and failed.** Nothing.
