#include "frame/query/memory_line.hpp"

#include <atomic>
#include <chrono>
#include <memory>
#include <mutex>
#include <utility>

#include "base/clock.hpp"
#include "base/fork.hpp"
#include "base/pause_point.hpp"
#include "farheap/task.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::frame {
namespace {

/// Each uses every core, and the second fills the first's pauses.
constexpr int kQueriesAtOnce = 2;
constexpr std::uint64_t kMostTimesLarger = 4;
constexpr auto kTimeBetweenLooks = std::chrono::milliseconds(2);

// A program that sets either option shares out the machine itself. A map's size is not known, and
// what the caller holds could be in an earlier query's way.
bool may_stand_in_line(const Job& job, const QueryOptions& options) {
  return options.memory_bytes == 0 && options.threads == 0 && !job.source.is_map() &&
         runtime::Caller::current().group() == nullptr &&
         runtime::Caller::current().write_pins() == 0 &&
         !unwrap(job.source.space).heap().is_guarded_by_caller();
}

}  // namespace

struct PlaceInLine::Line {
  std::mutex mutex;
  std::list<Query> queries;
  std::atomic<std::uint64_t> departures{0};
};

PlaceInLine::PlaceInLine(Job& job, const QueryOptions& options, const Job* other)
    : job_(job), options_(options) {
  if (!may_stand_in_line(job, options) || (other != nullptr && other->source.is_map())) return;
  line_ = &per_process<Line>();
  const Query query{&unwrap(job.source.space).heap().budget(),
                    job.parts() + (other != nullptr ? other->parts() : 0)};
  const std::lock_guard lock(line_->mutex);
  place_ = line_->queries.insert(line_->queries.end(), query);
}

PlaceInLine::~PlaceInLine() {
  if (line_ == nullptr) return;
  const std::lock_guard lock(line_->mutex);
  line_->queries.erase(place_);
  ++line_->departures;
}

bool PlaceInLine::should_wait() const {
  if (line_ == nullptr || has_waited_) return false;
  const std::lock_guard lock(line_->mutex);
  int ahead = 0;
  for (auto other = line_->queries.begin(); other != place_ && ahead < kQueriesAtOnce; ++other) {
    if (other->budget == place_->budget && other->parts <= kMostTimesLarger * place_->parts)
      ++ahead;
  }
  return ahead == kQueriesAtOnce;
}

// It gives up, and spills, once the line has stood still for half of the heap's timeout.
void PlaceInLine::wait() {
  std::shared_ptr<PoolAllowance> pool = std::exchange(job_.resources, {}).pool;
  pause_point("query.waits_for_memory");
  const runtime::Space& space = unwrap(job_.source.space);
  Instant moved_at = Clock::now();
  for (std::uint64_t seen = line_->departures;
       should_wait() && Clock::now() - moved_at < space.heap().timeout() / 2;
       sleep_for(kTimeBetweenLooks)) {
    options_.stop.check();
    space.check_open();
    const std::uint64_t departures = line_->departures;
    if (std::exchange(seen, departures) != departures) moved_at = Clock::now();
  }
  has_waited_ = true;
  allot_resources(job_, options_);
  job_.resources.pool = std::move(pool);
}

}  // namespace farheap::frame
