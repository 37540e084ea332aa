// An object as the store holds it. Nothing in it changes once it is published, except the links
// between its pieces, so readers need no lock and an overwrite makes a new one. Only in a store
// with one lane, where nobody can be reading, may a value be overwritten in place.
//
// A value too large for a shared slot is a chain of pieces: first a few that share pages, each
// as large as it can be, then whole pages. So objects of every size draw on one pool of pages.
//
// A stub has no value, and no checksum, until `Lane::load` gives an object that has.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "base/check.hpp"
#include "protocol/data_messages.hpp"
#include "server/flash/flash_record.hpp"
#include "server/store/corrected.hpp"
#include "server/store/slot.hpp"

namespace farheap::server {

class Lane;
class Object;
struct Lookup;
struct Piece;

// Most keys are one word, for which these make no call.
inline bool are_same_key(std::string_view left, std::string_view right) {
  if (left.size() != sizeof(std::uint64_t)) return left == right;
  return right.size() == left.size() &&
         std::memcmp(left.data(), right.data(), sizeof(std::uint64_t)) == 0;
}
inline void copy_key(char* to, std::string_view key) {
  if (key.size() == sizeof(std::uint64_t)) {
    std::memcpy(to, key.data(), sizeof(std::uint64_t));
  } else {
    key.copy(to, key.size());
  }
}

/// The result of `make_pages`. Even once an object has taken them, they can be read until the lane
/// quiesces.
struct ValuePages {
  Piece* first = nullptr;
  bool is_taken = false;
};

/// One version of an object, or the record of its erasure, on its way into the store.
struct Write {
  std::uint64_t hash = 0;
  std::string_view key;
  std::string_view value;
  protocol::Version version;
  std::uint32_t checksum = 0;
  bool erased = false;
  /// Optional: the end of the value. That part of `value` itself may have been freed.
  ValuePages* pages = nullptr;
  /// Optional: what `look_up` has found of the key, which saves a second search.
  const Lookup* lookup = nullptr;
  /// Set to store another stub of the same record. `value` is then `unread_value`.
  const Object* stub = nullptr;

  std::uint64_t footprint() const {
    return erased ? 0 : protocol::footprint(key.size(), value.size());
  }
  /// Calls `visit(std::string_view)` with each stretch of the value, in order.
  template <class Visit>
  void visit_value(const Visit& visit) const {
    pages == nullptr ? visit(value) : visit_paged_value(visit);
  }

 private:
  void visit_paged_value(absl::FunctionRef<void(std::string_view)> visit) const;
};

/// Zeros in the place of a value that is on flash.
std::string_view unread_value(std::size_t bytes);

struct Piece : Slot {
  Corrected<std::uint32_t> size;
  std::uint64_t object_hash;
  CorrectedPointer<Piece> next;

  std::string_view bytes() const { return {reinterpret_cast<const char*>(this + 1), size.load()}; }
  /// Such a piece never moves.
  bool is_whole_page() const { return sizeof(Piece) + size.load() > kPageBytes / 2; }
};

/// Copies the part of a value that goes in whole pages. After each, it tells `between` all that it
/// has copied. It needs no lock, so a large write can do most of its work before it takes one.
using BetweenPages = absl::FunctionRef<void(std::string_view copied)>;
Piece* make_pages(Lane& lane, std::string_view value, BetweenPages between);
void retire_chain(Lane& lane, Piece* first);

class Object : public Slot {
 public:
  static constexpr std::uint64_t kMaxOwnerEpoch = UINT32_MAX;
  static constexpr std::uint64_t kMaxNumber = (std::uint64_t{1} << 49) - 1;

  struct Header {
    protocol::Version version;
    std::uint32_t key_bytes;
    std::uint32_t value_bytes;
    bool erased;
    bool spilled = false;

    bool chained() const {
      return !spilled && sizeof(Object) + key_bytes + value_bytes > kMaxSharedSlotBytes;
    }
    bool is_long_stub() const { return value_bytes >> kShortSizeBits != 0; }
    bool may_spill(const FlashSpace& flash) const { return !spilled && flash.takes(value_bytes); }
    std::size_t slot_bytes() const {
      if (spilled) return sizeof(Object) + key_bytes + (is_long_stub() ? sizeof(std::uint16_t) : 0);
      return sizeof(Object) + key_bytes + (chained() ? sizeof(Link) : value_bytes);
    }
    /// What it counts for in credit. A tombstone is free, so that erasing works in a full pool.
    std::uint64_t footprint() const {
      return erased ? 0 : protocol::footprint(key_bytes, value_bytes);
    }
  };

  static Object* make(Lane& lane, TableId table, const Write& write);
  /// For a value of the same size, which is not in pieces.
  void overwrite(const Write& write);
  /// Copies the object's own slot. The copy takes over its pieces.
  Object* copy(Lane& lane) const;
  /// The same into memory that needs no label. `bytes` is `slot_bytes()`.
  void copy_to(void* memory, std::size_t bytes) const {
    std::memcpy(static_cast<char*>(memory) + sizeof(Slot),
                reinterpret_cast<const char*>(this) + sizeof(Slot), bytes - sizeof(Slot));
  }
  /// Copies it under another key of the same size.
  Object* copy_as(Lane& lane, std::string_view key) const;
  /// Moves the piece to another slot. Returns false if it is not one of this object's.
  bool move_piece(Lane& lane, Piece* piece);
  /// Gives up the object and its pieces, once nothing links to it.
  void retire(Lane& lane, bool overwritten = false);

  // These four are in object_stubs.cpp.
  static Object* make_stub(Lane& lane, TableId table, std::string_view key, const RecordName& name);
  /// A stub's. Empty if a bit of its place has flipped.
  std::optional<RecordName> record() const;
  /// A stub counts as sound unless its last read has failed.
  bool is_unreadable() const;
  void note_read(bool succeeded) const;

  /// The accessors below each decode this anew.
  [[gnu::always_inline]] Header header() const {
    const HeaderWord word = Hamming<HeaderWord>::decode(std::bit_cast<HeaderWord>(header_));
    const auto field = [word](int from, int until) {
      return static_cast<std::uint32_t>(word >> from) & ((1U << (until - from)) - 1);
    };
    Header is{{static_cast<std::uint64_t>(word >> kEpochAt),
               static_cast<std::uint64_t>(word) & kMaxNumber},
              field(kKeyAt, kErasedAt),
              field(kValueAt, kEpochAt),
              field(kErasedAt, kValueAt) != 0};
    // No tombstone has a size, so that marks a stub.
    if (is.erased && is.value_bytes != 0) [[unlikely]] {
      is.value_bytes %= is.value_bytes >= kLongStub ? kLongStub : 1U << kShortSizeBits;
      is.erased = false;
      is.spilled = true;
    }
    return is;
  }
  std::string_view key() const { return key(header()); }
  std::string_view key(const Header& is) const {
    return {body() + (is.chained() ? sizeof(Link) : 0), is.key_bytes};
  }
  std::uint32_t value_bytes() const { return header().value_bytes; }
  std::uint32_t checksum() const { return checksum_; }
  bool spilled() const { return header().spilled; }
  bool erased() const { return header().erased; }
  protocol::Version version() const { return header().version; }
  std::uint64_t footprint() const { return header().footprint(); }
  std::size_t slot_bytes() const { return header().slot_bytes(); }

  /// Calls `visit(std::string_view)` with each stretch of the value, in order.
  template <class Visit>
  void visit_value(Visit&& visit) const {
    if (const Header is = header(); !is.chained()) {
      FARHEAP_CHECK(!is.spilled);
      visit(std::string_view(body() + is.key_bytes, is.value_bytes));
      return;
    }
    for (const Piece* piece = first_piece().load(); piece != nullptr;) {
      const Piece* next = piece->next.load();
      if (next != nullptr) prefetch_bytes(next, kMaxSharedSlotBytes);
      visit(piece->bytes());
      piece = next;
    }
  }

  /// The first of the value's pieces, or null if it lies in the object's own slot.
  Piece* pieces() const { return chained() ? first_piece().load() : nullptr; }

  /// The value in one stretch: in place if it is stored so, and otherwise gathered in `scratch`.
  std::string_view value(std::string& scratch) const { return value(header(), scratch); }
  std::string_view value(const Header& is, std::string& scratch) const {
    FARHEAP_CHECK(!is.spilled);
    return is.chained() ? gather(scratch) : std::string_view(body() + is.key_bytes, is.value_bytes);
  }

 private:
  using Link = CorrectedPointer<Piece>;
  using HeaderWord = __uint128_t;

  // Where each field starts in the header's word. The version's number comes first.
  static constexpr int kKeyAt = std::bit_width(kMaxNumber);
  static constexpr int kErasedAt = kKeyAt + std::bit_width(protocol::kMaxKeyBytes);
  static constexpr int kValueAt = kErasedAt + 1;
  static constexpr int kEpochAt = kValueAt + std::bit_width(protocol::kMaxValueBytes);
  static_assert(kEpochAt + std::bit_width(kMaxOwnerEpoch) == Hamming<HeaderWord>::kDataBits);

  static constexpr int kShortSizeBits = 12;
  static constexpr std::uint32_t kLongStub = 1U << (kEpochAt - kValueAt - 1);

  [[gnu::always_inline]] void set_header(const Header& is) {
    const HeaderWord word = Hamming<HeaderWord>::encode(
        is.version.number | (HeaderWord{is.key_bytes} << kKeyAt) |
        (HeaderWord{is.erased} << kErasedAt) | (HeaderWord{is.value_bytes} << kValueAt) |
        (HeaderWord{is.version.owner_epoch} << kEpochAt));
    // A cast of the whole word goes through the stack, and there waits for every earlier store.
    header_[0] = static_cast<std::uint64_t>(word);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    header_[1] = static_cast<std::uint64_t>(word >> 64);
  }
  std::uint32_t stub_word() const;
  /// The copy takes over the record.
  Object* copy_stub(Lane& lane, TableId table, std::string_view key) const;
  void hold_record(Lane& lane) const;
  std::string_view gather(std::string& scratch) const;

  bool chained() const { return header().chained(); }
  const char* body() const { return reinterpret_cast<const char*>(this + 1); }
  char* body() { return reinterpret_cast<char*>(this + 1); }
  const Link& first_piece() const { return *reinterpret_cast<const Link*>(body()); }
  Link& first_piece() { return *reinterpret_cast<Link*>(body()); }

  std::uint32_t checksum_;
  std::array<std::uint64_t, 2> header_;
};

/// Fetches the first few pieces of several objects, so that their misses overlap.
class PieceFetcher {
 public:
  /// Of each piece.
  explicit PieceFetcher(std::size_t most_bytes) : most_bytes_(most_bytes) {}

  void add(const Object& object, const Object::Header& is) {
    if (is.chained()) next_.push_back({object.pieces(), is.value_bytes});
  }
  /// It returns while the last are still on their way to the cache.
  void fetch();

 private:
  struct Rest {
    const Piece* piece;
    std::size_t value_bytes;
  };

  std::size_t most_bytes_;
  absl::InlinedVector<Rest, 32> next_;
};

/// An object's size is not known until its first line has arrived. This covers most small ones.
inline constexpr std::size_t kUsualObjectBytes = 6 * kCacheLineBytes;

static_assert(sizeof(Object) == 24 && sizeof(Piece) == 24);

/// Whether the stored value matches the checksum, as the value of a key with this hash. For a stub,
/// whether it did when it was last read.
bool has_checksum_of(std::uint64_t hash, const Object& object);
inline bool is_sound(std::uint64_t hash, const Object& object) {
  return object.erased() || has_checksum_of(hash, object);
}
bool is_sound(const Write& write);

}  // namespace farheap::server
