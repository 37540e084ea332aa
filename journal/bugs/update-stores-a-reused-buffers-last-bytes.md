# `update` stores a reused buffer's last bytes

**Found by** an independent, model-run test of the Python package.

**How it showed.** From a generator that read into one `bytearray`, 999 of 1,000 values were wrong.

**Cause.** A batch kept references, and encoded them when it was full.

**Fix.** Each item is encoded as it comes. `get_many`, `delete_many` and a dict's generators had the same fault. So had an append whose iterator refills a numpy buffer: a batch is now copied and released before the next is asked for. See [Python's calls](../python-calls.md).

**Test.** `test_an_iterator_may_use_its_buffer_again`, `test_an_iterator_may_use_its_buffers_again` and `AppendStreamTest.ABatchIsReleasedBeforeTheNextIsAskedFor`.

**Cost.** An append's iterator no longer runs while the last batch is being copied.
