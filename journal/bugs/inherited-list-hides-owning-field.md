# An inherited `for_each_owned` hid a field

**Found by** an independent, model-run test of the library.

**How it showed.** A derived class added a `UniqueField`. Its objects outlasted `clear()`, and `exchange` on a copy freed the stored value's.

**Cause.** The base's list passed for the class's own.

**Fix.** The type of `&T::for_each_owned<V>` names the class that declares it. If that is a base, and the class has room for a field beside it, the class does not compile.

**Test.** The assertions on `Mail` in `tests/containers/rightful_frees_test.cpp`.

**Cost.** A class that adds 16 bytes or so of other members must also write a list.

**Tried and failed.** Nothing.
