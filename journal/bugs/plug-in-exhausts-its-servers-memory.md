# A plug-in could use up its server's memory and end it

**Found by** a model's reading of the code.

**How it showed.** A plug-in allocated without end in a server's cgroup, and the kernel ended the server.

**Cause.** The kernel picks the largest process, which is the server if that is over half full.

**Fix.** A plug-in's process sets its `oom_score_adj` to 1000.

**Test.** `AgentCallTest.APlugInsProcessIsTheFirstToBeEndedForMemory` checks the score.

**Cost.** None. It does not help in a cgroup with `memory.oom.group`, where the kernel ends every process.

**Tried and failed.** Nothing.
