# A plug-in that crashed ended several servers at once

**Found by** a model's reading of the code, after [a related fix](query-text-kills-servers.md).

**How it showed.** Two calls ran side by side on a pool of four, and one's plug-in crashed. Servers ended one after another,
and the heap threw `DataLost`.

**Cause.** A plug-in ran inside the server. A caller held back only the request whose server had died, while its other
requests, and other callers' too, went on to other servers.

**Fix.** Each worker runs plug-ins in a child process, and waits for each answer. If that crashes, or is silent for 10 s, the
call throws `InvalidArgument`. Other calls that had instances there are told to try again, and the next starts a new process.

**Test.** `AgentCallTest.APlugInThatCrashesEndsNoServerAndFailsNoOtherCall`. The tests of a call that ends its server now
use a plug-in that kills its parent.

**Cost.** A round trip between processes for each object, and a copy of its value. A plug-in's global state belongs to one worker, and is lost in a crash.

**Tried and failed.** Nothing. Sending a heap's calls to one server at a time would not have stopped two programs.
