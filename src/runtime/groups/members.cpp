#include "runtime/groups/members.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

#include "base/units.hpp"

namespace farheap::runtime {

static_assert(__STDCPP_DEFAULT_NEW_ALIGNMENT__ >= kObjectAlignment);

Member::Digest Member::digest() const {
  const std::optional<std::string_view> bytes = stored();
  if (!bytes) return std::nullopt;
  const XXH128_hash_t hash = XXH3_128bits(bytes->data(), bytes->size());
  return std::array{hash.low64, hash.high64};
}

Member* Members::find_indexed(const Space& space, std::string_view key) {
  const auto found = index_->find(std::pair(&space, key));
  return found == index_->end() ? nullptr : &list_[found->second];
}

void Members::index_newest() {
  if (!index_) index_ = std::make_unique<Index>();
  for (std::size_t i = index_->size(); i < list_.size(); ++i) {
    index_->emplace(std::pair(list_[i].space, list_[i].key), i);
  }
}

void Members::add_block(std::size_t least_bytes) {
  const std::size_t bytes = std::max<std::size_t>(least_bytes, 16 * kKiB);
  // NOLINTNEXTLINE(*-avoid-c-arrays)
  free_ = {blocks_.emplace_front(std::make_unique_for_overwrite<char[]>(bytes)).get(), bytes};
}

void Members::clear() {
  list_.clear();
  index_.reset();
  blocks_.clear();
  free_ = first_block_;
}

}  // namespace farheap::runtime
