// A datagram read may ask the server to follow the pointers in the values that it finds, so that a
// chain of objects costs one round trip. Both additions come after the plain message:
//
//   request: u8 heaps | heaps x u64 | u8 rules | rules x u64 | a bit for each key that follows
//   reply:   u8 busy | any number x (u8 key | u64 number | u32 checksum | u32 length | value)
//
// A pointer is a heap's random 64-bit ID and then an object's number, so it can be found without
// the value's type. Servers before release 0.7 must not be asked. Nothing here allocates.
#pragma once

#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "protocol/datagram_read.hpp"
#include "protocol/wire.hpp"

namespace farheap::protocol {

/// A larger value is neither searched for pointers nor sent unasked.
inline constexpr std::size_t kMaxFollowedValueBytes = 4096;
/// The most pointers that a server follows for one key and for one request, whatever it finds.
inline constexpr std::size_t kMaxFollowedForKey = 31;
inline constexpr std::size_t kMaxFollowedForRequest = 192;
/// A value's later pointers are never followed.
inline constexpr std::size_t kMaxPointersInValue = 14;

/// The IDs that a heap's pointers hold: its own, and those of the heaps that it was copied from.
struct PointerHeaps {
  std::span<const std::uint64_t> all() const { return std::span(ids).first(count); }

  std::array<std::uint64_t, 4> ids{};
  std::uint8_t count = 0;
};

/// Stands in for a value's type: its size, to a power of two, and how many pointers it holds.
using ValueKind = std::uint8_t;

/// The numbers in a value's pointers, in order. Null pointers hold no ID, and so are left out.
struct ValuePointers {
  ValuePointers(std::string_view value, const PointerHeaps& heaps);
  std::span<const std::uint64_t> all() const { return std::span(numbers).first(count); }

  std::array<std::uint64_t, kMaxPointersInValue> numbers{};
  std::size_t count = 0;
  ValueKind kind = 0;
};

/// For one kind of value, the chance that each pointer is used and would miss. The kind is the low
/// byte, and each pointer has four bits after it.
class FollowRule {
 public:
  static constexpr unsigned kCertain = 15;
  /// A server follows a path while the product of its chances is at least this.
  static constexpr float kLeastChance = 0.19F;

  FollowRule() = default;
  explicit FollowRule(std::uint64_t word) : word_(word) {}

  std::uint64_t word() const { return word_; }
  ValueKind kind() const { return static_cast<ValueKind>(word_); }
  bool follows_any() const { return word_ >> 8 != 0; }
  float chance(std::size_t pointer) const {
    return static_cast<float>(word_ >> shift_of(pointer) & kCertain) / kCertain;
  }
  /// Once for each pointer, from zero to `kCertain`.
  void set_chance(std::size_t pointer, unsigned chance) {
    word_ |= std::uint64_t{chance} << shift_of(pointer);
  }

 private:
  static constexpr std::size_t shift_of(std::size_t pointer) { return 8 + (4 * pointer); }

  std::uint64_t word_ = 0;
};

struct FollowPlan {
  static constexpr std::size_t kMaxRules = 16;

  /// One that follows nothing, if the kind has none.
  FollowRule rule_for(ValueKind kind) const;
  /// Adds the plan to a request that has all of its keys, unless there is no room for it.
  void add_to(ReadRequestBuilder& request) const;
  /// From what follows the keys of a request. False if it is malformed.
  [[nodiscard]] bool parse(std::string_view bytes, std::size_t key_count);

  PointerHeaps heaps;
  std::array<FollowRule, kMaxRules> rules{};
  std::uint8_t rule_count = 0;
  /// By their place in the request.
  std::bitset<kMaxReadItems> keys;
};

/// An object that a server has reached by following pointers.
struct FollowedObject {
  static constexpr std::size_t kHeaderBytes = 17;

  /// For a reply that has all of its items. False if there is no room.
  [[nodiscard]] bool add_to(ReadReplyBuilder& reply) const;

  /// The place in the request of the key from which it was reached. It lies in that key's
  /// container.
  std::uint8_t from = 0;
  std::uint64_t number = 0;
  std::uint32_t checksum = 0;
  std::string_view value;
};

class FollowedObjectParser {
 public:
  /// None of the reply's items may have been taken.
  explicit FollowedObjectParser(ReadReplyParser reply);

  /// False after the last, and at any that is malformed or beyond the bounds.
  [[nodiscard]] bool next(FollowedObject& object);

 private:
  WireReader reader_{{}};
  std::size_t key_count_;
  std::size_t left_ = kMaxFollowedForRequest;
};

}  // namespace farheap::protocol
