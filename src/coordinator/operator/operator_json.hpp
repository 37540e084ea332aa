// The JSON in the answers to operators' calls. IDs are hexadecimal text, which every tool can hold.
#pragma once

#include <nlohmann/json.hpp>

#include "coordinator/operator/status.hpp"
#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

using Json = nlohmann::ordered_json;

Json status_json(const PoolStatus& status, const std::string& leader);
Json busiest_heaps_json(const std::vector<HeapTraffic>& heaps);
Json tenants_json(const std::vector<TenantStatus>& tenants);
Json heap_json(Pool& pool, const Heap& heap);
Json shards_json(Pool& pool, const Heap& heap);
Json digest_json(const std::string& address, const protocol::Digest& digest);

/// Names are arbitrary bytes, so what is not UTF-8 is replaced rather than refused.
std::string to_text(const Json& json);

}  // namespace farheap::coordinator
