# A checkpoint leaves out a value that flash does not give

**Found by** a [second, model reading](../changed-tests-0.8.md) of the tests that 0.8 changed.

**How it showed.** In a test of one server, with a simulated disk and one bad page of flash. No twin mended the value for 30 s, and the log grew so long that writes waited. The checkpoint then went without the value, and replaced the files that had it sound.

**Cause.** The files were read only at a start. So the server could only wait for good, or give the value up.

**Fix.** After those 30 tries it reads the copy's checkpoint and the log through, a megabyte at a time on the disk's threads, and stops once it has every value. It mends memory with them, so reads work again. A value that is only kept for undo goes straight into the next checkpoint.
A value is left out only if a whole search has not found it sound, or ten searches have met errors, and writes are waiting.

| Option | Verdict |
|---|---|
| Wait for good | One bad page would stop every heap's writes on that server. |
| Keep the old files aside | Nothing would read them. |
| Restart, and load the files | Every copy on the server would go through its check. |
| Search at the first try | The twin is far cheaper, and nearly always has the value. |

**Test.** `UnreadValue.*` in `tests/disk/unread_value_test.cpp`: from the log, from a checkpoint on a disk that fails for a while, and a value kept for undo. The first was expected to fail before. It was not run on a real drive.

**Cost.** A search reads up to the whole log, at 200 MB/s at most, for each 8 MiB of such values. Writes wait meanwhile if the log is long. It starts only when a checkpoint is due, so until then a last copy's unreadable value still throws `DataLost`.
