// The unique objects whose fields a migration has copied while the old root still owns them.
// Whichever of the two owners is dropped takes the entry here, and so frees nothing.
//
// A crash discards a temporary or an unnamed successor, and its copies with it. Any other holder
// outlasts a crash, so a copy that reaches one gets a mark, which the next owner takes for a doubt.
// The list is a temporary far container, so it can be of any length. Thread-safe.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "farheap/object_id.hpp"
#include "farheap/object_space.hpp"
#include "farheap/task.hpp"

namespace farheap::containers {

class OwnerMarks;

class CarriedClaims {
 public:
  explicit CarriedClaims(OwnerMarks& marks) : marks_(marks) {}

  /// Migrations may overlap, and then share the list. A single object has no `successor`.
  void start(const ObjectSpace& objects, const runtime::Space* successor);
  /// The last to end puts in doubt each object that neither owner gave up. If that fails, the
  /// migration has ended all the same, and the list stays in force until the next one starts.
  static void end(std::uint64_t heap, const runtime::Space* successor);

  /// If a root of this heap is being migrated, that heap takes part until it ends.
  void extend_to(std::uint64_t heap);

  /// Marks every listed object, in those heaps too. Nothing says which have their first owner in
  /// the old root, which a crash after the rename would discard.
  void mark_all();

  bool is_migrating() const { return migrations_ != 0; }
  /// False if the object is listed already, or nothing is being migrated.
  bool try_add(ObjectId id);
  bool try_take(ObjectId id) { return has_list_ && try_take_listed(id); }
  /// Call it before a value is stored with a claim that it had not. `holder` may be unknown.
  void note_holder(ObjectId id, const runtime::Space* holder) {
    if (has_list_) mark_if_exposed(id, holder);
  }

 private:
  using End = void (CarriedClaims::*)(const runtime::Space* successor);

  std::optional<ObjectSpace> list();
  void set_list(std::optional<ObjectSpace> next);
  bool try_take_listed(ObjectId id);
  void mark_if_exposed(ObjectId id, const runtime::Space* holder);
  void mark_listed(const ObjectSpace& listed, std::uint64_t object);
  void replace_by_mark(const ObjectSpace& listed, std::uint64_t object);
  bool try_take_replacement(std::uint64_t object);
  void mark_all_here();
  bool outlasts_crash(const runtime::Space* holder);
  void settle_list();
  void start_here(const ObjectSpace& objects, const runtime::Space* successor);
  static void end_after_frees(std::uint64_t heap, End how, const runtime::Space* successor);
  void end_with_extensions(const runtime::Space* successor);
  void end_here(const runtime::Space* successor);

  OwnerMarks& marks_;
  std::atomic<int> migrations_{0};
  std::atomic<bool> has_list_{false};
  /// Its holder may flush, so nobody with a write pin may wait for it.
  Mutex mutex_;
  /// For them, this guards `list_` and `successors_`. Its holder never waits.
  Mutex writers_mutex_;
  /// An entry's value is its mark's number, or empty.
  std::optional<ObjectSpace> list_;
  /// Marks with this number stand for entries, so that the pool need not hold both.
  std::atomic<std::uint64_t> replacement_number_{0};
  std::atomic<std::uint64_t> replacements_{0};
  std::multiset<const runtime::Space*> successors_;
  /// Taken before any heap's `mutex_`.
  Mutex extending_mutex_;
  /// Without those of other heaps' migrations, which draw in no further heap.
  std::multiset<const runtime::Space*> own_successors_;
  /// The other heaps, each with the successor that it was started with.
  std::map<std::uint64_t, const runtime::Space*> extended_to_;
};

}  // namespace farheap::containers
