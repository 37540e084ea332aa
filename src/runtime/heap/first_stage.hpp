// A few small objects that one thread has copied out, on their way into the outbox's open batch.
//
// Threads that make objects would otherwise pass the batch's lock and its memory between them for
// each one. The outbox has the rules for when a stage may be used, and when it must be emptied.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/spin_lock.hpp"
#include "client/write_batch.hpp"

namespace farheap::runtime {

class alignas(kCacheLineBytes) FirstStage {
 public:
  static constexpr std::size_t kMostObjectBytes = 1024;

  struct Object {
    protocol::ShardIndex shard;
    std::uint32_t checksum;
    std::uint32_t key_bytes;
    std::uint32_t value_bytes;
    std::uint64_t charged_bytes;
  };

  /// Guards all the rest.
  SpinLock lock;

  bool is_full() const { return bytes_.size() + objects_.size() * sizeof(Object) >= kFullBytes; }
  void add(const Object& object, std::string_view key, std::string_view value) {
    objects_.push_back(object);
    bytes_.append(key).append(value);
  }
  /// Returns how many objects it moved.
  std::size_t move_to(client::WriteBatch& batch, protocol::ContainerId container) {
    const std::size_t count = objects_.size();
    if (count == 0) return 0;
    batch.expect(count, bytes_.size() + count * sizeof(Object));
    std::string_view rest = bytes_;
    for (const Object& object : objects_) {
      batch.put(object.shard, container, rest.substr(0, object.key_bytes),
                rest.substr(object.key_bytes, object.value_bytes), object.checksum,
                object.charged_bytes);
      rest.remove_prefix(object.key_bytes + object.value_bytes);
    }
    objects_.clear();
    bytes_.clear();
    return count;
  }

 private:
  static constexpr std::size_t kFullBytes = 4096;

  std::vector<Object> objects_;
  std::string bytes_;
};

}  // namespace farheap::runtime
