// What one flush saves. Each covers the writes that had ended when it began.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/write_back/saved_container.hpp"

namespace farheap::runtime {

struct Flush {
  enum class Scope : std::uint8_t {
    /// The heap's writes, and then its held erasures.
    kEverything,
    /// Only its writes, so it waits for no other heap.
    kWrites,
    /// As much of everything as needs no wait for a write pin, such as the caller's.
    kUnguarded,
    /// The objects that no guard holds. It runs no attachment, so no `update` holds it up either.
    kObjects,
    /// The same, and the erasures from temporaries, which give credit back.
    kObjectsAndErasures,
    /// One container's writes, but not its held erasures.
    kContainer,
  };

  bool skips_guarded() const {
    return scope == Scope::kUnguarded || scope == Scope::kObjects ||
           scope == Scope::kObjectsAndErasures;
  }
  /// Whether a barrier may be waiting for its caller, who must then make the pass itself.
  bool runs_aside() const {
    return scope == Scope::kObjects || scope == Scope::kObjectsAndErasures || try_save_held;
  }

  Scope scope = Scope::kEverything;

  // For `kContainer`.
  SavedContainer* container = nullptr;
  /// All its dirty keys as `DirtyKeys` lists them, if they are known. That spares the pass.
  std::optional<std::string> keys;
  /// For a caller that holds write pins. It is offered each object that is being written.
  std::function<bool(std::string_view key)> try_save_held;
};

}  // namespace farheap::runtime
