# Query of a vector of strings outgrows cap and kills

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** A query of a vector of strings passes its memory, and a capped process is killed.

**Cause.** A vector's rows are taken to have 8 B a column, whatever they hold. So a batch has up to 64 elements (`batch_parts` in row_scan.cpp), and each thread holds several batches outside the budget.

**Fix.** A scan that gives a vector's strings ends each batch by the bytes that it has read. It uses one thread where it keeps their order, and at most four otherwise.

**Test.** `ReservationsTest.AQueryOfAVectorOfStringsCutsBatchesByBytes`, which counts `operator new` at two scales, one ten times the other.

**Cost.** Fewer threads, for short strings too. Not measured.

**Tried and failed.** Nothing.
