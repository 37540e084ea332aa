# An exit handler read the destroyed list of pause points

**Found by** `ForkTest.WaitsForAnEndingThreadThatIsChangingTheExitHandlers`, whose child crashed in 12 of 1,269 runs on a busy machine. It takes an installed pause action, so only tests met it.

**Cause.** The list was a static object, which the exit destroyed before the handler that saves heaps passed a pause point.

**Fix.** The list is never destroyed. The test is unchanged, and it cost nothing.
