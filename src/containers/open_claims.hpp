// What a task has done to claims during writes that it still has open.
//
// Until they all end, an `update` may throw, which leaves its object with the fields that it had.
// So nothing that such a field could get back is freed before then, and no mark is released.
#pragma once

#include <vector>

#include "farheap/detail/claims.hpp"
#include "runtime/memory/pin_table.hpp"

namespace farheap::containers {

class OpenValue;

class OpenClaims {
 public:
  /// The caller's, or null if it has none.
  static OpenClaims* find();
  /// Call `finish_unless_open` after using it.
  static OpenClaims& find_or_add();
  void finish_unless_open() noexcept;

  /// Marks the object until the caller's writes have ended and are saved.
  static void mark(ObjectId id);
  /// Puts off the end of a claim, if the caller may be holding one that its field could get back.
  static bool defer_if_moving(const detail::Claim& claim);
  void note_move() { has_moves_ = true; }
  /// A claim was taken from a value whose write was then undone, so the object has one too many.
  void note_doubled(ObjectId id) { doubled_.push_back(id); }

  /// Gives the claim up when the caller's writes end.
  void release_later(const detail::Claim& claim) { releases_.push_back(claim); }
  /// Takes such a claim back. False if there is none on the object.
  bool cancel_release(ObjectId id);

  /// The values that the caller is changing, the innermost last.
  std::vector<OpenValue*>& values() { return values_; }

 private:
  void finish() noexcept;
  void close_marks() noexcept;

  /// Null while this is spare or finishing.
  runtime::PinTable* pins_ = nullptr;
  bool finishing_ = false;
  bool waits_for_pins_ = false;
  bool has_moves_ = false;
  std::vector<OpenValue*> values_;
  std::vector<ObjectId> marked_;
  std::vector<ObjectId> doubled_;
  std::vector<detail::Claim> releases_;
};

}  // namespace farheap::containers
