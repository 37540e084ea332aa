# A copy that a large group reads dangles

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** A group's body read 300 values with plain calls, beside a writer, and returned a copy of the last. In about one group of 400 its field led to a freed object.

**Cause.** Past a share of the budget, a plain read copies the bytes and keeps no pin. The fields name their objects only when they are decoded, and a put in between frees them. A group that changes nothing never looked again after its last read.

**Fix.** A body that has named an object, and has read with no pin, ends only if all that it read is still unchanged. Otherwise it runs again.

**Test.** `ShownFieldsTest.ACopyThatALargeGroupReadsWithNoPinDoesNotDangle`. The script had no dangling copy in 23,485.

**Cost.** Such a body also runs again for a change that comes after its last read.
