// The fields and pointers that have been moved from during open updates, so that an update which
// throws can give their objects back. Each is forgotten when it is assigned or ends. Thread-safe.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <tuple>
#include <utility>

#include "base/spin_lock.hpp"
#include "containers/ownership/local_claims.hpp"

namespace farheap::containers {

class MovedFrom {
 public:
  /// Both count the starts of updates and the moves, in one order.
  struct Update {
    /// The start of its caller's outermost update.
    std::uint64_t outermost = 0;
    std::uint64_t start = 0;
  };
  struct Source {
    ObjectId* content;
    detail::MoveSource kind;
    detail::TakeBack take_back;
    bool is_swapped = false;
    /// The local claim that left a field. It is only compared.
    const LocalClaim* origin = nullptr;
    bool held_claim = true;
    FieldAge age{};

    static Source of_field(ObjectId& field, detail::Sharing sharing, bool is_swapped);
  };

  /// `around` is null unless the caller is in another update.
  Update begin(const Update* around);
  void end(const Update& update);

  std::uint64_t now() const { return time_; }
  /// The update has made this object, or a claim on it.
  void note_new_claim(const Update& update, ObjectId id);
  bool is_new_in(const Update& update, const LocalClaim& local);

  void note(const Update& update, const Source& source);
  void forget(const ObjectId& source);
  /// For fields whose destructors do not run.
  void forget_all_in(std::span<const std::byte> bytes);
  /// Gives it to the first source from which the update moved it, of those that are left null. With
  /// none, it is swapped back. `local` is null for a mere copy. Copies of a `SharedPtr` cannot be
  /// told apart, so all those that were moved from get the object. False if none does.
  bool give_back(const Update& update, const detail::Claim& claim,
                 const std::shared_ptr<LocalClaim>& local);

 private:
  /// The outermost update, the object, and the time of the move.
  using Move = std::tuple<std::uint64_t, ObjectId, std::uint64_t>;
  using Sources = absl::btree_map<Move, Source>;

  /// The end if there is none.
  Sources::iterator find_source(const Update& update, const detail::Claim& claim,
                                const LocalClaim* local);
  void copy_to_shared_pointers(const Update& update, const detail::Claim& claim, const void* owner);
  std::atomic<std::uint32_t>& count_near(const ObjectId* source);
  Sources::iterator erase(Sources::iterator source);

  std::atomic<std::uint64_t> time_{0};
  /// By a hash of the address, so that few other fields need the lock as they end.
  std::array<std::atomic<std::uint32_t>, 1021> counts_{};
  SpinLock lock_;
  Sources sources_;
  absl::btree_map<const void*, Move> moves_;
  /// By the outermost update and the object, the time of the latest.
  absl::btree_map<std::pair<std::uint64_t, ObjectId>, std::uint64_t> new_claims_;
};

}  // namespace farheap::containers
