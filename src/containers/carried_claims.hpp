// The unique objects that a migration has stored in a root's successor while the old root still
// owns them. Whichever of the two is dropped takes the entry here, and so frees nothing.
//
// The list is a temporary far container, so it can be of any length. Thread-safe.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "farheap/object_id.hpp"
#include "farheap/object_space.hpp"
#include "farheap/task.hpp"

namespace farheap::containers {

class CarriedClaims {
 public:
  /// Migrations may overlap, and then share the list.
  void start(const ObjectSpace& objects);
  /// The last to end calls `left_over` for each object that neither root gave up.
  void end(FunctionRef<void(std::uint64_t object)> left_over);

  bool is_migrating() const { return migrations_ != 0; }
  /// False if the object is listed already, or nothing is being migrated.
  bool try_add(ObjectId id);
  bool try_take(ObjectId id) { return is_migrating() && try_take_listed(id); }

 private:
  std::optional<ObjectSpace> list();
  bool try_take_listed(ObjectId id);

  std::atomic<int> migrations_{0};
  Mutex mutex_;
  std::optional<ObjectSpace> list_;
};

}  // namespace farheap::containers
