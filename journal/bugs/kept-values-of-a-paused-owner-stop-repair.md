# What is kept for a hung owner leaves no room to repair

**Found by** an independent, model-run test of the core, after [the fix for a crashed owner](kept-values-leave-no-room-to-repair.md).

**How it shows.** A program stops in a flush that erases 400 MB, another heap fills the pool, and one server of three dies. The repair does not end.

**Cause.** Members keep the erased values until a watermark passes them. All of that counts as used only once the owner's last connection
has closed. Until then a part comes out of the room for a repair, and a silent owner's connections stay open.

**Fix.** None yet.

**Test.** `tests/known_bugs/kept-values-of-a-paused-owner-stop-repair` is expected to fail. It showed in every run of the test that found it, but in none of five later runs on four busy cores.

**Not tried.** Counting all that a shard keeps as used once its watermark has stood still for a while.
