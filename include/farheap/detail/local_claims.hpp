// Owning fields that are not stored. The process knows each by its address, so a copy of a field's
// bytes is not one. A field is passed here as its content. Thread-safe.
//
// - While the heap is open, no owner frees an object that such a field names. The claim that would
//   have done so is inherited, and ends with the last of those fields, unless a store takes it.
// - A new or popped field and its copies share one claim. The first store of any of them takes it,
//   and the last to end gives it up.
// - A copy names its objects while its element still owns them. So a reader either names them under
//   a pin that every removal waits for, or finds the element unchanged afterwards.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string_view>

#include "farheap/detail/claims.hpp"
#include "farheap/object_id.hpp"

namespace farheap::containers {
class NamedValues;
class OpenBuild;
}  // namespace farheap::containers

namespace farheap::detail {

/// A field without this bit in its object's number is stored, and needs no look-up.
inline constexpr std::uint64_t kLocalBit = std::uint64_t{1} << 63;

constexpr bool may_have_claim(ObjectId field) { return (field.number & kLocalBit) != 0; }

/// Up to release 0.5, a field that its class did not list was stored with that bit, a serial
/// number, and a bit that says where that starts.
constexpr ObjectId object_of(ObjectId field) {
  if (!may_have_claim(field)) return field;
  std::uint64_t flag = kLocalBit;
  for (const int number_bits : std::array{48, 52, 56}) {
    if (flag >>= 1; (field.number & flag) != 0)
      return {field.heap, field.number & ((std::uint64_t{1} << number_bits) - 1)};
  }
  return {field.heap, field.number & ~kLocalBit};
}

// In these three, `to` has no claim yet.
/// Takes over the caller's claim.
void hold_claim(const Claim& claim, ObjectId& to);
void copy_claim(const ObjectId& from, ObjectId& to) noexcept;
/// Leaves `from` null. If it is in a value that is being written, `to` gets its claim when
/// that write ends, unless a stored value has it then.
void move_claim(ObjectId& from, ObjectId& to, Sharing sharing) noexcept;
/// For a field that has been made from bytes. It becomes a copy that names its object.
void name_object(ObjectId& field) noexcept;
/// For such a copy that the library keeps, as in an iterator. The program cannot be asked to end
/// that, so it stops naming its object when that object's heap closes or is handed over.
void keep_only_until_close(const ObjectId& field) noexcept;
/// A move from each field to the other.
void swap_claims(ObjectId& a, ObjectId& b, Sharing sharing) noexcept;
/// Throws `UsageError` if `to` is under a write guard, and could not be stored.
void check_assignment(const ObjectId& from, const ObjectId& to, Sharing sharing);
/// The field goes on as a stored one does, with no entry in the table.
void leave_claim(ObjectId& field) noexcept;

enum class MoveSource : std::uint8_t { kUniqueField, kSharedField, kUniquePtr, kSharedPtr };
/// Makes a null owning pointer hold a claim, or become a copy of an `owner` that does. It runs
/// under the lock that the calls below take.
struct TakeBack {
  void* pointer = nullptr;
  void (*call)(void* pointer, const Claim& claim, const void* owner) = nullptr;
};
/// Call it before a move. If the object goes into the value of an update that then throws, `source`
/// gets it back. A field needs no `take_back`.
void note_move_from(ObjectId& source, MoveSource kind, TakeBack take_back = {}) noexcept;
/// Call it before a field or an owning pointer is assigned or ends.
void forget_move_from(const ObjectId& source) noexcept;
void forget_moves_from(std::span<const std::byte> fields) noexcept;

/// While the library builds a value from a call's arguments, and stores it, this notes what is
/// moved from. If it ends before the value is built, those get their objects back.
class ValueBuild {
 public:
  ValueBuild();
  ValueBuild(const ValueBuild&) = delete;
  ValueBuild& operator=(const ValueBuild&) = delete;
  ~ValueBuild();

  void note_built() noexcept;
  /// For a field that the store has left in the value.
  void give_back(const AnyOwningField& field) noexcept;

 private:
  std::unique_ptr<containers::OpenBuild> build_;
};

/// Names the objects of values that the library holds as bytes, until their heap closes. Its copies
/// share the names.
class KeptNames {
 public:
  KeptNames() = default;
  /// With null, it does nothing.
  explicit KeptNames(ListClaims list) : list_(list) {}

  void add(std::string_view value);
  /// For packed values. They are only copied, until any object is about to be freed.
  void add_run(std::string_view values, std::size_t value_bytes);
  void clear() { names_.reset(); }

 private:
  ListClaims list_ = nullptr;
  std::shared_ptr<containers::NamedValues> names_;
};

/// Shares the claims of a value's fields while that value is copied or moved as bytes.
class ClaimsInTransit {
 public:
  ClaimsInTransit() = default;
  ClaimsInTransit(const ClaimsInTransit&) = delete;
  ClaimsInTransit& operator=(const ClaimsInTransit&) = delete;
  ~ClaimsInTransit();

  void add(const ObjectId& from);
  /// Does nothing unless it has a claim on the field's object.
  void give(ObjectId& to) noexcept;

 private:
  /// By their objects.
  std::multimap<ObjectId, ObjectId> fields_;
};

}  // namespace farheap::detail
