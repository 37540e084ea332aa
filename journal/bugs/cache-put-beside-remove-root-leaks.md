# A put or push beside `remove_root` leaks what it owns

**Found by** an independent, model-run test of the client library.

**How it showed.** Four threads put values with a `UniqueField` into a `Cache` while another removes the root. Some of their objects, nine in one run, stay allocated until `Heap::collect`. A later model-run test saw the same leak in `HashMap`, `Queue` and `List`.

**Cause.** From the code: `Catalog::free_container` refuses calls only after it has freed what the values own. A put in between is stored, and then erased as plain bytes.

**Fix.** None yet, and none was tried.

**Test.** `tests/known_bugs/cache-put-beside-remove-root-leaks`, which is expected to fail. It covers only `Cache`.
