// `farheap heap accept-loss`.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cstdint>
#include <cstdio>
#include <vector>

#include "operator_session.hpp"

namespace farheap::cli {
namespace {

/// The leader takes no shard on trust until this has named it.
Json announce_and_accept(const Access& access, const Json& id) {
  Json arguments = heap_by_id(id);
  arguments["announced"] = Json::array();
  for (;;) {
    Json answer = call(access, "heap.accept_loss", arguments);
    if (!answer.contains("may_be_old")) return answer;
    const auto shards = answer["may_be_old"].get<std::vector<std::uint32_t>>();
    fmt::print(stderr,
               "Taking these shards on trust, though no other copy shows them to be recent: {}.\n"
               "They may give old values if a disk has lost its last writes unnoticed. If one is "
               "known to be old, or the heap is frozen, the heap is sealed.\n",
               fmt::join(shards, ", "));
    for (const std::uint32_t shard : shards) arguments["announced"].push_back(shard);
  }
}

}  // namespace

int accept_loss(const Access& access, const HeapName& name) {
  const Json heap = announce_and_accept(access, look_up_heap(access, name)["id"]);
  if (printed_as_json(access, heap)) return kExitOk;
  if (heap.value("sealed", false)) {
    fmt::print(
        "Heap {0} is sealed, and will not open again, since it may lack saved writes.\n`farheap "
        "heap clone {0} NEW_NAME` or `farheap heap export --accept-loss` gives what is left.\n",
        text_of(heap["name"]));
  }
  if (heap["lost_shards"] == 0) {
    fmt::print("Heap {} has no lost shard.\n", text_of(heap["name"]));
  } else {
    fmt::print("{} shards of heap {} are lost for good. Their keys throw DataLost.\n",
               text_of(heap["lost_shards"]), text_of(heap["name"]));
  }
  return kExitOk;
}

}  // namespace farheap::cli
