# A paused owner lost its heap once its socket filled

**Found by** an independent, model-run test of the core.

**How it showed.** A program was paused while servers restarted. The records of the moves filled its socket, and a plain open then took its heap.

**Cause.** Its host counted as alive only while it had acknowledged every byte.

**Fix.** `Connection::host_answers` asks the kernel whether the last packet, be it a probe of a closed window, has had an answer.

**Test.** `ConnectionTest.TheHostOfAPeerThatReadsNothingAnswersThoughItsSocketIsFull`.

**Cost.** Probes of a closed window come up to two minutes apart. A machine that dies in that state can hold its heap from a plain open for so long.

**Tried and failed.** Nothing.
