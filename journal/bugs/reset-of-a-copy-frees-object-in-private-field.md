# `reset()` on a copy freed the object of a private field

**Found by** a model-run test of owning fields.

**How it showed.** A class kept a `UniqueField` privately, and had no `for_each_owned`. `reset()` on a copy from `get` freed the stored object.
Erasing the value freed nothing.

**Cause.** The store never saw the field, so its ticket stayed good, and every copy carried it.

**Fix.** Such a class does not compile, in a root or anywhere else, and vouching for its layout does not waive that.
[Seen whole, or vouched for](../seen-or-vouched-for.md) says how a private field is found.

**Test.** `Refused.HIDDEN_OWNER`, and the assertions in `vouching_test.cpp`.

**Cost.** One line for each such class. A program that has stored copies of one in several places must not list its fields, since each
copy would then free the object. It says `kLeavesOwnedToCollect`.
