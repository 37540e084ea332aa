# Address of named element is the proxy

**Found by** an independent, model-run test of the client library.

**How it showed.** `write((char*)&r, sizeof(Record))` in an `auto&` loop wrote addresses.

**Cause.** The loop's variable was a proxy.

**Fix.** An iterator gives the record itself, and a slot refuses `&`.

**Test.** The two uses of `std::memcpy` in `tests/statements/statements.txt`.

**Cost.** None known.

**Tried and failed.** Nothing.
