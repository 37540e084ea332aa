# A long `is_in` list outgrows the cap and kills

**Found by** a model that measured a query's memory. Another showed the kill.

**How it showed.** At a budget of 32 MiB, a program took 58 MiB with its list of 300,000 integers. A filter by `is_in` raised that to 95, and a limit of 80 killed it.
With a million integers it went from 85 to 184 MiB, and with a thousand it stayed at 47. With the default budget and a limit of 64 MiB, 300,000 passed and a million were killed.

**Cause.** From reading the code: `Binder::emit_is_in` copies the list to a column and encodes that as an instruction's text, from which each `ValueSet` builds a hash table. None of it is charged to the budget.
What each part takes was not measured.

**Fix.** None yet, and none was tried. One to try: build one table for all threads, charge it to the query's memory, and throw `BudgetExceeded` if it does not fit.

**Test.** `tests/known_bugs/long-is-in-list-outgrows-cap-and-kills`, which is expected to fail.
