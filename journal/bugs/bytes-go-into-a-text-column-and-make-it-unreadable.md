# Bytes go into a column of text, and make it unreadable

**Found by** an independent, model-run test of the Python package.

**How it showed.** After one Latin-1 value every stream of the column failed, and `to_arrow()` gave all of its strings as bytes.

**Cause.** `can_convert` takes binary and text for one type, and nothing looked at the bytes.

**Fix.** A stream's binary goes into a column of text only if it is UTF-8. If C++ has stored other bytes, `to_arrow()` now raises as a stream does.

**Test.** `test_a_column_of_text_takes_only_utf8` and `test_text_that_is_not_utf8_does_not_come_out_as_bytes`.

**Cost.** None.
