// How the simulation names hosts and objects.
#pragma once

#include <string>

#include "protocol/object.hpp"
#include "sim/model.hpp"

namespace farheap::sim {

inline constexpr std::string_view kTenant = "default";
inline constexpr protocol::ContainerId kContainers = 2;
/// How the names of a pool's other heaps begin.
inline constexpr std::string_view kNeighbourPrefix = "neighbour";

inline std::string server_address(std::size_t index) { return fmt::format("server{}", index); }
inline std::string coordinator_address(std::size_t index) {
  return fmt::format("coordinator{}", index);
}
inline bool is_client(const std::string& address) { return address.starts_with("client"); }

inline protocol::ContainerId container_of(Key key) { return 1 + (key % kContainers); }
inline std::string bytes_of(Key key) { return std::to_string(key); }
inline std::uint64_t hash_of(protocol::HeapId heap, Key key) {
  return protocol::key_hash(protocol::container_seed(heap, container_of(key)), bytes_of(key));
}

}  // namespace farheap::sim
