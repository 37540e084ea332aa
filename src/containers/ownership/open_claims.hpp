// What a task has done to claims during writes that it still has open.
//
// Until they all end, an `update` may throw, which leaves its object with the fields that it had.
// So nothing that such a field could get back is freed before then, by any task, and no mark is
// released.
//
// A heap's barriers order only its own writes. So if a value is in another heap than its object,
// that waits too until the value's heap has been flushed.
//
// Another thread may end one of the task's write guards, so all of this is used under a lock.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "containers/ownership/background_flush.hpp"
#include "farheap/detail/claims.hpp"
#include "runtime/interface/caller.hpp"

namespace farheap::containers {

class OpenValue;
struct ClaimsOfHolder;

/// Claims with equal keys can stand in for each other. A unique field cannot take a shared claim,
/// since its end would free the object whatever the count.
inline std::pair<ObjectId, bool> claim_key(const detail::Claim& claim) {
  return {claim.id, claim.sharing == detail::Sharing::kShared};
}

class OpenClaims {
 public:
  /// Points to a holder's open claims, if it has any, and locks them. These may nest. Meanwhile the
  /// caller stands in for that holder, so `find` gives the same.
  class Locked {
   public:
    explicit Locked(OpenClaims& claims) : Locked(&claims.holder_, false) {}
    Locked(const Locked&) = delete;
    Locked& operator=(const Locked&) = delete;
    ~Locked();

    explicit operator bool() const { return claims_ != nullptr; }
    OpenClaims& operator*() const { return *claims_; }
    OpenClaims* operator->() const { return claims_; }

   private:
    friend class OpenClaims;
    Locked(ClaimsOfHolder* holder, bool adds);

    ClaimsOfHolder* holder_;
    ClaimsOfHolder* caller_ = nullptr;
    ClaimsOfHolder* stood_in_for_ = nullptr;
    OpenClaims* claims_ = nullptr;
    bool owns_lock_ = false;
  };

  explicit OpenClaims(ClaimsOfHolder& holder) : holder_(holder) {}

  /// The caller's, if it has any.
  static Locked find();
  /// Call `finish_unless_open` after using it.
  static Locked find_or_add();
  /// What is due is done when the lock is released.
  void finish_unless_open() noexcept;

  enum class Change : std::uint8_t {
    kCount,
    /// No one frees the object meanwhile.
    kMove,
    /// The same, when the write has been made and so cannot fail for want of the pool.
    kMoveInPlace,
  };
  /// Marks the object until the caller's writes have ended and are saved.
  /// `is_from_home` says that a claim that moves leaves a value in the object's own heap.
  static void mark(ObjectId id, Change change, bool is_from_home = false);
  /// Puts off the end of a claim, if the caller may be holding one that its field could get back.
  static bool defer_if_moving(const detail::Claim& claim);
  /// A claim was taken from a value whose write was then undone, so that is an extra owner.
  void note_doubled(const detail::Claim& claim) { doubled_.push_back(claim); }
  /// For a field that is stored and has no claim. It needs nothing of the pool. False if the object
  /// is being freed.
  bool try_add_extra_owner(const detail::Claim& claim) noexcept;

  /// The caller is changing a value in this heap.
  void note_holder(runtime::OpenHeap& heap);
  /// For a claim that a value in `heap` has just given up.
  void note_dropped_by(std::uint64_t heap, const detail::Claim& claim);
  /// For a claim whose release has been cancelled. False unless that call noted it as at home.
  bool take_dropped_at_home(const detail::Claim& claim);
  /// If one of those heaps is being migrated, the object's heap takes part.
  void extend_migrations_to(ObjectId id);
  /// Call it before a value gets a claim. If that value may be in another heap, it waits until the
  /// object and its mark are saved.
  void save_for_other_heaps(ObjectId id);
  /// The same ahead of a move, once the object is marked, so that the move need not wait.
  void save_to_move(ObjectId id);
  bool must_save_to_move(ObjectId id) const {
    return has_holder_outside(id.heap) && !saved_to_move_.contains(id);
  }

  /// Call it before a change that may release this many. A long list is charged to the heap's
  /// budget. Throws `BudgetExceeded` if a write pin has held too many back.
  void make_room_to_release(std::size_t count, const runtime::OpenHeap& heap);
  /// Gives the claim up when the caller's writes end.
  void release_later(const detail::Claim& claim) { releases_.push_back(claim); }
  /// The same for one that could otherwise have ended now.
  void put_off(const detail::Claim& claim);
  std::size_t releases() const { return releases_.size(); }
  bool will_release(const detail::Claim& claim) const;
  /// Whether one of those is on this object, or on one that may own it.
  bool may_free(ObjectId id) const;
  /// Takes such a claim back. False if there is none like it.
  bool cancel_release(const detail::Claim& claim);

  /// The values that the caller is changing, the innermost last.
  std::vector<OpenValue*>& values() { return values_; }

 private:
  struct Marked {
    ObjectId id;
    bool is_move;
    detail::Opening opening;
  };

  struct Holder {
    std::uint64_t heap;
    detail::Opening opening;
    /// A clone or an import.
    bool is_copy;
  };

  void finish() noexcept;
  /// Adds the claims that have waited for these moves to `releases`.
  static void close_marks(std::vector<Marked>& marked,
                          std::vector<detail::Claim>& releases) noexcept;
  bool has_holder_outside(std::uint64_t heap) const;
  /// The original of such a heap may own the same objects, so it frees none, even by moving them.
  bool has_copied_holder_outside(std::uint64_t heap) const;
  /// Takes away the marks and releases of one heap, whose background ends them after those flushes.
  void leave_until_holders_are_saved(std::uint64_t heap) noexcept;
  /// Any other may come from a copy of a heap, whose original still has the claim.
  void keep_those_dropped_at_home(std::vector<detail::Claim>& releases);
  std::vector<BackgroundFlush::Result> flush_holders_outside(std::uint64_t heap);

  ClaimsOfHolder& holder_;
  /// It is neither open nor finishing.
  std::atomic<bool> is_spare_{true};
  OpenClaims* next_due_ = nullptr;
  bool waits_for_pins_ = false;
  bool has_moves_ = false;
  std::vector<OpenValue*> values_;
  std::vector<Holder> holders_;
  std::vector<Marked> marked_;
  /// Those that are marked for their counts, which takes one mark however often they change.
  absl::flat_hash_set<std::pair<std::uint64_t, std::uint64_t>> counted_;
  std::set<ObjectId> saved_to_move_;
  /// These stay open until the releases have been made, since those may end the extra owners.
  std::vector<Marked> marked_for_extras_;
  std::vector<detail::Claim> doubled_;
  std::vector<detail::Claim> releases_;
  /// Those of them that no value in another heap gave up, beside a write to a copied heap.
  std::multiset<std::pair<ObjectId, bool>> dropped_at_home_;
  std::shared_ptr<void> charge_for_releases_;
};

}  // namespace farheap::containers
