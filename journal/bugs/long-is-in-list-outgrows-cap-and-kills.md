# A long `is_in` list outgrows the cap and kills

**Found by** a model that measured a query's memory. Another showed the kill.

**How it showed.** At a budget of 32 MiB, a program took 58 MiB with its list of 300,000 integers. A filter by `is_in` raised that to 95, and a limit of 80 killed it.
With a million integers it went from 85 to 184 MiB, and with a thousand it stayed at 47. With the default budget and a limit of 64 MiB, 300,000 passed and a million were killed.

**Cause.** From reading the code: `Binder::emit_is_in` copies the list to a column and encodes that as an instruction's text, from which each `ValueSet` builds a hash table. None of it is charged to the budget.
What each part takes was not measured.

**Fix.** A `ValueSet` is now a table of 32-bit offsets into the instruction's text, where it had a copy of the values, their hashes and slots of 16 B.
The query's memory is charged for it, up to its limit. The same query now takes 8 MiB beside the program's 59, where it took 37.

The query still holds a few copies of the text, at 8 B for a number, outside the budget. The program's own list has 40 B for each.

**Test.** `QueryMemoryTest.ALongList`.

**Cost.** Not timed. `is_in` now hashes a row at a time, and not a column at a time with vector instructions.

**Tried and failed.** Nothing else was tried.
