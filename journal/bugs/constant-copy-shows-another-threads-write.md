# A constant copy shows another thread's write

**Found by** the model that made `auto x = v[i]` [keep its value](../named-elements.md). An independent, model-run test found the second form.

**How it showed.** After `const auto before = v[0]`, another thread or task wrote the element and was joined. `before` gave the new value. So did an
`auto before` that was passed as `const auto&`. There is no data race, so a standard container would give the old value.

**Cause.** Both have the type of `const auto& x = v[0]`, which must give the new value.

**Fix.** At first, a read of a constant stand-in by its name threw, but one that was moved still showed the write. Now [a proxy reads at once, and works only unnamed](../proxies.md).

**Test.** `NamedElementTest.AConstantCopyThatIsMovedHidesAnotherThreadsWrite`, and `const auto x = c[0]` in `tests/statements/statements.txt`.

**Rejected.** To throw for a moved one would make `T x = v[0]` throw beside a writer. [Both are constant rvalues](../named-elements.md#the-limit).
Telling them apart by the end of the expression [was tried and reverted](../named-elements.md#moves).
