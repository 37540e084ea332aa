# Fields that a guard shows, or a group has read

## The problem

The manual says that an object lives while any field names it. Independent, model-run tests of 0.7.0 found four ways round that:
[a read guard](bugs/put-under-a-read-guard-frees-what-the-guard-shows.md), [a large group](bugs/copy-read-in-a-large-group-dangles.md),
[a remote holder](bugs/storing-a-copy-fails-once-its-holder-was-evicted.md) and [a close](bugs/close-frees-what-a-live-copy-keeps.md).
The first two break one rule of `local_claims.hpp`: a reader names its objects under a pin that every removal waits for, or finds the element unchanged afterwards.

## A read guard

The costs are from earlier figures and from reading. Only the last option was built.

| Option | Verdict |
|---|---|
| Name every field as the guard is taken | A guard on a vector of 10,000 fields would take about a millisecond, and a megabyte outside the budget, to read one element. |
| List the guard's bytes, and have each free search all that are listed | A free would cost the size of every open guard. Replacing a large vector under its own guard would be quadratic. |
| Hang the names on the core's snapshot | The core does not know types, and learns that a snapshot has ended only when somebody next looks. So the free would come at no known time. |
| Refuse the holder's write | It breaks the promise that a holder's writes go to a copy. |
| Name them only when the pin stops protecting them | Chosen |

A pin stops protecting in two ways. It may be on a copy from the start, which the pin can tell. Or its holder writes, and every write that can remove a claim begins in `OpenValue::replaces`.
By then the object has moved to a new entry, so the guard is found by its holder and its bytes. Two objects with equal bytes only make it name what it shows a little early.

## A group

Keeping the pin until the value is decoded would need the type in the core's read. Looking again at the end of every group would run large groups again for no reason, and after eight runs they pin all that they read.
So only a body that has named an object looks again.

## A close

Release 0.7 freed what only copies kept, on purpose: `Job job = ...; put(k, job); erase(k); close();` then leaked nothing, and threw nothing. But the same program with `take` got an error and kept its object, and the manual described only that.
A leak can be collected and a free cannot be undone, so the manual's rule stands.
