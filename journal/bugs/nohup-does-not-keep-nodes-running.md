# Nohup does not keep nodes running

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A coordinator under `nohup` stops on SIGHUP.

**Cause,** from reading. StopSignal (apps/farheap/stop_signal.hpp:19-24) blocks SIGHUP and reads it from a signalfd. A blocked signal is queued even if the process inherited it as ignored.

**Fix.** None yet. One to try: Leave an ignored SIGHUP ignored.

**Test.** `tests/known_bugs/nohup-does-not-keep-nodes-running`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
