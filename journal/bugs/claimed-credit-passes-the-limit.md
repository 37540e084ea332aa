# Claimed credit takes a full pool past its limit

**Found by** a full-pool chaos run, and by the simulator with no margin on the limit, in about one full-pool seed of 200.

**How it shows.** A full pool holds more than its capacity less the repair headroom. Nothing is lost, but a repair then has less room.

**Cause.** A write that was paid for must be saved, so a server grants a claim whatever its allowance. The claim may be for credit that
lapsed while the owner was cut off, and was sold again, or that was spent on one member while the other was out of reach.

**Test.** `DirtyCredit.KnownBugIsSoldAgainWhileItsOwnerIsCutOff`, which is expected to fail. The random simulation allows a 64th of a server.

**Tried and failed.** While a member was out of reach, the owner paid twice on the other. That left about one seed in 5,000, but the leader
counts the missing copy too, so `PoolFull` came at half of a quota. Paying twice only until a leader had answered left one in 600.

## Why it stays open

An owner that is cut off looks like one that has crashed. Its credit must be sold again, or a crashed program would hold room until its heap
was next opened. If it does return, P4 forbids dropping what it has paid for. So the limit yields, by at most what such owners had dirty.
