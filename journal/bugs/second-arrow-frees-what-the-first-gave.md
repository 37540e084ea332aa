# A second `->` freed what the first gave

**Found by** an independent, model-run test of the client library. 0.3.0 has it too.

**How it showed.** Given `auto&& order = orders[i]`, a loop over `order->items` that read `order->price` summed freed memory.

**Cause.** A stand-in had one place for its copy, and each `->` made a new copy there.

**Fix.** It gives the same copy while the element's bytes are the same, and keeps the older copies until it ends.

**Test.** `ElementRefTest.WhatAnArrowGaveOutlastsTheNextArrow`.

**Cost.** For a type that is not flat, one more allocation for each copy. A named stand-in [can hold each version](stand-in-keeps-each-changed-string.md) that it has shown, twice over.

**Tried and failed.** Nothing.
