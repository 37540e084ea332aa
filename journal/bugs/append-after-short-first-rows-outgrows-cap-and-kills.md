# An append after short first rows outgrows the cap

**Found by** an independent, model-run test of the Python package.

**How it showed.** A categorical column of 4 KB texts with 32 nulls first got Python killed at 384 MiB, on a budget of 64.

**Cause.** As in [the C++ case](arrow-batch-with-short-first-rows-outgrows-cap-and-kills.md).

**Fix.** The same. The script's whole process now takes 191 MiB.

**Test.** `AppendStreamTest.ShortFirstRowsDoNotMakeItDecodeTheWholeBatch`.

**Cost.** None.
