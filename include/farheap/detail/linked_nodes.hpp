// The untyped core of `List`: a ring of far objects, one for each element and one for the end.
#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "farheap/detail/claims.hpp"
#include "farheap/detail/lifeline.hpp"
#include "farheap/function_ref.hpp"
#include "farheap/object_space.hpp"

namespace farheap::detail {

/// Thread-safe. A call that names a node that has been erased throws `NotFound`.
class LinkedNodes {
 public:
  using Id = std::uint64_t;
  using Take = FunctionRef<void(std::string_view)>;
  enum class Side : std::uint8_t { kNext, kPrevious };
  static constexpr Id kEnd = 0;

  /// Reads the pool the first time, and after a crash walks the list.
  static std::shared_ptr<LinkedNodes> open(const ObjectSpace& space);

  LinkedNodes() = default;
  LinkedNodes(const LinkedNodes&) = delete;
  LinkedNodes& operator=(const LinkedNodes&) = delete;
  virtual ~LinkedNodes() = default;

  virtual const ObjectSpace& node_space() const = 0;
  virtual Lifeline node_lifeline() const = 0;
  virtual std::uint64_t size() const = 0;
  virtual Id neighbour(Id id, Side side, Access access) const = 0;
  virtual void read(Id id, Access access, Take take) const = 0;
  /// Reads the node on that side of the end. Throws `std::out_of_range` if the list is empty.
  virtual void read_outermost(Side side, Take take) const = 0;
  /// Calls `visit` with a copy of each value in turn, and again if that returns false. Any node may
  /// be erased meanwhile.
  virtual void walk(FunctionRef<bool(Id, std::string_view)> visit) = 0;
  /// As `List::for_each_sound`.
  virtual void walk_past_losses(FunctionRef<void(Id, std::string_view)> visit) = 0;
  /// False too if the element has been erased.
  virtual bool has_value(Id id, std::string_view value) const = 0;
  /// It holds no pin while it waits for the pool.
  virtual void write(Id id, std::string_view value) = 0;
  /// `change` runs under the node's write pin, and returns the new bytes.
  virtual void update(Id id, FunctionRef<std::string_view(std::string_view)> change) = 0;
  /// Exchanges two values, or changes nothing. `moving` gets each just before.
  virtual void swap_values(Id id, LinkedNodes& other_list, Id other, Take moving) = 0;

  /// Adds a node on that side of `id`, and returns it.
  virtual Id insert(Id id, Side side, std::string_view value) = 0;
  /// Returns the node that followed.
  virtual Id erase(Id id, Take take) = 0;
  /// The same, but it returns false unless the node is there, with the value `expected`.
  virtual bool erase_if_equal(Id id, std::string_view expected, Take take) = 0;
  /// Erases the node on that side of the end. Returns false if the list is empty.
  virtual bool pop(Side side, Take take) = 0;
  /// Erases every node at one instant, and then ends their claims, unless `list` is null. The
  /// background may finish that, and keeps `handle` meanwhile.
  virtual void clear(const ObjectSpace& handle, ListClaims list) = 0;
  virtual void wait_for_clears() const = 0;

  /// The node as a far object.
  virtual bool is_local(Id id) const = 0;
  virtual void evict(Id id) const = 0;
  virtual void prefetch(Id id, Access access) const = 0;
};

}  // namespace farheap::detail
