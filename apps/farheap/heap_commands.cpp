// `farheap heap` and `farheap verify`.
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <thread>
#include <utility>

#include "copy_comparison.hpp"
#include "farheap/errors.hpp"
#include "operator_session.hpp"

namespace farheap::cli {
namespace {

using namespace std::chrono_literals;

/// A server walks a shard in slices, between reads.
constexpr Duration kWalkTimeout = 10min;
constexpr Duration kTimeForOwnerToAnswer = 5s;
constexpr int kComparisonTries = 3;

std::string state_of(const Json& heap) {
  if (const Json dispute = heap.value("dispute", Json()); !dispute.is_null())
    return text_of(dispute);
  if (heap.value("frozen", false)) return "FROZEN";
  if (heap["lost_shards"] > 0) return "DATA LOST";
  if (heap.value("sealed", false)) return "SEALED";
  if (heap.value("offline_shards", 0) > 0) return "offline";
  if (heap.value("unchecked_shards", 0) > 0) return "unchecked";
  if (heap["degraded_shards"] > 0) return "degraded";
  return heap["moving_shards"] > 0 ? "moving" : "healthy";
}

std::string heap_table(const Json& heaps) {
  Table table{{"TENANT", "HEAP", "ID", "SIZE", "SERVERS", "STATE", "OWNER"}};
  for (const Json& heap : heaps) {
    const bool away = !heap["owner"].is_null() && heap["owner_connected"] == false;
    const std::string users = heap.contains("version")
                                  ? fmt::format("(readers: {})", text_of(heap["reader_count"]))
                                  : text_of(heap["owner"]) + (away ? " (not connected)" : "");
    table.push_back({text_of(heap["tenant"]), text_of(heap["name"]), text_of(heap["id"]),
                     size_of(heap["used_bytes"]), text_of(heap["server_count"]),
                     state_of(heap) + (heap.value("on_disk", false) ? ", on disk" : ""), users});
  }
  return format_table(table);
}

}  // namespace

int list_heaps(const Access& access, const std::string& tenant) {
  const Json heaps = call(access, "heap.list", {{"tenant", tenant}});
  if (!printed_as_json(access, heaps)) fmt::print("{}", heap_table(heaps));
  return kExitOk;
}

int show_heap(const Access& access, const HeapName& name) {
  const Json heap = call(access, "heap.show", heap_by_name(name));
  if (printed_as_json(access, heap)) return kExitOk;
  Table shards{{"SHARD", "SIZE", "COPIES"}};
  for (const Json& shard : heap["shards"]) {
    std::string copies = shard["lost"] == true ? "LOST  " : "";
    Json bytes = 0;
    for (const Json& copy : shard["copies"]) {
      copies += text_of(copy["address"]);
      copies += copy["state"] == "complete" ? "  " : " (" + text_of(copy["state"]) + ")  ";
      bytes = std::max(bytes, copy["used_bytes"]);
    }
    shards.push_back({std::to_string(shards.size() - 1), size_of(bytes), copies});
  }
  fmt::print("{}\n{}", heap_table(Json::array({heap})), format_table(shards));
  return kExitOk;
}

int release_heap(const Access& access, const HeapName& name) {
  const Json heap = look_up_heap(access, name);
  Json arguments = heap_by_id(heap["id"]);
  arguments["owner_epoch"] = heap["owner_epoch"];
  try {
    call(access, "heap.release", arguments, access.timeout + kTimeForOwnerToAnswer);
  } catch (const Unavailable& error) {
    throw Unavailable(
        fmt::format("{}\nThe heap may yet be released; see `farheap heap list`.", error.what()));
  }
  if (printed_as_json(access, {{"id", heap["id"]}, {"released_from", heap["owner"]}}))
    return kExitOk;
  if (heap["owner"].is_null()) {
    fmt::print("Heap {} has no owner.\n", text_of(heap["name"]));
  } else {
    fmt::print("Released heap {} from {}, which is fenced if it still runs.\n",
               text_of(heap["name"]), text_of(heap["owner"]));
  }
  return kExitOk;
}

int remove_heap(const Access& access, const HeapName& name, bool force) {
  Json heap = look_up_heap(access, name);
  heap.erase("shards");
  Json arguments = heap_by_id(heap["id"]);
  arguments["force"] = force;
  try {
    heap.update(call(access, "heap.remove", arguments));
  } catch (const Unavailable& error) {
    throw Unavailable(
        fmt::format("{}\nThe heap may yet be removed; see `farheap heap list`.", error.what()));
  }
  if (!printed_as_json(access, heap)) {
    fmt::print("Removed heap {}, freeing {}.\n", text_of(heap["name"]),
               size_of(heap["used_bytes"]));
  }
  return kExitOk;
}

int verify_heap(const Access& access, const HeapName& name) {
  const Json heap = call(access, "heap.show", heap_by_name(name));
  require_one_history(heap);
  Json arguments = heap_by_id(heap["id"]);
  std::array<std::size_t, 3> counts{};
  std::uint64_t objects = 0;
  Json problems = Json::array();
  for (std::size_t shard = 0; shard < heap["shards"].size(); ++shard) {
    arguments["shard"] = shard;
    Json copies;
    Finding finding{Finding::kUnchecked};
    for (int tries = 0; tries < kComparisonTries && finding.kind == Finding::kUnchecked; ++tries) {
      std::this_thread::sleep_for(tries * 20ms);
      const Json earlier =
          std::exchange(copies, call(access, "heap.digest", arguments, kWalkTimeout));
      finding = compare_copies(copies, earlier);
    }
    ++counts.at(finding.kind);
    if (finding.kind == Finding::kSame) {
      objects += copies.front()["objects"].get<std::uint64_t>();
    } else {
      problems.push_back({{"shard", shard}, {"problem", finding.detail}});
    }
  }
  const auto [same, unchecked, damaged] = counts;
  if (!printed_as_json(access, {{"objects", objects},
                                {"same", same},
                                {"unchecked", unchecked},
                                {"damaged", damaged},
                                {"problems", problems}})) {
    for (const Json& problem : problems) {
      fmt::print("Shard {}: {}.\n", text_of(problem["shard"]), text_of(problem["problem"]));
    }
    fmt::print(
        "{} shards with {} objects are the same on every copy; {} are damaged; {} could not "
        "be compared.\n",
        same, objects, damaged, unchecked);
  }
  if (damaged > 0) return kExitDamaged;
  return unchecked > 0 ? kExitDegraded : kExitOk;
}

}  // namespace farheap::cli
