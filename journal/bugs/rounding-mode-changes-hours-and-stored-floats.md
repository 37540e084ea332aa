# A rounding mode changes hours and stored floats

**Found by** an independent, model-run test of the library beside a program's own settings.

**How it showed.** After `fesetround(FE_UPWARD)`, the hour of 22:13 was wrong, and a stored 0.3 read as 0.30000000000000004.

**Cause.** The kernels round by adding a constant, and a stored double is rebuilt by a division. Both need rounding to nearest, and ran with the caller's mode.

**Fix.** Each call of a frame that computes runs in a `DefaultFloats` scope, whose settings its threads inherit. The visitor of `for_each_batch` gets the caller's back. A scope in each kernel would have cost more, and missed sums and quantiles.

**Test.** `CallersStateTest.ARoundingModeChangesNoAnswer`.

**Cost.** Each call saves and sets the floating-point environment. That was not timed.
