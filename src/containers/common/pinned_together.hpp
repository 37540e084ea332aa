// Changes to several of a container's objects that others must see as one.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "farheap/function_ref.hpp"
#include "farheap/object_space.hpp"
#include "runtime/groups/joint_save.hpp"

namespace farheap::containers {

/// An object whose key is a number.
struct NumberedObject {
  const ObjectSpace* space = nullptr;
  std::uint64_t number = 0;

  bool operator==(const NumberedObject&) const = default;
};

/// Fills `pins`, but leaves empty that of an object which repeats the one before it, or has no
/// space. It holds none while it waits for another's holder, so callers need agree on no order.
/// Nor does it while it fetches, or their readers would wait for the pool, unless the objects are
/// so large that they keep pushing each other out.
void pin_together(std::span<const NumberedObject> objects, std::span<WritePin> pins);
/// The same, but unless it `may_fetch` under pins, it gives up where it would have to.
bool try_pin_together(std::span<const NumberedObject> objects, std::span<WritePin> pins,
                      bool may_fetch);

/// Exchanges two objects' bytes after the first `kept_bytes`, or changes nothing. Once both are
/// pinned it asks `accepts`, and returns false if that does. `moving` then gets each value.
bool try_swap_values(const std::array<NumberedObject, 2>& objects, std::size_t kept_bytes,
                     runtime::JointSave& joint,
                     FunctionRef<bool(const WritePin&, const WritePin&)> accepts,
                     FunctionRef<void(std::string_view)> moving);

}  // namespace farheap::containers
