// Checks a whole table by a scan, which carries far more keys in a packet than lookups do.
#pragma once

#include "job/farheap_store.hpp"
#include "job/job.hpp"

namespace farheap::bench::big_heap {

/// The table must have each key once, with the right value, and nothing else.
void check_by_scan(const FarheapStore::Table& table, Checker& checker, const Crew& crew,
                   const Job::Progress& progress);

}  // namespace farheap::bench::big_heap
