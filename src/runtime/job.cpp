#include "runtime/job.hpp"

#include <chrono>

namespace farheap::runtime {
namespace {

constexpr Duration kDozeTime = std::chrono::milliseconds(20);

}  // namespace

void JobList::add(Job& job) {
  remove(job);
  if (!job.retired_) listed_.push_back({&job, Clock::now()});
}

void JobList::retire(Job& job) {
  job.awake_ = true;
  job.retired_ = true;
  remove(job);
}

void JobList::remove(const Job& job) {
  std::erase_if(listed_, [&](const Listed& listed) { return listed.job == &job; });
}

// A job stays listed for a while after its flag is lowered, so a waker that saw the flag just
// before that is not missed.
bool JobList::step(Instant now) {
  bool worked = false;
  std::erase_if(listed_, [&](Listed& listed) {
    auto& [job, last_active] = listed;
    const Job::Progress progress = job->step(now);
    worked = worked || progress == Job::Progress::kWorked;
    if (progress != Job::Progress::kIdle) last_active = now;
    if (now - last_active < kDozeTime) return false;
    if (!job->awake_.exchange(false)) return true;
    last_active = now - kDozeTime / 2;
    return false;
  });
  return worked;
}

}  // namespace farheap::runtime
