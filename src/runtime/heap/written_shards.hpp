// The shards that the program has written to, and that no barrier has covered yet. It is for a
// container whose records do not show whether the program or the library wrote them. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "protocol/object.hpp"
#include "runtime/interface/lost_shards.hpp"

namespace farheap::runtime {

class WrittenShards {
 public:
  explicit WrittenShards(std::uint32_t shard_count) : states_(shard_count) {}

  /// Call it after the write has ended, so that a barrier that finds the note also finds the write.
  void note(protocol::ShardIndex shard) {
    if (states_[shard] != State::kUnsaved) states_[shard] = State::kUnsaved;
  }
  void begin_barrier() {
    for (std::atomic<State>& state : states_) replace(state, State::kUnsaved, State::kInBarrier);
  }
  /// Returns whether a write that it may have covered is in a lost shard.
  bool end_barrier(const LostShards& lost) {
    bool is_any_lost = false;
    for (protocol::ShardIndex shard = 0; shard < states_.size(); ++shard) {
      is_any_lost = is_any_lost || (states_[shard] != State::kSaved && lost.contains(shard));
      replace(states_[shard], State::kInBarrier, State::kSaved);
    }
    return is_any_lost;
  }

 private:
  enum class State : std::uint8_t { kSaved, kUnsaved, kInBarrier };

  static void replace(std::atomic<State>& state, State from, State to) {
    if (state == from) state.compare_exchange_strong(from, to);
  }

  std::vector<std::atomic<State>> states_;
};

}  // namespace farheap::runtime
