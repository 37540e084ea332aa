# An Arrow batch with short first rows outgrows the cap

**Found by** an independent, model-run test of what the code assumes of other software.

**How it showed.** A batch of 104 KB, with a dictionary and 32 empty strings first, got a C++ program killed at four times its budget.

**Cause.** A slice was sized by its first 32 rows.

**Fix.** Each slice is measured before it is copied, from its offsets, views and dictionary, and is cut until it fits. A row that outgrows a slice takes several places in the line. See [Python's calls](../python-calls.md).

**Test.** `AppendStreamTest.ShortFirstRowsDoNotMakeItDecodeTheWholeBatch`.

**Cost.** A pass over the lengths of views, dictionaries and strings with nulls.
