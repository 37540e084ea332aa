// The work that makes a container's summary exact after a crash. If it meets a loss, it is done
// again when the summary is next needed after a lost shard has returned. Thread-safe.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <cstddef>
#include <functional>
#include <utility>

#include "containers/common/checkpoint.hpp"
#include "containers/common/deadlines.hpp"
#include "farheap/errors.hpp"

namespace farheap::containers {

class Rebuild {
 public:
  Rebuild(ObjectSpace space, Checkpoint& checkpoint, std::function<void()> work)
      : space_(std::move(space)), checkpoint_(checkpoint), work_(std::move(work)) {}

  /// The first attempt, before the container is in use.
  void run() {
    is_due_ = true;
    attempt();
  }
  /// It makes another attempt first, if that might succeed.
  bool is_complete() {
    if (is_due_ && may_succeed()) [[unlikely]] {
      const auto lock = lock_with_deadline(space_, mutex_);
      is_running_ = true;
      const absl::Cleanup ended = [this] { is_running_ = false; };
      if (is_due_ && may_succeed()) attempt();
    }
    return !is_due_;
  }
  /// Whether a later attempt is under way.
  bool is_running() const { return is_running_; }
  /// For a change that would make a running attempt start again.
  void give_way() {
    if (is_due_ && may_succeed()) static_cast<void>(lock_with_deadline(space_, mutex_));
  }
  /// The summary has become exact in another way.
  void call_off() { is_due_ = false; }

 private:
  std::size_t count_lost_shards() const {
    const runtime::OpenHeap& heap = unwrap(space_).heap();
    std::size_t count = 0;
    for (protocol::ShardIndex shard = 0; shard < heap.shard_count(); ++shard) {
      count += heap.lost_shards().contains(shard) ? 1 : 0;
    }
    return count;
  }
  bool may_succeed() const {
    const std::size_t lost = count_lost_shards();
    return lost == 0 || lost != lost_before_;
  }
  void attempt() {
    const std::size_t lost = count_lost_shards();
    try {
      const runtime::OwnChanges recovery;
      work_();
      is_due_ = false;
    } catch (const DataLost&) {
      checkpoint_.give_up();
      lost_before_ = lost;
    }
  }

  ObjectSpace space_;
  Checkpoint& checkpoint_;
  std::function<void()> work_;
  Mutex mutex_;
  std::atomic<bool> is_due_{false};
  std::atomic<bool> is_running_{false};
  /// How many shards were lost when the last attempt began.
  std::atomic<std::size_t> lost_before_{0};
};

}  // namespace farheap::containers
