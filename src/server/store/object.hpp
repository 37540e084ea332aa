// An object as the store holds it. Nothing in it changes once it is published, except the links
// between its pieces, so readers need no lock and an overwrite makes a new one.
//
// A value too large for a shared slot is a chain of pieces: first a few that share pages, each
// as large as it can be, then whole pages. So objects of every size draw on one pool of pages.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "protocol/data_messages.hpp"
#include "server/store/slot.hpp"

namespace farheap::server {

class Lane;
struct Piece;

/// One version of an object, or the record of its erasure, on its way into the store.
struct Write {
  std::uint64_t hash = 0;
  std::string_view key;
  std::string_view value;
  protocol::Version version;
  std::uint32_t checksum = 0;
  bool erased = false;
  /// Optional: the result of `make_pages(value)`. If the write is applied, that is taken and
  /// nulled.
  Piece** pages = nullptr;
};

struct Piece : Slot {
  std::uint32_t size;
  std::uint64_t object_hash;
  std::atomic<Piece*> next;

  std::string_view bytes() const { return {reinterpret_cast<const char*>(this + 1), size}; }
  /// Such a piece never moves.
  bool is_whole_page() const { return sizeof(Piece) + size > kPageBytes / 2; }
};

/// Copies the part of a value that goes in whole pages. After each, it tells `between` all that it
/// has copied. It needs no lock, so a large write can do most of its work before it takes one.
using BetweenPages = absl::FunctionRef<void(std::string_view copied)>;
Piece* make_pages(Lane& lane, std::string_view value, BetweenPages between);
void retire_chain(Lane& lane, Piece* first);

class Object : public Slot {
 public:
  static constexpr std::uint64_t kMaxOwnerEpoch = UINT32_MAX;
  static constexpr std::uint64_t kMaxNumber = (std::uint64_t{1} << 53) - 1;

  static Object* make(Lane& lane, TableId table, const Write& write);
  /// Copies the object's own slot. The copy takes over its pieces.
  Object* copy(Lane& lane) const;
  /// The same under another key of the same size.
  Object* copy_as(Lane& lane, std::string_view key) const;
  /// Moves the piece to another slot. Returns false if it is not one of this object's.
  bool move_piece(Lane& lane, Piece* piece);
  /// Gives up the object and its pieces, once nothing links to it.
  void retire(Lane& lane, bool overwritten = false);

  std::string_view key() const { return {body() + (chained() ? sizeof(Link) : 0), key_bytes_}; }
  std::uint32_t value_bytes() const { return value_bytes_; }
  std::uint32_t checksum() const { return checksum_; }
  /// A tombstone has no value, so one flipped bit does not make one of an object that has.
  bool erased() const { return erased_ != 0 && value_bytes_ == 0; }
  protocol::Version version() const { return {owner_epoch_, number_}; }
  /// What it counts for in credit. A tombstone is free, so that erasing works in a full pool.
  std::uint64_t footprint() const {
    return erased() ? 0 : protocol::footprint(key_bytes_, value_bytes_);
  }
  std::size_t slot_bytes() const {
    return sizeof(Object) + key_bytes_ + (chained() ? sizeof(Link) : value_bytes_);
  }

  /// Calls `visit(std::string_view)` with each stretch of the value, in order.
  template <class Visit>
  void visit_value(Visit&& visit) const {
    if (!chained()) {
      visit(std::string_view(body() + key_bytes_, value_bytes_));
      return;
    }
    for (const Piece* piece = first_piece().load(std::memory_order_acquire); piece != nullptr;) {
      const Piece* next = piece->next.load(std::memory_order_acquire);
      if (next != nullptr) prefetch_bytes(next, kMaxSharedSlotBytes);
      visit(piece->bytes());
      piece = next;
    }
  }

  /// The first of the value's pieces, or null if it lies in the object's own slot.
  Piece* pieces() const {
    return chained() ? first_piece().load(std::memory_order_acquire) : nullptr;
  }

  /// The value in one stretch: in place if it is stored so, and otherwise gathered in `scratch`.
  std::string_view value(std::string& scratch) const;

 private:
  using Link = std::atomic<Piece*>;

  bool chained() const { return sizeof(Object) + key_bytes_ + value_bytes_ > kMaxSharedSlotBytes; }
  const char* body() const { return reinterpret_cast<const char*>(this + 1); }
  char* body() { return reinterpret_cast<char*>(this + 1); }
  const Link& first_piece() const { return *reinterpret_cast<const Link*>(body()); }
  Link& first_piece() { return *reinterpret_cast<Link*>(body()); }

  std::uint32_t checksum_;
  std::uint32_t owner_epoch_;
  std::uint32_t value_bytes_ : 31;
  std::uint32_t erased_ : 1;
  std::uint64_t number_ : 53;
  std::uint64_t key_bytes_ : 11;
};

static_assert(sizeof(Object) == 24 && sizeof(Piece) == 24);

/// Whether the stored value matches the checksum, as the value of a key with this hash.
bool has_checksum_of(std::uint64_t hash, const Object& object);
inline bool is_sound(std::uint64_t hash, const Object& object) {
  return object.erased() || has_checksum_of(hash, object);
}
bool is_sound(const Write& write);

}  // namespace farheap::server
