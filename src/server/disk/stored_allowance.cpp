#include "server/disk/stored_allowance.hpp"

#include <fmt/core.h>

#include <charconv>
#include <utility>
#include <vector>

#include "protocol/wire.hpp"

namespace farheap::server {
namespace {

struct NamedNumber {
  std::string name;
  std::uint64_t number = 0;

  FARHEAP_FIELDS(name, number)
};

/// All else is listed among the tenants, under names that none can have.
struct StoredAllowance {
  std::uint64_t limit_bytes = 0;
  std::vector<NamedNumber> tenants;

  FARHEAP_FIELDS(limit_bytes, tenants)
};

constexpr char kHeapLimitSign = '\t';
constexpr char kEndedOwnerSign = '\n';
constexpr std::string_view kCountedDropsName = "\tdrops";

protocol::HeapId heap_after_sign(std::string_view name) {
  protocol::HeapId heap = 0;
  std::from_chars(name.data() + 1, name.data() + name.size(), heap, 16);
  return heap;
}

}  // namespace

std::string encode_stored_allowance(const protocol::Allowance& allowance) {
  StoredAllowance stored{.limit_bytes = allowance.limit_bytes};
  for (const auto& [tenant, bytes] : allowance.tenants) stored.tenants.push_back({tenant, bytes});
  for (const auto& [heap, bytes] : allowance.heap_limit_bytes) {
    stored.tenants.push_back({fmt::format("{}{:x}", kHeapLimitSign, heap), bytes});
  }
  for (const auto& [heap, epoch] : allowance.ended_owners) {
    stored.tenants.push_back({fmt::format("{}{:x}", kEndedOwnerSign, heap), epoch});
  }
  if (allowance.counted_drops) {
    stored.tenants.push_back({std::string(kCountedDropsName), *allowance.counted_drops});
  }
  return protocol::encode(stored);
}

std::optional<protocol::Allowance> decode_stored_allowance(std::string_view bytes) {
  std::optional<StoredAllowance> stored = protocol::decode<StoredAllowance>(bytes);
  if (!stored) return std::nullopt;
  protocol::Allowance allowance{.limit_bytes = stored->limit_bytes};
  for (auto& [name, number] : stored->tenants) {
    if (name == kCountedDropsName) {
      allowance.counted_drops = number;
    } else if (name.starts_with(kHeapLimitSign)) {
      allowance.heap_limit_bytes[heap_after_sign(name)] = number;
    } else if (name.starts_with(kEndedOwnerSign)) {
      allowance.ended_owners[heap_after_sign(name)] = number;
    } else {
      allowance.tenants.push_back({std::move(name), number});
    }
  }
  return allowance;
}

}  // namespace farheap::server
