# A free that failed in the background was dropped in silence

**Found by** an independent, model-run test of the containers.

**How it showed.** A process with a budget of 16 MiB cleared a vector whose element owned an object of 20 MiB, with
owning fields. `clear()` and `close()` succeeded, and the objects stayed in the pool.

**Cause.** The background task dropped any claim whose end threw anything but `Unavailable`.

**Fix.** It notes the failure. The next `flush()` or `close()` does its work, and then throws an `Error` that names the
object and the cause. A destructor or the exit prints it. A free that meets a lost shard counts as a write to that
shard, so the flush throws `DataLost`. The objects are still left to `Heap::collect`: to find what one owns is to read
it, which would break the budget.

**Test.** `FailedFreeTest.*`.

**Cost.** A flush or a close may throw, once, where it used to return.

**Tried and failed.** Nothing.
