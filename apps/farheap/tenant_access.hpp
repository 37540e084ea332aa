// For the commands that open a heap.
#pragma once

#include <string>

#include "base/file_descriptor.hpp"
#include "farheap/heap.hpp"
#include "operator_session.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::cli {

/// Opens heaps as one tenant, with a key that is never in a file system.
class TenantAccess {
 public:
  TenantAccess(const Access& access, const std::string& tenant);

  /// Opens the heap that `heap.show` has described. Throws if its name has passed to another.
  Heap open(const Json& about);
  const HeapOptions& options() const { return options_; }

 private:
  FileDescriptor key_;
  HeapOptions options_;
};

inline runtime::OpenHeap& inside(const Heap& heap) { return unwrap(heap.objects()).heap(); }

/// An older leader lets an open take the heap even then, if that owner is paused.
inline bool has_connected_owner(const Json& heap) {
  return !heap["owner"].is_null() && heap["owner_connected"] == true;
}

}  // namespace farheap::cli
