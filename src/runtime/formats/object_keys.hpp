// What a heap keeps about its objects besides their bytes. docs/internals/heap-format.md gives the
// layout.
#pragma once

#include <string>

#include "farheap/object_id.hpp"
#include "protocol/object.hpp"

namespace farheap::runtime {

inline constexpr protocol::ContainerId kSettingsContainer = 0;
inline constexpr protocol::ContainerId kObjectsContainer = 1;
inline constexpr protocol::ContainerId kRootsContainer = 2;
/// In both, a key starts with an object's ID.
inline constexpr protocol::ContainerId kMarksContainer = 4;
inline constexpr protocol::ContainerId kNotesContainer = 6;
/// Its keys name the codecs that may hide a pointer, of each program that has made anything.
inline constexpr protocol::ContainerId kCodecsContainer = 7;
/// Its values name the other heaps whose fields have owned an object of this one.
inline constexpr protocol::ContainerId kOwningHeapsContainer = 10;
/// Pages of the keys that a handover passes on.
inline constexpr protocol::ContainerId kHotKeysContainer = 11;
/// IDs below this one are kept for the library's own containers.
inline constexpr protocol::ContainerId kFixedContainers = 16;

/// Whether it is one of the library's containers, other than those of the objects and the roots.
constexpr bool is_bookkeeping(protocol::ContainerId id) { return id == 0 || (id >= 3 && id < 16); }

/// Of the count of a shared object's owners, which lies among the objects.
inline std::string count_key(ObjectId id) { return std::string(id.key()) + 'c'; }

}  // namespace farheap::runtime
