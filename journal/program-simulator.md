# Simulating whole programs

**Problem.** Half of all bugs were in the runtime and the containers, which the simulator did not run.
