# What was kept for a hung owner left no room to repair

**Found by** an independent, model-run test of the core, after [the fix for a crashed owner](kept-values-leave-no-room-to-repair.md).

**How it showed.** A program stopped in a flush that erased 400 MB, another heap filled the pool, and one server of three died. The repair did not end.
It showed only if the program had been idle before, since credit that it still held left enough unsold.

**Cause.** Members keep the erased values until a watermark passes them. All of that counted as used only once the owner's last connection
had closed. Until then a part came out of the room for a repair, and a silent owner's connections stay open.

**Fix.** Once an owner has been silent for a second, only the server's margin absorbs what is kept for it. The rest counts as used.

**Test.** `HungOwner.WhatIsKeptForItTakesNoneOfTheUnusedCapacity`. With 6 s of idleness added, the case that found it stalled in both runs
without the fix, and in none of three with it.

**Cost.** That space is not sold while the owner is silent. What others buy within the first second is not taken back.

**Tried and failed.** Counting all that is kept, as after a crash, passed its test and was dropped on reading. A live owner that waits
for one server is silent to the others too, and in a full pool its kept values would then take room that its own repair needs.
