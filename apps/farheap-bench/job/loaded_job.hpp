// The main job on farheap, loaded and warm, for scenarios that then do something else to it.
#pragma once

#include <fmt/format.h>

#include "harness/rig.hpp"
#include "job/farheap_store.hpp"
#include "job/job.hpp"

namespace farheap::bench {

/// It keeps a core for an observer.
struct LoadedJob {
  LoadedJob(const Rig& rig, const Mix& mix)
      : bookkeeping(rig.data_bytes), job(store, bookkeeping.versions(), {.observer = true}) {
    const Instant began = Clock::now();
    job.load();
    flat_out_per_s = job.warm_up(mix, rig.cap_bytes);
    note(fmt::format("loaded {} keys and warmed up in {:.1f} s", job.checker().keys(),
                     to_seconds(Clock::now() - began)));
  }

  /// Checks every key, and returns all the wrong answers so far.
  std::uint64_t finish() {
    job.check_every_key();
    return job.checker().wrong();
  }

  Bookkeeping bookkeeping;
  FarheapStore store;
  Job job;
  double flat_out_per_s = 0;
};

}  // namespace farheap::bench
