# Atomic pointer passes the address check

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** A type with a `std::atomic<T*>` is accepted, and its address is stored.

**Cause,** from reading. A class that cannot be moved is never probed for addresses (include/farheap/detail/addresses.hpp, `shows_address`), and a standard class is not opaque unless it wraps a class of the program's (`kWrapsProgramsType` in storable.hpp).

**Fix.** None yet. One to try: Judge `std::atomic<T>` by its `T`, for addresses and for the layout of what a `Ptr` in it leads to.

**Test.** `tests/known_bugs/atomic-pointer-passes-the-address-check`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
