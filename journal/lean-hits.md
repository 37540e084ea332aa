# Lean hits

## The problem

A hit took 28 to 30% of the main job's time with tasks, and about 20% with pipelines. A prototype's cost less than half as much. The plan was one lock, the gate entered once a turn,
one test for all rare cases, and prefetching in a rolling window.
