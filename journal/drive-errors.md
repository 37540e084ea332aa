# A drive's error is a report

## The problem

An independent, model-run test of 0.7.0 lost data in eight ways with a flash drive that failed for a moment, hung, or had one bad page. They had two roots. The server judged its own drive, and exited, though it could not know whether its copies were the last. And a value that could not be read became zeros, which checkpoints and repairs took for the value's last state.

## The rule

The server only says what it sees, and the leader, which knows the other copies, decides. Invariant 4 of `flash_space.hpp` has it.

| State | Begins | Ends | Effect |
|---|---|---|---|
| Failing | 32 stretches fail in a row, or give errors with no pause of a minute | The record at which it began can be read | Nothing spills. An unread value is awaited, so readers and pulls are refused, and never given zeros. |
| Failed | That has lasted 5 s, or one read has | The same | The heartbeat says so. `Cover::is_sound` is then false, so the copies are replaced, and vouch for no other. |

Failed writes count for nothing but the stall that they already caused. Nothing is lost by them.

## Options

None was measured. The eight scripts were the test.

| Question | Chosen | Rejected on paper, and why |
|---|---|---|
| What does the server do? | It goes on serving. | Asking to stop, as on SIGTERM: it cannot be undone when the error passes. |
| What ends the state? | Reading the record that failed | Any sound read: with half of a stripe dead, the server would pass for a copy. |
| Which copies are doubted? | All of the server's. One is still pulled from if there is no other, which works for what is in RAM. | Only those with values on flash: a line in each heartbeat for each copy. |
| A few bad pages in a repair | The page carries a mark in the checksum. The fill copies all else first, and then asks the source again for 20 rounds, a second apart. It is not done meanwhile, so the pool is not healthy. | Keeping it in `put_off`: the pool would say healthy, and a page that stays bad would hold every later drain of that shard for ever. Refusing the page: the sound values behind it would stay on one copy, for 20 s each time. |
| A few bad pages in a checkpoint | It is given up, and the values are mended. | Waiting at the value: the copy could forget no tombstone meanwhile. |
| A full disk at SIGTERM | After 10 s it counts as failed, and that path asks the leader. | Opening the gate while the log could still resume: held messages might then come out of order. |

## What is left

- A page that fails for over 20 s, on a drive that gives other pages, with the other copy lost, leaves holes in the repair. The scrubber mends them if the page comes back.
- A checkpoint goes without a value after 30 tries, if the log has outgrown its bound too. By then neither live copy has given it. The other choice is to refuse every heap's writes on that server for good.
- A last copy on a drive with bad pages in 32 stretches is never repaired past them until the keys are written or erased. In 0.7 that server exited.
- A coordinator of 0.7 ignores the report.

A wrong guess: that two servers whose drives fail together would both keep their places. Their heartbeats come one after the other, so the first is ousted. Its copy is kept, and the newcomer pulls from whichever recovers.
