# One node with the wrong secret denied every open

**Found by** an independent, model-run test of the wire protocol and surroundings.

**How it showed**: A server came back with the wrong secret file, and programs with the right key got
`AccessDenied` from `Heap::open`. A coordinator that was first in the list did the same.

**Cause**: Any one link's refusal failed the open.

**Fix**: A server that refuses a client is unreachable, since a coordinator has accepted the key. Among
coordinators a refusal is final once all have refused, or at the timeout if none has accepted. Wrong
protocols, and the operator's commands, follow the same rule.

**Test**: `WrongSecret.*`.

**Cost**: With a wrong key and one coordinator down, `AccessDenied` comes at the timeout instead of at once.

**Tried and failed**: Nothing.
