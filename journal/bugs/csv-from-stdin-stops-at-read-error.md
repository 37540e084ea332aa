# `read_csv` took a failed read of `std::cin` for the end

**Found by** an independent, model-run test of the connectors. 0.3.0 has it too.

**How it showed.** A signal interrupted a read of a pipe. The load succeeded with half of the rows, and the last number cut.

**Cause.** `std::cin`'s buffer reads short after an error too, and only `ferror(stdin)` tells.

**Fix.** After a short read of it, a signal is followed by another read, and any other error throws.

**Test.** `CsvRoundTripTest.StandardInputIsReadOnAfterASignal` and `AFailedReadOfStandardInputIsNoEnd`.

**Cost.** None.

**Tried and failed.** Nothing.
