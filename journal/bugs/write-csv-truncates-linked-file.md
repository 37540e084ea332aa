# Write csv truncates linked file

**Found by** an independent, model-run test of the dataframes.

**How it showed.** If the path is a symbolic link to a regular file, write_csv truncates that file at once. Any failure
(here a string that is not UTF-8; also a cancel, a pool outage or a crash) destroys the old rows.

**Cause**, with lines as in 0.3.0: symlink_status treats a link like a pipe
(src/containers/frame/csv/writer.cpp:183-187).

**Fix.** None yet.

**Test.** `tests/known_bugs/write-csv-truncates-linked-file`, which is expected to fail.
