# Floor of int64 changes it

**Found by** an independent, model-run test of an analyst's everyday use.

**How it showed.** floor() of an int64 column goes through a double, so 9007199254740993 becomes 9007199254740992, with
no error. In pandas 3, numpy.floor of an Int64 column is the same Int64 column. No floating-point operand is involved.

**Cause**, with lines as in 0.3.0: floor's only signature is float to float (src/agents/program.cpp:23), so the binder
converts (src/frame/query/binder.cpp:97-101).

**Fix.** The binder leaves an int64 as it is. The other operations that convert an integer give a float in pandas too.

**Test.** `QueryTest.FloorLeavesAnIntegerAsItIs`.

**Cost.** `floor` of an int64 has the type int64, where it had float64.

**Tried and failed.** Nothing.
