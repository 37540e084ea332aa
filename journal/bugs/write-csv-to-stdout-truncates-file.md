# `write_csv` to `/dev/stdout` erased the file behind it

**Found by** an independent, model-run test of the connectors. 0.3.0 has it too.

**How it showed.** Under `>> all.csv`, all that the file held was gone.

**Cause.** The path was opened anew, which truncates.

**Fix.** A path that names standard output, standard error, or a descriptor that appends is written through that descriptor.

**Test.** `CsvRoundTripTest.StandardOutputKeepsWhatIsWrittenBeforeAndAfter`.

**Cost.** None.

**Tried and failed.** Nothing. Opening it to append would let the program's next `printf` overwrite the rows.
