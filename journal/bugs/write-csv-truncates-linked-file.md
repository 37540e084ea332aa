# Write csv truncates linked file

**Found by** an independent, model-run test of the dataframes.

**How it showed.** If the path is a symbolic link to a regular file, write_csv truncates that file at once. Any failure
(here a string that is not UTF-8; also a cancel, a pool outage or a crash) destroys the old rows.

**Cause**, with lines as in 0.3.0: symlink_status treats a link like a pipe
(src/frame/csv/writer.cpp:183-187).

**Fix.** `write_whole_file` follows links to the file that they lead to, even one that does not exist yet, writes a
draft beside it, syncs the draft and renames it. Links in `/proc`, such as the one behind `/dev/stdout`, stand for open
files, and are still written through.

**Test.** `CsvRoundTripTest.AFileBehindLinksIsReplacedOnlyOnceTheNewOneIsComplete` and
`ALinkToAnOpenFileIsWrittenThrough`.

**Cost.** One `fsync` for each file. The folder of a link's target must be writable.

**Tried and failed.** Nothing.
