# An exit deadlocked with a pop, and lost pushes

**Found by** an independent, model-run test of the library.

**How it showed.** A program called `exit` during a 3 s outage, while another thread popped jobs with owning fields. The exit hung for the timeout, and 99 pushes that had returned were lost.

**Cause.** The pop saved an object's mark under a lock that the flush needs, and had not entered the gate. So the exit parked it there.

**Fix.** `OwnerMarks::open_change` enters the gate before it locks.

**Test.** `ExitBesidePopTest.SavesEarlierPushes`.

**Cost.** One more passage of the gate for each move. Not measured.

**Tried and failed.** Nothing.
