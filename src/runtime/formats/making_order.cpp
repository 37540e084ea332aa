#include "runtime/formats/making_order.hpp"

#include <algorithm>
#include <array>
#include <memory>
#include <numeric>

#include "base/per_thread.hpp"
#include "protocol/object.hpp"

namespace farheap::runtime {
namespace {

constexpr std::uint64_t kIdsInPage = MakingOrder::kPageIds;
// A band is a shard of the usual size. An import may change the heap's own number of shards.
constexpr std::uint32_t kBands = 64;

// Shards are dealt to servers in turn, so every eighth is mostly on the same one. An order that
// takes those one after another changes its server less often. This is its own inverse.
constexpr std::uint32_t transposed(std::uint32_t band) { return (band % 8 * 8) + (band / 8); }

[[gnu::flatten]] inline std::uint32_t usual_shard_of(std::uint64_t seed, std::uint64_t id) {
  return protocol::shard_of(
      protocol::key_hash(seed, {reinterpret_cast<const char*>(&id), sizeof id}), kBands);
}

// Each page starts with a shard of its own, or every 1,024th object would lie in the same one.
inline std::uint32_t rotation_of_page(std::uint64_t seed, std::uint64_t id) {
  return usual_shard_of(seed, id / kIdsInPage);
}

inline std::uint32_t band_of(std::uint64_t seed, std::uint64_t id, std::uint32_t rotation) {
  return (transposed(usual_shard_of(seed, id)) + rotation) % kBands;
}

inline std::uint32_t band_of(std::uint64_t seed, std::uint64_t id) {
  return band_of(seed, id, rotation_of_page(seed, id));
}

// The order goes through a page once for each band. This counts the IDs that it has passed.
std::uint64_t passed_before(std::uint64_t seed, std::uint64_t id) {
  return (((id / kIdsInPage * kBands) + band_of(seed, id)) * kIdsInPage) + (id % kIdsInPage);
}

// `direction` is one or minus one.
[[gnu::flatten]] std::uint64_t step_from(std::uint64_t seed, std::uint64_t id, int direction) {
  const std::uint64_t edge = direction > 0 ? kIdsInPage - 1 : 0;
  const std::uint32_t last_band = direction > 0 ? kBands - 1 : 0;
  const auto step = static_cast<std::uint64_t>(direction);
  for (std::uint32_t shard = usual_shard_of(seed, id);;) {
    if (id % kIdsInPage == edge) [[unlikely]] {
      const std::uint32_t band = (transposed(shard) + rotation_of_page(seed, id)) % kBands;
      if (band != last_band) id -= step * kIdsInPage;
      shard = transposed((band + step - rotation_of_page(seed, id + step)) % kBands);
    }
    id += step;
    if (usual_shard_of(seed, id) == shard) return id;
  }
}

struct SortedPage {
  [[gnu::flatten]] void sort(std::uint64_t seed, std::uint64_t first_id) {
    std::array<std::uint8_t, kIdsInPage> bands{};
    starts = {};
    const std::uint32_t rotation = rotation_of_page(seed, first_id);
    for (std::size_t i = 0; i < kIdsInPage; ++i) {
      bands[i] = static_cast<std::uint8_t>(band_of(seed, first_id + i, rotation));
      ++starts[bands[i]];
    }
    std::partial_sum(starts.begin(), starts.end(), starts.begin());
    for (std::uint16_t i = kIdsInPage; i-- > 0;) offsets[--starts[bands[i]]] = i;
  }

  std::array<std::uint16_t, kIdsInPage> offsets{};
  /// Where each band starts among those.
  std::array<std::uint16_t, kBands> starts{};
};

// The pages that one thread has used last, the latest first.
class SortedPages {
 public:
  bool has(std::uint64_t seed, std::uint64_t number) { return find(seed, number) != kept_.end(); }
  const SortedPage& get(std::uint64_t seed, std::uint64_t number) {
    auto found = find(seed, number);
    if (found == kept_.end()) {
      if (!(--found)->page) found->page = std::make_unique<SortedPage>();
      found->page->sort(seed, number * kIdsInPage);
      found->seed = seed;
      found->number = number;
    }
    std::rotate(kept_.begin(), found, found + 1);
    return *kept_.front().page;
  }

 private:
  struct Kept {
    std::uint64_t number = UINT64_MAX;
    std::uint64_t seed = 0;
    std::unique_ptr<SortedPage> page;
  };
  using List = std::array<Kept, 16>;

  List::iterator find(std::uint64_t seed, std::uint64_t number) {
    return std::ranges::find_if(
        kept_, [&](const Kept& each) { return each.number == number && each.seed == seed; });
  }

  List kept_;
};

}  // namespace

std::uint64_t MakingOrder::id_at(std::uint64_t position) const {
  if (!seed_) return position;
  const SortedPage& page = per_thread<SortedPages>().get(*seed_, position / kPageIds);
  return position - (position % kPageIds) + page.offsets[position % kPageIds];
}

std::uint64_t MakingOrder::position_of(std::uint64_t id) const {
  if (!seed_) return id;
  const SortedPage& page = per_thread<SortedPages>().get(*seed_, id / kPageIds);
  std::size_t at = page.starts[band_of(*seed_, id)];
  while (page.offsets[at] != id % kPageIds) ++at;
  return id - (id % kPageIds) + at;
}

bool MakingOrder::has_page_of(std::uint64_t id) const {
  return !seed_ || per_thread<SortedPages>().has(*seed_, id / kPageIds);
}

std::uint64_t MakingOrder::after(std::uint64_t id) const {
  return seed_ ? step_from(*seed_, id, 1) : id + 1;
}

std::uint64_t MakingOrder::before(std::uint64_t id) const {
  return seed_ ? step_from(*seed_, id, -1) : id - 1;
}

std::optional<int> MakingOrder::distance(std::uint64_t from, std::uint64_t to, int most) const {
  const auto gap = static_cast<std::int64_t>(
      seed_ ? passed_before(*seed_, to) - passed_before(*seed_, from) : to - from);
  const std::int64_t widest = seed_ ? std::int64_t{2} * kBands * most : most;
  if (gap > widest || gap < -widest) return std::nullopt;
  int steps = 0;
  for (; from != to && steps < most; ++steps) from = gap > 0 ? after(from) : before(from);
  if (from != to) return std::nullopt;
  return gap > 0 ? steps : -steps;
}

}  // namespace farheap::runtime
