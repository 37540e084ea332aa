# A consumer that polls an empty queue delays each push

**Found by** a model-run test of the installed release.

**How it showed.** With both threads on one core, the median `push_back` took milliseconds. A `std::deque` under a `std::mutex` took about 4 µs.

**Cause.** An empty pop holds the lock of the queue's ends, which is not fair. The pusher yields, and the poller takes it again for a whole time slice.

**Fix.** A pop of an empty sequence takes no lock.

**Test.** `SequenceTurnsTest.APopOfAnEmptyQueueTakesNoLock`.
