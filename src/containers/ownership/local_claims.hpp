// The table behind farheap/detail/local_claims.hpp.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>

#include "farheap/detail/local_claims.hpp"

namespace farheap::containers {

/// What a field shares with its copies. It gives up a claim that it still holds when it ends.
class LocalClaim {
 public:
  enum class State : std::uint8_t {
    /// The field comes from a value whose write is open, and which still has the claim.
    kBorrowed,
    kHeld,
    /// A stored value or an owning pointer has taken it.
    kSpent,
  };

  LocalClaim(const detail::Claim& claim, State state, bool was_inherited = false);
  LocalClaim(const LocalClaim&) = delete;
  LocalClaim& operator=(const LocalClaim&) = delete;
  ~LocalClaim() {
    if (try_take(claim_.opening)) detail::give_up_quietly(claim_);
  }

  const detail::Claim& claim() const { return claim_; }
  /// By the clock of `MovedFrom`.
  std::uint64_t made_at() const { return made_at_; }
  bool was_inherited() const { return was_inherited_; }
  State state() const { return state_; }
  void set(State state);
  /// False unless it holds a claim of this opening.
  bool try_take(detail::Opening opening);

 private:
  const detail::Claim claim_;
  const std::uint64_t made_at_;
  const bool was_inherited_;
  std::atomic<State> state_{State::kSpent};
};

/// By the clock of `MovedFrom`. A move keeps both times, and a copy the second.
struct FieldAge {
  static FieldAge now();

  std::uint64_t made_at = 0;
  /// When the first field of which this is a copy was read or made.
  std::uint64_t read_at = 0;
};

/// An entry of the table.
struct LocalField {
  bool holds_claim() const { return claim && claim->state() == LocalClaim::State::kHeld; }

  /// A mere copy has null.
  std::shared_ptr<LocalClaim> claim;
  FieldAge age;
  /// As `detail::keep_only_until_close`. Its copies are the program's own.
  bool ends_at_close = false;
};

/// Names a field's object while the field itself leaves the table.
class KeptName {
 public:
  explicit KeptName(ObjectId object);
  KeptName(const KeptName&) = delete;
  KeptName& operator=(const KeptName&) = delete;
  ~KeptName() { detail::leave_claim(field_); }

  void keep_only_until_close() const { detail::keep_only_until_close(field_); }

 private:
  ObjectId field_;
};

/// The field must have none yet.
void attach_local_claim(std::shared_ptr<LocalClaim> local, ObjectId& field,
                        FieldAge age = FieldAge::now());
/// Makes the field a mere copy, which names the object.
void attach_name(ObjectId object, ObjectId& field, FieldAge age = FieldAge::now());
/// Nothing for a stored field.
std::optional<LocalField> find_local_field(const ObjectId& field);
/// These give null for a mere copy, and for a stored field.
std::shared_ptr<LocalClaim> find_local_claim(const ObjectId& field);
std::shared_ptr<LocalClaim> detach_local_claim(ObjectId& field);
/// Leaves `from` null. False if it had no `LocalClaim`.
bool move_local_field(ObjectId& from, ObjectId& to);

/// For a claim whose end would free its object. False unless local fields name that, and so inherit
/// the claim.
bool try_leave_to_heirs(const detail::Claim& claim);
/// These are for a field that has the claim's object, kind and opening.
bool has_inherited(const detail::Claim& like);
bool try_take_inherited(const detail::Claim& like);

/// How many local fields name the object. It counts no further than two.
int count_few_names(ObjectId object);
bool has_had_local_claims();
bool is_held_locally(ObjectId object);

}  // namespace farheap::containers
