// What a task has done to owning fields under write pins that it still holds.
//
// Until those pins end, an `update` may throw, which leaves its object with the fields that it had.
// So nothing is freed before then, and no mark is released.
#pragma once

#include <cstdint>
#include <vector>

#include "farheap/detail/ownership.hpp"
#include "runtime/memory/pin_table.hpp"

namespace farheap::containers {

class OpenClaims {
 public:
  /// Marks the object until the caller's write pins have ended and are saved. `moves` says that a
  /// field is losing it while it lives on, so that an undone write would leave it an owner too
  /// many.
  static void mark(ObjectId id, bool moves);
  /// Gives the claim up when the caller's write pins end. False if there are none.
  static bool defer(const detail::Claim& claim);
  /// Whether the caller may be holding an object that its field could yet get back.
  static bool has_moves();

 private:
  struct Change {
    ObjectId id;
    bool moves;
    std::uint32_t undone_writes;
  };
  struct Release {
    detail::Claim claim;
    std::uint32_t undone_writes;
  };

  static OpenClaims* find();
  static OpenClaims& find_or_add();
  static void finish() noexcept;
  void close_changes(std::uint32_t undone_writes) const noexcept;

  /// Null while this is spare.
  const runtime::PinTable* pins_ = nullptr;
  bool has_moves_ = false;
  std::vector<Change> changes_;
  std::vector<Release> releases_;
};

}  // namespace farheap::containers
