#include "runtime/prefetch/thread_prefetcher.hpp"

#include <array>
#include <optional>

#include "base/per_thread.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kPrefetchers = 16;

struct Prefetchers {
  std::array<std::uint64_t, kPrefetchers> owners{};
  std::size_t made = 0;
  std::array<std::optional<Prefetcher>, kPrefetchers> each;
};

}  // namespace

Prefetcher& thread_prefetcher(std::uint64_t owner, std::uint64_t chunk_items,
                              std::size_t chunk_bytes) {
  auto& own = per_thread<Prefetchers>();
  for (std::size_t i = 0; i < kPrefetchers; ++i) {
    if (own.owners[i] == owner && own.each[i]) return *own.each[i];
  }
  const std::size_t victim = own.made++ % kPrefetchers;
  own.owners[victim] = owner;
  return own.each[victim].emplace(chunk_items, chunk_bytes);
}

}  // namespace farheap::runtime
