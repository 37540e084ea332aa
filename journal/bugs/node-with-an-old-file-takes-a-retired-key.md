# A node with an old file took a retired key

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A server restarted with its secret file from before a retirement. The pool took it in, and the retired key fetched values.

**Cause.** Each node believed only its own file.

**Fix.** Nodes [tell each other](../key-rotation.md#nodes-that-are-behind) the latest step that they know of. A server hears it before it is given anything to serve.

**Test.** `Rotation.NodesThatStartWithAnOldFileRefuseARetiredKey`, `AServerThatStartsWithAnOldFileRefusesARetiredSecret` and `KeyringTest`.

**Cost.** One small message each way on a link, and again at each step.

**Tried and failed.** Nothing.
