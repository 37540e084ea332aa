// What the digests of one shard's copies say about it.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>

namespace farheap::cli {

struct Finding {
  enum Kind : std::uint8_t { kSame, kUnchecked, kDamaged } kind;
  std::string detail;
};

/// Copies that differ count as damaged only if both were at rest, and either had applied the same
/// writes or gave the same digests as the time before.
inline Finding compare_copies(const nlohmann::ordered_json& copies,
                              const nlohmann::ordered_json& earlier = {}) {
  const auto describe = [](const nlohmann::ordered_json& copy, const char* count) {
    return copy[count].dump() + " objects on " + copy["address"].dump();
  };
  for (const auto& copy : copies) {
    if (copy["corrupt"] > 0) {
      return {Finding::kDamaged, describe(copy, "corrupt") + " fail their checksums"};
    }
  }
  if (copies.size() < 2) return {Finding::kUnchecked, "it has fewer than two complete copies"};
  const auto& first = copies.front();
  for (const auto& copy : copies) {
    const auto agree = [&](const char* field) { return copy[field] == first[field]; };
    if (agree("objects") && agree("sum")) continue;
    const bool comparable = copy["steady"] == true && first["steady"] == true &&
                            (copies == earlier || (agree("owner_epoch") && agree("write_number")));
    if (!comparable) return {Finding::kUnchecked, "it has writes under way"};
    return {Finding::kDamaged, "the copies differ: " + describe(first, "objects") + ", and " +
                                   describe(copy, "objects")};
  }
  return {Finding::kSame};
}

}  // namespace farheap::cli
