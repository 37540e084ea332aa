// The upper bound: the whole table in local RAM, with no cap, no copies and nothing to flush.
//
// It is a sharded `absl::flat_hash_map` on huge pages. The job adds no key after the load, so
// look-ups take no lock, and each value has a lock of its own in its first cache line.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory_resource>
#include <vector>

#include "base/mapping.hpp"
#include "base/spin_lock.hpp"
#include "job/store.hpp"

namespace farheap::bench {

class RamStore : public Store {
 public:
  RamStore(std::uint64_t keys, std::uint64_t data_bytes);

  void load(std::uint64_t key, std::string_view value) override;
  void serve(Batch& batch, Checker& checker) override;

  std::uint64_t count() override;
  std::uint64_t resident_value_bytes() const override;

 private:
  /// Hands out huge-page memory, and never takes it back.
  class Arena : public std::pmr::memory_resource {
   public:
    explicit Arena(std::size_t bytes) : memory_(bytes) {}

   private:
    void* do_allocate(std::size_t bytes, std::size_t alignment) override;
    void do_deallocate(void* /*at*/, std::size_t /*bytes*/, std::size_t /*alignment*/) override {}
    bool do_is_equal(const memory_resource& other) const noexcept override {
      return this == &other;
    }

    Mapping memory_;
    std::atomic<std::size_t> used_{0};
  };

  struct Record {  // The value follows.
    SpinLock lock;
    std::uint32_t bytes = 0;
  };
  using Index =
      absl::flat_hash_map<std::uint64_t, Record*, absl::Hash<std::uint64_t>, std::equal_to<>,
                          std::pmr::polymorphic_allocator<std::pair<const std::uint64_t, Record*>>>;
  struct alignas(64) Shard {
    SpinLock loading;
    std::uint64_t value_bytes = 0;
    Index index;
  };
  static constexpr std::size_t kShards = 256;

  Shard& shard_of(std::uint64_t key) { return *shards_[key % kShards]; }

  Arena arena_;
  std::vector<std::unique_ptr<Shard>> shards_;
};

}  // namespace farheap::bench
