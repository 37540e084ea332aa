// Bounds the connections of published heaps' readers, so that owners and repairs always find memory
// and descriptors. Thread-safe.
//
// One heap may have half of the places, so that its readers can all open the next version.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>

#include "protocol/object.hpp"

namespace farheap::server {

class ReaderPlaces {
 public:
  /// Readers may take half of the capacity.
  explicit ReaderPlaces(std::uint64_t capacity_bytes);

  /// They may take half of these, too.
  void limit_descriptors(std::size_t descriptors);
  /// A place, which is held until the result is dropped, or null. While the server's memory is
  /// short, only a heap's first few readers get one.
  std::shared_ptr<void> take(protocol::HeapId heap, bool is_memory_short);
  std::size_t taken() const;

 private:
  mutable std::mutex mutex_;
  std::size_t most_;
  std::size_t taken_ = 0;
  std::map<protocol::HeapId, std::size_t> by_heap_;
};

}  // namespace farheap::server
