# CSV stream that starts on 1 january never loads

**Found by** an independent, model-run test of the library's calls.

**How it showed.** A typed stream whose first rows were all of 1/1/2023 threw at 1/2/2023.

**Cause.** Such a date allows the reading of ISO dates, which counted as settled, so no copy was kept.

**Fix.** A column of times is settled only by a date that shows its order.

**Test.** `CsvDoubtTest.AStreamWaitsForADateThatShowsItsOrder`.

**Cost.** Such a stream has a copy in the pool while it loads.

**Tried and failed.** Nothing.
