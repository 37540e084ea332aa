# A deposed leader gave a heap two histories after etcd was restored

**Found by** `farheap-sim --disks --absences --seed 920001828`, and by 930012958 with `--clones` too, on f939e23f.

**How it showed.** "A shard needed an operator, though every disk was sound." The disks were not the cause. The heap was disputed, so a server that had restarted got no briefing.

**Cause.** A leader was paused, or cut off from etcd, and another took over. etcd was then restored from a backup that had the first one's last claim, so its next transaction went through.
The witnesses refused its roll, so no server got the record. But `pool recover` saw two histories, and left the choice to an operator. One who chose etcd's would have lost saved writes.

**Fix.** `pool recover` replaces etcd's record by the servers' if its parent is an ancestor of theirs, they agree among themselves, and every server that it names has been heard and does not hold it.

**Test.** `DeposedLeader.*` failed before. `Store.ARecoveryLeavesTheChoice*` shows that a record which one server holds is still disputed.

| Option | Verdict |
|---|---|
| Refuse the transaction | The restored key has the value and the revision that the leader expects, so no condition can tell. |
| Have the simulator adopt the heap before it checks the disks | The manual allows a dispute after a restore. But the operator would be asked a question whose answer the pool knows. |
| Replace the record that nobody has seen | Chosen. |

**What is left.** If a server that the record names is not heard, the heap is still disputed. [That record must then not spread.](disputed-record-spreads-to-a-sleeper.md)
