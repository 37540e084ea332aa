# A pipeline's destructor aborts

**Found by** reading the pipeline's code, and then a program on a real pool. No release had it.

**How it showed.** A pipeline with batches in progress ended in `std::terminate`, which lost the heap's unsaved writes, if it was
`thread_local`, if it outlived its thread, or if it was static and another thread called `exit`.

**Cause.** The destructor polled, which only the batches' thread may do. A `thread_local` pipeline ended after its thread's scheduler, and
so could find itself with another thread number.

**Fix.** The constructor makes the scheduler first. A destructor that cannot take turns takes the visits back, and makes them with the ordinary calls.

**Tests.** `PipelineEndingTest.AThreadLocalOneFinishesItsVisitsAsItsThreadEnds` and `OneThatOutlivesItsThreadFinishesItsVisitsAsItEnds`.

**A task of another live thread** cannot be taken from it, and ending its pipeline was still fatal. The task is now dismissed while it waits: its visit fails, and it touches nothing of the
pipeline again. Each such ending keeps about 50 B for good. `PipelineEndingTest.AVisitThatIsATaskOfAnotherLiveThreadFailsAndNeverRuns` shows it.
