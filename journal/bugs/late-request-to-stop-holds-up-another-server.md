# A dead process's request to stop holds up another server

**Found by** seed 1410004855 of `--disks --clones --absences`, on b10a7f3f. One of three servers with disks was asked to stop, and waited for good. Nothing was lost, and the audit passed.

**Cause.** Another server had been asked to stop while it was cut off, and had then lost power. Its request reached the leader 4 s later, when a new process was running on that disk with the same ID. The leader began that server's departure, which a debugger showed.
By our reading only a restart clears that, so the leader counted it as leaving. The server that did want to stop waited for it to be "back".

**Open.** It was found after the code was frozen, so it has no test but the seed. The simulated network delivered a dead host's whole connection late, and we have not shown that a real one can.
Restarting the server that the message names should end the wait. That has not been tried.
