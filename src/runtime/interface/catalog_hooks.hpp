// All that the core asks of the layers above it. A heap's catalog answers. Thread-safe.
#pragma once

#include <cstdint>
#include <exception>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "protocol/following.hpp"
#include "protocol/object.hpp"
#include "runtime/interface/hint_room.hpp"

namespace farheap::runtime {

class OpenHeap;
class Space;

class GuardWaits;

class CatalogHooks {
 public:
  /// Runs last in the making of a heap.
  using Make = std::unique_ptr<CatalogHooks> (*)(OpenHeap& heap);

  virtual ~CatalogHooks() = default;

  /// The heap is closing, fenced or inherited, so start nothing more. It must take no lock.
  virtual void stop() = 0;
  /// Closing waits for this.
  virtual bool is_idle() const = 0;
  virtual HintRoom& hint_room() = 0;
  /// Whether a clear has returned and has yet to end. False for the task of such a clear, which is
  /// known by its `waits`.
  virtual bool is_behind_clear(const GuardWaits* waits) const = 0;
  /// Must be shown every object that comes from the pool, before the program is.
  virtual void see(protocol::ContainerId container, std::string_view key,
                   std::string_view value) = 0;
  /// Whether to fetch this object on a guess, which `see` cannot tell from the program's own read.
  virtual bool may_guess(std::uint64_t id) = 0;
  /// What the mirrors say of a record whose shard is lost. Nothing if they cannot tell.
  virtual std::optional<std::optional<std::string>> recover(const Space& space,
                                                            std::string_view key) const = 0;
  /// The error to give in place of the pool's word that this key is absent. Usually null.
  virtual std::exception_ptr loss_if_absent(const Space& space, std::string_view key) const = 0;
  /// The first position near this one in the order of making that is known to have no object yet,
  /// and so is not worth a fetch.
  virtual std::uint64_t first_unused_near(std::uint64_t position) const = 0;
  /// Any ID below this one is an earlier owner's.
  virtual std::uint64_t first_own_id() const = 0;
  /// This owner has given out none from here up.
  virtual std::uint64_t next_id() const = 0;
  /// The latest few of the IDs that pointers into this heap hold.
  virtual protocol::PointerHeaps pointer_heaps() const = 0;
  /// The seed of the objects' container in the heap that made this one, before any import.
  virtual std::uint64_t seed_at_making(std::uint64_t id) const = 0;
};

}  // namespace farheap::runtime
