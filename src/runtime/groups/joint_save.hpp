// Saves a change to two pinned objects as a group's is saved: a restart sees all of it or none.
#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <string_view>

#include "farheap/pin.hpp"
#include "runtime/interface/journal_room.hpp"

namespace farheap::runtime {

class OpenHeap;
class Space;

class JointSave {
 public:
  /// The second is empty if both objects are one.
  using Pins = std::array<WritePin, 2>;

  /// One that does nothing.
  JointSave() = default;
  /// Each container's small record with the key `header`, if given, goes along. It does nothing if
  /// either is a temporary. Throws `UsageError` if they are in different heaps.
  JointSave(Space& a, Space& b, std::string_view header = {});

  bool is_needed() const { return heap_ != nullptr; }
  /// Ask before the change. If false, release the pins and `wait`.
  bool try_admit(const Pins& pins);
  bool is_too_large() const;
  /// Throws `InvalidArgument` if it is too large, and otherwise what a group would.
  void wait();
  /// After the change, under the same pins.
  void save(Pins& pins);

 private:
  bool try_pin_headers();

  OpenHeap* heap_ = nullptr;
  std::array<Space*, 2> spaces_{};
  std::string_view header_;
  Pins headers_;
  std::size_t bytes_ = 0;
  /// It waits for its turn only once, or it could be overtaken for ever.
  bool has_had_turn_ = false;
  std::optional<JournalRoom::Admission> admission_;
  std::size_t admitted_bytes_ = 0;
};

}  // namespace farheap::runtime
