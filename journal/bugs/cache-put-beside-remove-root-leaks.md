# A put or push beside `remove_root` leaked what it owned

**Found by** an independent, model-run test of the client library.

**How it showed.** Four threads put values with a `UniqueField` into a `Cache` while another removes the root. Some of their objects, nine in one run, stay allocated until `Heap::collect`. A later model-run test saw the same leak in `HashMap`, `Queue` and `List`.

**Cause.** `Catalog::free_container` refused calls only after it had freed what the values own. A put in between was stored, and then erased as plain bytes.

**Fix.** The heap counts the stores of owning values that are under way in each container. A removal first makes new ones throw `UsageError`, and waits for the others.

**Test.** `StoreBesideRemoval.*`.

**Cost.** Each store of a value with owning fields takes one of the heap's locks twice, and allocates twice. That was not measured.

**Tried and failed.** Nothing.
