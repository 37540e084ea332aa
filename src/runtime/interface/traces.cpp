#include "runtime/interface/traces.hpp"

#include <algorithm>
#include <mutex>
#include <new>
#include <string>

#include "runtime/interface/caller.hpp"
#include "runtime/interface/space.hpp"

namespace farheap {
namespace {

constexpr std::size_t kMostTracedContainers = 64;

void add_counts(TraceCounts& sum, const TraceCounts& more) {
  sum.round_trips += more.round_trips;
  sum.objects += more.objects;
  sum.waited += more.waited;
}

}  // namespace

Trace::Trace() : log_(std::make_shared<runtime::TraceLog>()) {
  runtime::Caller::current().traces().begin(log_);
}

std::vector<TraceCounts> Trace::containers() const { return log_->rows(); }

TraceCounts Trace::total() const {
  TraceCounts total;
  for (const TraceCounts& row : containers()) add_counts(total, row);
  return total;
}

namespace runtime {

void TraceLog::add(std::string_view container, const TraceCounts& counts) {
  const std::lock_guard lock(lock_);
  auto row = std::ranges::find(rows_, container, &TraceCounts::name);
  if (row == rows_.end()) {
    if (rows_.size() <= kMostTracedContainers)
      rows_.push_back({std::string(rows_.size() < kMostTracedContainers ? container : "(others)")});
    row = rows_.end() - 1;
  }
  add_counts(*row, counts);
}

std::vector<TraceCounts> TraceLog::rows() const {
  const std::lock_guard lock(lock_);
  return rows_;
}

void Traces::begin(const std::shared_ptr<TraceLog>& log) {
  forget_ended();
  logs_.push_back(log);
}

void Traces::add(std::string_view container, const TraceCounts& counts) noexcept try {
  forget_ended();
  for (const auto& each : logs_) {
    if (const auto log = each.lock())
      log->add(container.empty() ? "(internal)" : container, counts);
  }
} catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch)
}

void Traces::forget_ended() {
  std::erase_if(logs_, [](const auto& log) { return log.expired(); });
}

TracedWait::TracedWait(const Space& space, std::uint64_t round_trips)
    : space_(space), round_trips_(round_trips) {
  if (running_caller == nullptr || !running_caller->traces().any()) return;
  traces_ = &running_caller->traces();
  started_ = Clock::now();
}

void TracedWait::end() noexcept {
  traces_->add(space_.name(), {.round_trips = round_trips_, .waited = Clock::now() - started_});
}

}  // namespace runtime
}  // namespace farheap
