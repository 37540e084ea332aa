# Plain reads in a group saw half of another

**Found by** an independent, model-run test of the library.

**How it showed.** Beside transfers, a body that read two accounts with `map.get` saw a total that never was, before it was run again.

**Cause.** To spare `noexcept` readers, a plain read hid the exception that starts the body again, and gave the present value.

**Fix.** A plain read waits briefly before the group lets go of anything. An overtaken body then reads on only while its objects are unchanged. See [the decision](../reads-in-groups.md#what-a-plain-read-holds).

**Test.** `ReadInGroupTest.NeverSeesHalfOfAnotherGroup`.

**Cost.** A plain miss keeps the group's objects for up to 20 ms. Where the body would have seen a mix, the read throws, which ends a `noexcept` reader's process.

**Tried and failed.** Nothing.
