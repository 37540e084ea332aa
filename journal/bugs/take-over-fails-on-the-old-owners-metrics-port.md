# `take_over` fails on the old owner's metrics port

**Found by** an independent, model-run test of published heaps, inspection and metrics in 0.7.0.

**How it showed.** An open with `take_over` and `metrics_listen` threw "Address already in use" on the owner's machine.

**Cause.** `open_metrics_port` waited for the port only with `ask_for_handover`.

**Fix.** It does so with either.

**Test.** `ServingTest.ATakeOverOpensWhileTheLastOwnerHasThePort`.

**Cost.** A port that some other program holds cannot be told from the old owner's. So `take_over` now waits for that too, where it was refused, and `ABadAddressIsRefusedBeforeTheHeapIsTakenOver` tries that port with a plain open.
