# CSV decimal option turns phone numbers into integers

**Found by** an independent, model-run test of the library's calls.

**How it showed.** With `decimal = ','`, `+34 612 345 678` loaded as an integer.

**Cause.** `decimal` counted as settling spaces, and a grouped number lost its plus before the test for phone numbers.

**Fix.** Only `thousands` or a type settles spaces, and a number grouped by spaces or points keeps its plus for that
test.

**Test.** `CsvDoubtTest.PhoneNumbersAndLongNumbersKeepTheirDigits`.

**Cost.** Integers such as `1 234` need `thousands` beside `decimal`.

**Tried and failed.** Nothing.
