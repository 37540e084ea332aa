# A loan for a journal was kept, and spent on objects

**Found by** a model-run reading of the credit book, while looking for why a simulated full pool had passed its limit. That seed had [another cause](mirrors-of-a-tree-are-not-paid-for.md).

**How it showed.** A heap that kept making groups in a full pool could grow by one journal's room at a time, until the repair headroom was gone and no group could be saved.

**Cause.** When a loan ends, the session returns all credit beyond what is issued. If the next journal had been announced by then, its room counted as issued, so the loan stayed.
It then passed for bought credit, and went to ordinary writes once that journal had ended.

**Fix.** The session keeps only the room of a journal that has been covered. The next one buys or borrows its own.

**Test.** `Credit.ALoanThatTheNextJournalTakesOverIsStillReturned`. Without the fix, the heap grew by about 120 KB in each round, and the fifth got no journal.

**Cost.** In a full pool, a journal that follows a loan at once now takes the round trips of any other loan.
