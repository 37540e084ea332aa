# A failed update spares a copy by where it came from

## The problem

[An object lives while any field names it](fields-keep-their-objects.md), so a copy can be all that keeps an object. A failed update ends the fields in its value.
It spared a copy's object only if it could find that object's last claim, among the inherited ones or its own caller's releases. But a claim can be in many other places on its way to its end.
One known bug had it in the background. Reading for the others gave these, and each was shown by a test before the fix:

| The claim was | What happened |
|---|---|
| In the background | The object was freed, and the update threw its own error, which invites a retry. |
| Inherited, but another reader had a copy too | The object went with that reader's copy. |
| Inside an owner that the callback had erased, or a temporary that it had ended | It was freed after the update. |
| Still stored | The moved vector was lost in silence, and the object went with the element's later erasure. |
| Beside a new object, which the callback had given the copy, or had written an older field into | It went with the new object. |

## Options

Only the last was built. The others fell on paper.

| Option | Why or why not |
|---|---|
| Wait for the background | The update holds a write pin, and the pool may be down, which is the likeliest reason for its failure. |
| Hand the copies to the background, which spares them if they inherit | It leaks nothing, but the update has thrown its own error by then, and the retry stores an empty vector. |
| Spare if any free is under way | The error would depend on other threads, and the claim has more hiding places than the queue. |
| Spare every copy that is its object's last name | `slot.style = styles.at(k)` and a throw would leak, and turn `Unavailable` into `UsageError`. |
| Ask where the copy came from, and never look for the claim | Chosen. It depends only on what the callback did. |

Each entry in the table of local fields has two times: when it was made, which a move keeps, and when its object was read, which a copy keeps too.
A copy that is older than the update was moved in, and is spared unless it goes back to its variable. One that the callback made is spared only if it is the last name,
and its source was older or the callback has let go of something that may own the object. `update_copies.hpp` has the rule.

To spare it, the update puts its object in doubt while it still names it. That needs no claim and no pool, and every free looks for a doubt after it has looked for names.
It replaced both searches for the claim.

## Costs

- An object that is spared so stays until `collect`, even if its element was never erased, or a pointer adopts it. The update says so, with its ID.
- An entry grows from 40 to 56 B. Each copy reads the updates' clock, and each update walks its fields once more. Neither has been timed.

## What else the reading found

| Bug | Fix |
|---|---|
| A field that had been moved within the value got its object "back", and freed it as the value ended. | The value's own fields, null ones too, are no sources. |
| When a later field was refused, an earlier one went back without its claim, which was spared. | An adopted field goes back only as the change is undone. |
| A `Vector::read` that threw left fields that named nothing, and so could dangle. | It makes them null. |
| An object could become unique while a scan held a copy of its `SharedField`. | That check searches the scans too, as a free does. |
| `load` of a class with a `Codec` that cannot be moved gave a copy that named nothing. This was only read, and seen to compile. | It does not compile. |
