# A miss with no shared state
