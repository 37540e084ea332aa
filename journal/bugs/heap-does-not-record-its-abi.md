# A heap did not record its programs' ABI

**Found by** reading the journal, which [admitted it](import-does-not-check-the-abi.md).

**How it showed.** It was not run on two kinds of machine. By reading, a `HashMap<int, char>` or any `long double` that x86-64 stored opened on AArch64 with no error, and so did one from a build with `-funsigned-char`. A field could also change between `long double` and `__float128`.

**Cause.** A layout gave a float only its size, and a number that is a whole key or value has no layout. The sign of a `char` in a struct was already compared.

**Fix.** A layout names the format of each float of 16 bytes. A root whose name has a `char`, `wchar_t` or `long double` gets an `abi` record, which `root()` and `migrate_root` compare. Both come from the program's own compilation. See [the decision](../layouts-of-stored-bytes.md).

**Test.** `StricterLayouts.ANumberThatWasStoredUnderAnotherAbiIsRefused`, which stores the other machine's tag.

**Cost.** One more record for such a root, and one more read when it is first opened.

**What is left.** A root of 0.7 takes the ABI of the first later program that opens it. The `abi` record has no mirror, so it is not checked while its shard is lost. A number inside a class that is vouched for, or inside `std::complex`, is not seen. `heap get` still prints a whole `char` with its own machine's sign.
