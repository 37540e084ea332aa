// One client of the hot server, as the load threads see it.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "farheap/function_ref.hpp"
#include "transport/endpoint.hpp"

namespace farheap::bench {

/// Any number of threads and tasks may call it, on different keys. Its waits yield to other tasks.
class HotClient {
 public:
  using Keys = std::span<const std::uint64_t>;
  using Found = FunctionRef<void(std::uint64_t key, std::string_view value)>;
  using ValueOf = FunctionRef<std::string_view(std::uint64_t key)>;

  HotClient() = default;
  HotClient(const HotClient&) = delete;
  HotClient& operator=(const HotClient&) = delete;
  virtual ~HotClient() = default;

  /// Asks for the keys together. Absent ones are left out.
  virtual void read(Keys keys, Found found) = 0;
  /// Returns when the pool has them all.
  virtual void write(Keys keys, ValueOf value_of) = 0;
  /// Makes the next read of each key a miss.
  virtual void forget(Keys keys) = 0;
  /// Touches all of its local memory, as a client that has been running for a while has.
  virtual void turn_over() {}
  /// False if a read only shows that an answer came.
  virtual bool has_values() const { return true; }
};

inline std::string heap_name_of(unsigned client) { return "client-" + std::to_string(client); }

/// With a runtime, a heap and sockets of its own. Its background thread takes the caller's CPUs.
std::unique_ptr<HotClient> open_farheap_client(unsigned number, bool heavy);
std::unique_ptr<HotClient> open_memcached_client(const transport::Endpoint& server);

}  // namespace farheap::bench
