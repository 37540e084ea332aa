# A query over text killed every server

**Found by:** An independent, model-run test of the dataframes.

**How it showed:** Four programs ran a group-by that maps 50 codes to messages with `if_else`. All
three servers were killed at their memory limit, and another heap got `DataLost`.

**Cause:** Each text constant and each `if_else` was a column of 4,096 texts, and the server charged
for none of them. A call that had lost its server was then sent to the other copy.

**Fix:** A text constant is held once, and a choice between texts holds only where each row comes
from. Blocks are evaluated in slices of 1 MiB of registers. `PlanCost` bounds what an object can
take, and the agent has that charged first, or declines the object. An agent call runs on one server
at a time. If that one dies, the program finishes the call, or it waits until every shard has two
copies and is sent once more.

**Test:** `QueryMemoryTest.*`, `AgentJobTest.AQueryDeclinesAnObjectThatItHasNoMemoryFor`,
`AgentCallTest.ACallThatEndsAServerIsFinishedInTheProgram` and
`AgentCallTest.ACallThatOnlyServersCanRunWaitsForTheRepairAndIsRepeatedOnce`.

**Cost:** An agent call waits for a silent server for 1 s, not 50 ms, and then fetches its objects.
A plug-in call with no keys waits for the repair, and throws `Unavailable` if none is possible in
time. A server that is short of memory leaves queries to the program.

**Tried and failed:** Nothing.
