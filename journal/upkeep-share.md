# What saving costs a query, and a thread's share of upkeep
