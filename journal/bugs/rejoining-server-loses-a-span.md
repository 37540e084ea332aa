# A server that rejoined nine times lost the record of a copy

**Found by** reading the code.

**How it showed.** In a repair that could not end, two servers took turns beside the survivor, and writes were saved
in each turn. When the survivor died the shard was lost, though the two held every write between them.

**Cause.** To bound the record, a server's ninth span pushed out an earlier one, which left a gap in the epochs.

**Fix.** No span is thrown away. The bound is on admission: a server with eight spans replaces only a member that is
proved gone or forgotten.

**Test.** `LastCopy.StaysOnRecordHoweverOftenItsServerLeavesAndRejoins`.

**Cost.** When every spare server has had eight turns in one repair, saving waits for a silent member.

**Tried and failed.** Nothing.
