// The untyped core of ownership: who has a claim on an object, and how claims change hands.
//
// A claim is in exactly one of these places:
// - a `UniquePtr`, or a family of `SharedPtr`s;
// - a stored value. Each write compares the old value's fields with the new one's (`ValueChange`);
// - a local field that is yet to be stored, with its copies (local_claims.hpp);
// - with all the local fields that name its object, if its end would have freed that. They have
//   *inherited* it.
// Any other field is a mere copy, and owns nothing.
//
// A claim that is not stored belongs to one opening of its object's heap. A later opening may find
// the object back in a stored value, so there the claim is void.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "farheap/object_id.hpp"
#include "farheap/object_space.hpp"

namespace farheap::containers {
class OpenValue;
}

namespace farheap::runtime {
class OpenHeap;
}

namespace farheap::detail {

enum class Sharing : std::uint8_t {
  kUnique,
  /// A shared object that is known to have no other owner, so its count need not be read.
  kAlone,
  kShared,
};

/// Numbers the openings of heaps in this process and its ancestors, in rising order.
using Opening = std::uint32_t;
inline constexpr Opening kNotOpen = 0;
/// The one to which pointers with this heap ID now lead.
Opening opening_of(std::uint64_t heap) noexcept;

struct Claim;
/// Adds the claims of the value that has these stored bytes.
using ListClaims = void (*)(std::string_view value, std::vector<Claim>& claims);

/// One owner's claim on an object.
struct Claim {
  ObjectId id;
  Sharing sharing = Sharing::kUnique;
  Opening opening = kNotOpen;
  /// For the object's own claims. Null if its type holds none.
  ListClaims list_held = nullptr;
};
/// Throws `UsageError` if the heap has been opened again since the claim was made.
void check_not_void(const Claim& claim);
/// Counts the claims of pointers and local fields, which a close would leave unended.
void count_unstored_claims(ObjectId id, Opening opening, int change) noexcept;
/// The caller has made this object, or a new claim on it. If an update that it has open then fails,
/// that may end the claim.
void note_new_claim(ObjectId id) noexcept;

/// An owning field, whatever its type.
struct AnyOwningField {
  ObjectId* content;
  Claim claim;
  /// Its class has said that a stored value has no claim through it.
  bool is_left_to_collect = false;
};

/// Ends a claim, or throws. If it was the last, frees the object and ends the claims that that
/// holds.
void give_up(Claim claim);
/// For destructors. What these cannot do now, a background task does.
void give_up_quietly(Claim claim) noexcept;
void give_up_quietly(std::span<const Claim> claims) noexcept;
/// Frees an object whoever owns it, and ends the claims that it holds.
void free_with_owned(ObjectId id, ListClaims list_held);

/// Gives a copy the claim of the value that the caller's open change has just removed.
void hold_removed_claim(const AnyOwningField& field);
/// Call it before a field gets this object. If the caller is writing a value in another heap, it
/// does the waiting that a write guard would otherwise do as it ends, when it cannot throw.
void prepare_to_store(ObjectId id);
/// Takes the claim of a local field, or of one in a value that the caller is writing. Throws
/// `UsageError` for a copy.
void take_claim(const AnyOwningField& field);
/// Call it before a claim leaves a far object other than by being given up. Until the caller's open
/// writes are saved, a crash makes the object one that only `Heap::collect` frees. Until they end,
/// no one frees it.
/// It leaves the value of one of the caller's `innermost` last `ValueChange`s.
void start_move(ObjectId id, std::size_t innermost);
/// If not, `start_move` would wait for the pool. `prepare_move` does that waiting, and its effect
/// lasts as long as the caller's open writes.
bool can_start_move_at_once(ObjectId id);
void prepare_move(ObjectId id);

/// Pays for the count of an object that has one owner, so that a full pool cannot stop a change.
void start_count(ObjectId id);
/// Undoes that, for the caller's shared claim. Throws `UsageError` if there are other owners.
void end_count(ObjectId id);
/// These add a field and a local owner. They throw `NotFound` if the object has been freed.
void add_owner(ObjectId id);
void add_local_owner(ObjectId id);
/// Call it before a local owner hands its claim to a field.
void prepare_for_field(ObjectId id);
/// `UINT64_MAX` if a crash has left the number unknown.
std::uint64_t count_owners(ObjectId id);

/// Accounts for the claims of one stored value while it is added, changed or removed. Unless it is
/// committed, they all go back to where they were. It belongs to one thread or task.
class ValueChange {
 public:
  /// It changes no value, and only keeps the caller's other changes open.
  ValueChange();
  /// `holder` says which heap the value is in.
  explicit ValueChange(const ObjectSpace& holder);
  explicit ValueChange(const WritePin& holder);
  explicit ValueChange(runtime::OpenHeap& holder);
  ValueChange(ValueChange&& other) noexcept;
  ValueChange& operator=(ValueChange&& other) noexcept;
  ValueChange(const ValueChange&) = delete;
  ValueChange& operator=(const ValueChange&) = delete;
  ~ValueChange();

  /// For a claim that the value may get without `adopt`. If the object is in another heap, that one
  /// learns of it. Only the first such object waits for the pool.
  void record_holder_of(ObjectId id) const;

  /// Notes the value that is there now. Call it under that value's write pin.
  void replaces(std::string_view old_value, ListClaims list);
  /// The program is about to change a copy of the value. Unless that is committed, what it moves
  /// into the copy goes back to where it was.
  void begin_update();
  /// For each field of that copy, even a null one, once the program is done with it and before any
  /// is adopted or given back. Nothing goes back to it, since it ends with the copy.
  void note_left_in_value(const AnyOwningField& field) noexcept;
  /// For a field of such a copy that will not be adopted. It goes on as a mere copy.
  void give_back(const AnyOwningField& field) noexcept;
  /// Call it while handling the exception that ends an update. If the value got an older object
  /// that cannot go back, that stays allocated, and this throws `UsageError`.
  void fail_update();
  /// For a field of the copy that the program is about to change. Wherever it is moved, it gets its
  /// claim at the commit, unless a stored value has that.
  void lend(const AnyOwningField& field);
  /// Finds the claim for a field of the new value, and leaves it as it is stored. Throws
  /// `UsageError` if the field is a copy of a unique one that is stored elsewhere.
  void adopt(const AnyOwningField& field);
  /// Throws as `adopt` would, unless two of the new value's fields want one claim.
  void check(const AnyOwningField& field) const;
  /// Throws `UsageError` if the value is an object that a migration must leave whole, and has yet
  /// to adopt one of its old fields.
  void check_may_disown() const;
  /// The program changes the value in these bytes.
  void is_changed_in(std::span<const char> bytes);
  /// Adopts a field that is already in place, so that only the next flush can tell of a copy. Its
  /// object gains an owner, even if the pool is out of reach. A unique one is then left to
  /// `Heap::collect`.
  void adopt_in_place(const AnyOwningField& field) noexcept;
  /// False unless a field has left the value, and is yet to get its claim.
  bool may_wait_to_commit() const;
  /// The new value is stored. What only the old one owned goes to a field that was moved out of
  /// it, or else is given up when the caller's writes have all ended.
  void commit() noexcept;

 private:
  std::unique_ptr<containers::OpenValue> value_;
};

/// While it lasts, copies of a root's fields may be stored in the successor that a migration
/// builds. One of the two must be dropped before it ends.
class Succession {
 public:
  /// A single object has no `successor`.
  explicit Succession(const ObjectSpace& objects, const ObjectSpace* successor = nullptr);
  Succession(const Succession&) = delete;
  Succession& operator=(const Succession&) = delete;
  ~Succession();

  /// Call it before the successor gets the root's name, from when its copies outlast a crash.
  void prepare_to_rename() const;

 private:
  std::uint64_t heap_;
  const runtime::Space* successor_;
};

}  // namespace farheap::detail
