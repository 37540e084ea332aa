# Atomic pointer passes the address check

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** A type with a `std::atomic<T*>` is accepted, and its address is stored.

**Cause.** A class that cannot be moved was not probed for addresses, and a standard class needs no vouching.

**Fix.** A `std::atomic` is judged by its value. The layout also has what an atomic `Ptr` leads to. A stored layout that lacks it is accepted, and the first opening adds it.

**Test.** `Refused.ATOMIC_ADDRESS` and `StricterLayouts.WhatAnAtomicPointerLeadsToIsSeen`.

**Cost.** A program that means to store such an address must vouch for the type, and its root then opens as before.

**Tried and failed.** Nothing.
