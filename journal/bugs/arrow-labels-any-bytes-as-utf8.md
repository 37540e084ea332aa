# export_arrow labelled any bytes as UTF-8

**Found by** an independent, model-run test, as a lead from reading the code.

**How it showed.** A string column with bytes that are not UTF-8 was exported as `large_utf8`, which a receiver may
trust without checking.

**Cause.** A frame's strings are any bytes, and the export never looked at them.

**Fix.** Such a column goes as `large_binary`. `import_arrow` takes the binary types, so the round trip still works.

**Test.** `ArrowTest.ExportsStringsThatAreNotUtf8AsBinary`.

**Cost.** The export reads each string column once.

**Tried and failed.** Throwing `InvalidArgument` broke the round trip of such strings, which had worked.
