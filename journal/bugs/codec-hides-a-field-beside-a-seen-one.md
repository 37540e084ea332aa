# A field that a codec hid beside a seen one lost its object

**Found by** an independent, model-run test of [fields that move](../fields-that-move.md).

**How it showed.** The store succeeded, and the local value's end freed the stored object.

**Cause.** Only the codecs of types that show no field were watched.

**Fix.** A value with its own list or codec is encoded once more after its fields are adopted. The store throws `UsageError` if that meets a field which still has a claim.

**Test.** `MovedFieldsTest.OneThatItsClassOmitsIsRefused`.

**Cost.** That second encoding. Not measured.

**Tried and failed.** Nothing.
