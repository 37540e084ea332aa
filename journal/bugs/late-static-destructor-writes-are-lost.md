# A late static destructor's writes are lost

**Found by** an independent, model-run test of how programs end.

**How it showed.** A shared library's static logger pushes its last lines after `exit(0)`. Each push returns, none is saved, and the status is 0.

**Cause.** The loader runs such destructors after the library's exit handler.

**Fix.** A write after the last flush registers that handler again before it is made. If the C library accepts no more handlers, the process prints why and ends with 74.

**Test.** `LastFlush.OfAnExitIsRepeatedForLateWrites`.

**Cost.** One more flush for each exit handler that writes so late.

**Tried and failed.** Nothing.
