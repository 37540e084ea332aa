# A drain erases the only sound copy of a value that flash garbles

**Found by** an independent, model-run test of [the fix for values that flash does not give](drain-erases-the-only-sound-copy-of-a-value-that-flash-does-not-give.md). What follows is its account.

**How it showed.** Twelve pages of one server's flash gave wrong bytes, with no error, and another server died. The first was then drained. In two runs 5 and 16 values were lost, which its `data_dir` had held sound.

**Cause,** from reading. A pull asks for a search of `data_dir` only for a value that is marked as unread, and `Lane::load_stub` does not mark a damaged record so.

**A fix to try.** Have `PullJob::step` search for every spilled value that does not load.

**Fix.** None yet, and none was attempted.

**Test.** `tests/known_bugs/drain-erases-the-only-sound-copy-of-a-value-that-flash-garbles`, which is expected to fail. It runs only if it is named.
