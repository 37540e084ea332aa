# Clear keeps half a group

**Found by** an independent, model-run test of groups and the ordered map.

**How it showed.** A HashMap::clear() falls inside a group of over 64 objects. The group's writes to the entries that it
had already pinned are discarded, and the rest are kept, so a part of the group stays for good.

**Cause**, with lines as in 0.3.0: a drop makes pinned entries stale without waiting
(src/runtime/heap/space_clear.cpp:104). The senior group keeps those pins (src/runtime/groups/open_group.cpp:276), and
commit (commit.cpp:22) never checks them.

**Fix.** A group notes each container's drop stamp at its first use, and starts again if that has changed: at each new
member, after each wait, and last inside the `ChangeGate`, which a drop closes.

**Test.** `ClearAtAnySizeTest.AGroupThatItOvertakesStartsAgain`.

**Cost.** Two atomic additions for each container in a group's commit, and a check of the stamps for each member.

**Tried and failed.** Nothing.
