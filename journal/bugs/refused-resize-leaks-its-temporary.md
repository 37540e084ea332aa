# A refused `resize` leaked its temporary

**Found by** an independent, model-run test of the latest fixes.

**How it showed.** Under a quota, `rows.resize(100, Row{style, text})` throws `PoolFull` and adds no row. The object that `style` owns outlasts all its owners. 0.3.0 does the same.

**Cause.** `Vector::resize` took only `const T&`, so nothing ended the claims of a temporary that it had not stored.

**Fix.** An overload for temporaries frees what they own unless an element was added, as `push_back` and `insert` do.

**Test.** `UnstoredFieldsTest.AResizeFreesATemporaryThatItDoesNotStore`.

**Cost.** None.

**Tried and failed.** Nothing.
