#include "containers/ownership/background_flush.hpp"

#include <utility>

#include "farheap/errors.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::containers {

BackgroundFlush::Result BackgroundFlush::request() {
  Result result;
  {
    const std::lock_guard lock(mutex_);
    if (!next_) next_ = std::make_shared<std::atomic<Outcome>>(Outcome::kPending);
    result = next_;
    if (std::exchange(running_, true)) return result;
  }
  heap_.catalog().spawn_chore([self = shared_from_this()] {
    while (const auto outcome = self->take_next()) *outcome = self->flush();
  });
  if (!heap_.catalog().is_stopped()) return result;
  // The task may not have started.
  while (const auto outcome = take_next()) *outcome = Outcome::kFailed;
  return result;
}

std::shared_ptr<std::atomic<BackgroundFlush::Outcome>> BackgroundFlush::take_next() {
  const std::lock_guard lock(mutex_);
  running_ = next_ != nullptr;
  return std::exchange(next_, nullptr);
}

BackgroundFlush::Outcome BackgroundFlush::flush() {
  for (; !heap_.catalog().is_stopped(); yield()) {
    try {
      heap_.save_all();
      return Outcome::kSaved;
    } catch (const Unavailable&) {  // NOLINT(bugprone-empty-catch)
    } catch (const std::exception&) {
      break;
    }
  }
  return Outcome::kFailed;
}

}  // namespace farheap::containers
