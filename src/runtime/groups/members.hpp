// The objects that one group has used, with its private copies of them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <forward_list>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <utility>

#include "farheap/pin.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::runtime {

struct Member {
  enum class Change : std::uint8_t { kNone, kPut, kErase };

  Member(Space& owner, std::string_view own_key) : space(&owner), key(own_key) {}

  bool is_held() const { return pin.is_held() || shared.pin; }
  /// The object as it is outside the group. It needs the pin.
  std::optional<std::string_view> stored() const {
    if (is_shared) return shared.exists ? std::optional(shared.pin.bytes()) : std::nullopt;
    return pin.exists() ? std::optional(pin.view()) : std::nullopt;
  }
  /// A 128-bit hash of that, or nothing if it is absent.
  using Digest = std::optional<std::array<std::uint64_t, 2>>;
  Digest digest() const;
  /// The object as the group has it.
  std::optional<std::string_view> current() const {
    if (change == Change::kNone) return stored();
    if (change == Change::kErase) return std::nullopt;
    return std::string_view(value.data(), value.size());
  }

  Space* space;
  std::string_view key;
  /// Empty while the group waits, and for a new object until the group ends.
  WritePin pin;
  /// In its place, while only plain reads have used the object.
  SharedPin shared;
  bool is_shared = false;
  Change change = Change::kNone;
  bool is_new = false;
  /// The body may depend on what is stored.
  bool was_read = false;
  /// `seen` is set: it is what was stored when the group first let go of the pin.
  bool was_released = false;
  Digest seen;
  /// The start of `room`.
  std::span<char> value;
  std::span<char> room;
  /// What its change adds to the group's size.
  std::size_t counted_bytes = 0;
};

class Members {
 public:
  Members() {}  // NOLINT(*-member-init,modernize-use-equals-default): `first_block_` stays unset.

  Member* find(const Space& space, std::string_view key) {
    if (index_) return find_indexed(space, key);
    for (Member& member : list_) {
      if (member.space == &space && member.key == key) return &member;
    }
    return nullptr;
  }
  /// It invalidates references to the others, but not their bytes.
  Member& add(Space& space, std::string_view key) {
    const std::span<char> own_key = allocate(key.size());
    key.copy(own_key.data(), key.size());
    Member& member = list_.emplace_back(space, std::string_view(own_key.data(), own_key.size()));
    if (list_.size() > kMostUnindexed) index_newest();
    return member;
  }
  /// The bytes are aligned as an object is, and last until `clear`.
  std::span<char> allocate(std::size_t bytes) {
    const std::size_t aligned = (bytes + kObjectAlignment - 1) & ~(kObjectAlignment - 1);
    if (aligned > free_.size()) add_block(aligned);
    const std::span<char> own = free_.first(bytes);
    free_ = free_.subspan(aligned);
    return own;
  }
  void clear();

  std::size_t size() const { return list_.size(); }
  Member* begin() { return list_.data(); }
  Member* end() { return list_.data() + list_.size(); }

 private:
  static constexpr std::size_t kMostUnindexed = 16;
  using Index = absl::flat_hash_map<std::pair<const Space*, std::string_view>, std::size_t>;

  Member* find_indexed(const Space& space, std::string_view key);
  void index_newest();
  void add_block(std::size_t least_bytes);

  absl::InlinedVector<Member, 6> list_;
  std::unique_ptr<Index> index_;
  alignas(kObjectAlignment) std::array<char, 1024> first_block_;
  std::forward_list<std::unique_ptr<char[]>> blocks_;  // NOLINT(*-avoid-c-arrays)
  std::span<char> free_{first_block_};
};

}  // namespace farheap::runtime
