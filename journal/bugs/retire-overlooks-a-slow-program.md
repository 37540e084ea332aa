# `retire` overlooks a program that is slow to return

`retire` cut the old key's connections, waited 2 s, and took silence for consent. A program that was stopped or starved for that long
was shut out with no `--force` and no warning, though the command had just seen it. Found by reading.

It now waits, up to `--timeout`, until each process that it cut is connected again, and is refused, naming them, if some are not.
A process that ended meanwhile costs one refusal. The 2 s remain only for a process whose heaps use different key files, since a node
cannot tell those apart.

Test: `Rotation.AUserOfTheOldKeyThatIsSlowToReturnIsNamed`.
