// The copies of owning fields that an update's callback has left in its value. A copy has no claim,
// and whether its object still has an owner may be known only to the background. So if the update
// fails, a copy may just end only if
// - it goes back to the variable that it was moved from, or
// - the callback made it, and either another local field names its object, or the callback read it
//   from a stored value and has let go of nothing that may own that object.
// Any other is *lost*, and its object is put in doubt while the update still names it.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "containers/ownership/local_claims.hpp"
#include "containers/ownership/open_claims.hpp"

namespace farheap::containers {

class UpdateCopies {
 public:
  /// `start` is the update's, by the clock of `MovedFrom`.
  UpdateCopies(const OpenClaims& open, std::uint64_t start);

  /// Call these two as the callback ends, before any claim changes hands.
  /// `is_stored` says that the value that the update replaces owns the object.
  void add(const detail::Claim& claim, FieldAge age, bool is_stored);
  /// Whether an object that the callback has written is all that keeps one that it had copied.
  bool has_wrapped_last_copy();

  /// The callback has stored this copy in an object, which may be a new one.
  void note_wrapped(ObjectId id, FieldAge age);
  void note_given_back(ObjectId id);
  /// By any field but the one that this keeps.
  bool is_named_elsewhere(ObjectId id) const;
  /// Call it once the value's fields have left the table. It adds the lost objects to `spared`.
  void spare_lost(std::vector<ObjectId>& spared) const;

 private:
  struct Copy {
    explicit Copy(const detail::Claim& of) : claim(of), name(of.id) {}

    detail::Claim claim;
    KeptName name;
    bool was_moved_in = false;
    bool may_have_no_owner = false;
    bool is_given_back = false;
  };

  bool may_have_let_go_of(ObjectId id) const;
  bool is_lost(const Copy& copy) const;

  const OpenClaims& open_;
  const std::uint64_t start_;
  const std::uint64_t background_frees_at_start_;
  std::map<ObjectId, Copy> copies_;
  /// Each with whether it was read before the update began.
  std::map<ObjectId, bool> wrapped_;
};

}  // namespace farheap::containers
