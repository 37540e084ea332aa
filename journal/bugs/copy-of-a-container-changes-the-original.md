# Copy of a container changes the original

**Found by** an independent, model-run test of the client library.

**How it showed.** Emptying `auto rest = root`, or a by-value parameter, emptied the root.

**Cause.** A copy of a handle shared the elements.

**Fix.** [Handles only move](../handles.md), and `share()` gives another.

**Test.** `Refused.COPIED_HANDLE`, `CAPTURED_HANDLE` and `ASSIGNED_HANDLE`.

**Cost.** Programs that copy handles must change.

**Tried and failed.** Nothing.
