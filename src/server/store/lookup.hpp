// Finds many keys' objects at once, as fast as memory can deliver them.
//
// A miss in a large store takes a page walk and then a read, and a core overlaps only those that
// are within a few hundred instructions of each other, with no mispredicted branch between. So each
// step works out all of its addresses, and only then asks for them, in a loop that does nothing
// else.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "server/store/index.hpp"

namespace farheap::server {

class Table;

/// What it points to lasts until the lane quiesces.
struct Lookup {
  const Table* table = nullptr;  // Null is an empty one.
  std::uint64_t hash = 0;
  std::size_t wanted_bytes = 0;  // Of the object's slot.

  // The result: the first entry with the hash's tag, if any. It is nearly always the key's.
  Index::Place place{};
  Leaf::Entry* entry = nullptr;
  const Object* object = nullptr;
};

enum class LookupFor : std::uint8_t { kReading, kReplacing };

/// It returns while the objects are still on their way to the cache.
void look_up(std::span<Lookup> lookups, LookupFor purpose);

}  // namespace farheap::server
