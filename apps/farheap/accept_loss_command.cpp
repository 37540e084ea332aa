// `farheap heap accept-loss`.
#include <fmt/core.h>

#include "operator_session.hpp"

namespace farheap::cli {

int accept_loss(const Access& access, const HeapName& name) {
  const Json heap = call(access, "heap.accept_loss", heap_by_id(look_up_heap(access, name)["id"]));
  if (printed_as_json(access, heap)) return kExitOk;
  if (heap["lost_shards"] == 0) {
    fmt::print("Heap {} has no lost shard.\n", text_of(heap["name"]));
  } else {
    fmt::print("{} shards of heap {} are lost for good. Their keys throw DataLost.\n",
               text_of(heap["lost_shards"]), text_of(heap["name"]));
  }
  return kExitOk;
}

}  // namespace farheap::cli
