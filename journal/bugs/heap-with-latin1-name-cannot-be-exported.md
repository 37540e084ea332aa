# A heap whose name was not UTF-8 could not be exported

**Found by** an independent, model-run test of the wire protocol and surroundings.

**How it showed**: `Heap::open` took a Latin-1 name, but every command failed on it with a JSON error. By ID,
export opened the name with U+FFFD in it.

**Cause**: The operator's calls are JSON, which holds only UTF-8.

**Fix**: Such a name also travels in hexadecimal, in arguments and answers alike.

**Test**: `HeapNames.ThatAreNotUtf8WorkInEveryCommand`.

**Cost**: None.

**Tried and failed**: Refusing such names was not tried: it would lock out heaps that exist.
