# A paused server's sound copy was erased beside corrupt members

**Found by** an independent, model-run test of the core.

**How it showed.** One server had corrupt values, and the other was paused for 8 s. The repair copied the corruption, and the
paused copy was erased when it woke. The keys were lost with no death.

**Cause.** A fill gave an ousted copy 2 s, and then forgot what it had not mended.

**Fix.** The fill still ends, but hands that damage to one that only mends, which asks for as long as the copy is on record. Its
server says so in its heartbeats (`src/protocol/damage_note.hpp`), and the leader keeps the shard's ousted copies meanwhile.

**Test.** `SoundCopyAsleep.*` in the simulator.

**Cost.** Such a shard keeps its tombstones and does not move until the silent server is back, proved gone or forgotten.

**Tried and failed.** Making the fill itself wait was ruled out on reading: one corrupt object would leave a whole shard with one copy.
