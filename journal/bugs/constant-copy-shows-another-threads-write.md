# A constant copy shows another thread's write

**Found by** the model that made `auto x = v[i]` [keep its value](../named-elements.md). An independent, model-run test found the second form.

**How it showed.** After `const auto before = v[0]`, another thread or task wrote the element and was joined. `before` gave the new value. So did an
`auto before` that was passed as `const auto&`. There is no data race, so a standard container would give the old value.

**Cause.** Both have the type of `const auto& x = v[0]`, which must give the new value.

**Fix.** None. Write `T before = v[0]`.

**Test.** `NamedElementTest.KnownBugACopyThatIsReadAsAConstantShowsAnotherThreadsWrite`.

**Rejected.** The library cannot see the join. To throw for any other thread's write would make `for (const auto& x : v)` throw beside a writer.
[No rule separates the two](../named-elements.md#the-limit).
