# A value that was moved out of an `Owned` lost its objects

**Found by** an independent, model-run test of the library.

**How it showed.** `batch.push_back(std::move(*job))` freed 100 of 100 payloads.

**Cause.** A field's move is a copy, so the `Owned` still had the fields.

**Fix.** Fields have [a real move and a destructor](../fields-that-move.md).

**Test.** `MovedFieldsTest.OneThatIsMovedOutOfAnOwnedOutlastsIt`.

**Cost.** That of the new field.

**Tried and failed.** Refusing `*` on a named `Owned`, which missed a member that was moved through `->`.
