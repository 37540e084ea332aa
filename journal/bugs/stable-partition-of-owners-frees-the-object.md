# `std::stable_partition` of owning elements frees an object

**Found by** the model that fixed [the same for `std::sort`](std-sort-of-owners-frees-the-object.md), of which this is the rest.

**How it showed.** Outside `rearrange`, which is misuse, `std::stable_partition` freed an object in 9 of 150 random vectors, and
`std::stable_sort` in 2. 0.3.0 has the bug too.

**Cause.** They copy elements into a buffer, and assign them back. One that owns nothing can land on an owner that is still in the buffer.

**Fix.** Outside `rearrange`, every `=` on an element with owning fields throws `UsageError` before it writes. Only `store` and `update`
overwrite an owner. This replaces the checks for a moved-from stand-in and for one element assigned to another.

**Test.** `ElementRefTest.AnAlgorithmWithABufferFreesNoOwnerAndLosesNoElement`.

**Cost.** `v[i] = x` must become `v[i].store(x)`, and that shows only at run time. A compile error would also refuse the algorithms inside `rearrange`,
and those that only swap.

**Tried and failed.** Refusing to assign one element to another stops most such runs, but not one whose first write over an owner comes
from the buffer.

## Why `=` itself had to go

Up to that write, the library sees a read of the element and then `*it = Job{}`. A loop that looks at each job and then blanks it makes
the same calls with the same values, and would have to free the object. Moving a trivially copyable element runs none of the library's code.
So whatever keeps the object in the first program leaks it in the second, or refuses that program.

Overloads of these algorithms in `std` would miss `std::ranges::stable_sort`, and any template that is defined before farheap's headers.
