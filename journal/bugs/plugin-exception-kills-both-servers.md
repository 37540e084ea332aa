# A plug-in's exception killed both copies

**Found by:** An independent, model-run test of the wire protocol and agents.

**How it showed:** A plug-in threw a struct of its own. The server aborted, and so did the one that
got the retry.

**Cause:** Only `std::exception` was caught. The server also used `dynamic_cast` on a plug-in's
agent, which crashes if that was built with `-fno-rtti`.

**Fix:** Every entry into a plug-in catches everything, and built-in agents are known by name. The
call is [never repeated at a last copy](query-text-kills-servers.md).

**Test:** `AgentJobTest.WhateverAPlugInThrowsFailsThatCallAlone`. The plug-in of `AgentCallTest` has
no type information.

**Cost:** None.

**Tried and failed:** Nothing.
