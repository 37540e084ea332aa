// The main job on each store: what has to be started, and what is done to it along the way.
#pragma once

#include "harness/report.hpp"
#include "scenarios/main_job/measurement.hpp"

namespace farheap::bench {

Report main_job_on_farheap(const MainJobOptions& options);
Report main_job_on_memcached(const MainJobOptions& options);
Report main_job_in_ram(const MainJobOptions& options);

}  // namespace farheap::bench
