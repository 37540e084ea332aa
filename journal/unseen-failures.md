# Who hears of a failure that nobody waits for?

Tasks, operations and batches store their errors until the program asks. In 0.5 each destructor threw away what it held, so five kinds of ordinary program lost writes and exited with 0.

| Option | Verdict |
|---|---|
| Throw from the destructor | It is the promptest, but it terminates inside `std::optional`, a container or a coroutine's frame. |
| Throw the same error from the next flush | A loop that repeats a flush on `Unavailable` would swallow it. |
| A list for each heap | A task may use any heap, or none. |
| One list for the process, and a type of its own | Chosen. The others were reasoned about, and not built. |

The list keeps a count and the first error. A flush or a close takes it, and the exit prints what is left. With several threads, the one that is told need not be the one that dropped the error.

| What ends | Reported |
|---|---|
| A `TaskGroup` with an error | Yes, of any type, since the task may have stopped before a write. Not if another exception is unwinding the group's scope: the usual loader gets one `PoolFull` from `wait`, while its other tasks fail alike. |
| A `Pipeline` with a failed update | The same. `BusyOwnerTest` showed the need: its first failed batch throws, and the others fail as the pipeline unwinds. |
| A dropped write or call | It goes on, and is reported if it fails. |
| A dropped batch | It must end at once, since its notes may point into the coroutine that has gone. It is reported if an update was not made. |
| A read | Only for `Fenced`, which is also the news that earlier writes are lost. |

`ErrorsUnheard` stays. It marks errors that the library's own clean-up swallows, about writes that are not the program's.
