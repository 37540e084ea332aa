# A refused retirement gave away a paused owner's heap

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A program was paused while `tenant retire` ran with no `--force`, and was refused. `heap remove` then deleted its heap with no `--force`, and a plain open fenced it.

**Cause.** To see who comes back with the old key, nodes closed that key's connections. A paused program cannot dial again, and they were the only sign of it.

**Fix.** A node sends a program TLS's `close_notify`, and leaves the closing to the program. Programs of 0.5 act on that too. Until then the connection counts, and its host is pinged. A key that is really retired is still cut off at once.

**Test.** `RotationWithABareUser.OneThatIsPausedKeepsItsConnectionUntilItResumes`.

**Cost.** A second `retire` no longer goes on without a paused program. It takes `--force`. So it does while the kernel keeps the connection of a machine that has died.

**A test that was changed.** `AUserOfTheOldKeyThatIsSlowToReturnIsNamed` stood for a slow program by one that read nothing, which is a paused one. As `OneThatIsSlowToReturnIsNamed` it reads, and never dials again. Its checks are the same.

**Ruled out on reading.** A half close would leave nothing to ping the host with. Cutting at the program's next frame would never cut an idle connection.
