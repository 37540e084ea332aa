# An open after a crash outgrew the budget

**Found by** an independent, model-run test of the core.

**How it showed.** A program capped at 128 MiB stored values of 16 MiB, flushed and crashed. The kernel then killed every restart inside `Heap::open`.

**Cause.** Levelling asked every member for every tail at once, and held each value twice until its rewrite was saved.

**Fix.** Tails are read from one server at a time, and only the first 4 MiB of values are kept. The pages with the others are read again, and rewritten
4 MiB or one page at a time.

**Test.** `LongTails.*`.

**Cost.** An open after a crash takes a round trip for each of the heap's servers, where it took one, and reads long tails twice.

**Tried and failed.** Nothing.
