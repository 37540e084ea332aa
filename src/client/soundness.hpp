// Whether an object that a server sent is the one that a client stored.
#pragma once

#include "protocol/checksum.hpp"
#include "protocol/data_messages.hpp"

namespace farheap::client {

inline bool is_sound(protocol::HeapId heap, const protocol::StoredObject& object) {
  return object.checksum ==
         protocol::object_checksum(heap, object.container, object.key, object.value);
}

}  // namespace farheap::client
