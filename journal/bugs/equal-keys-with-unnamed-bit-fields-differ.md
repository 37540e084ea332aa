# Equal keys with unnamed bit-fields had different bytes

**Found by.** An independent, model-run test of backups and stored types.

**How it showed.** With GCC, a key that was put from reused memory was not found by an equal one.

**Cause.** GCC 12 says that such a type has unique object representations.

**Fix.** The unused bits are cleared in keys and in parts, with a mask from `__builtin_clear_padding`. All
containers now get key bytes from one function.

**Test.** `StorableTest.UnnamedBitFieldsAreNoPartOfAKey`.

**Cost.** One test of a static flag for a key that is a class.

**Tried and failed.** Refusing such keys, as Clang does, would have left stored maps with no program that can
open them.
