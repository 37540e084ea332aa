// A connection to one memcached, in its text protocol. It polls and never sleeps, as farheap's
// misses do. One thread at a time.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/file_descriptor.hpp"
#include "farheap/function_ref.hpp"
#include "transport/endpoint.hpp"

namespace farheap::bench {

class MemcachedConnection {
 public:
  /// Waits a few seconds for a server that is starting.
  explicit MemcachedConnection(const transport::Endpoint& server);

  /// A request is all gets or all sets. `send` ends it, and returns false if it is empty.
  void add_get(std::uint64_t key);
  void add_set(std::uint64_t key, std::string_view value);
  bool send();
  /// Waits for the whole answer to what was sent, if anything. Absent keys are left out.
  void receive(FunctionRef<void(std::uint64_t key, std::string_view value)> found);
  /// Asks for the server's number of items, with nothing else in flight.
  std::uint64_t count_items();

  int fd() const { return socket_.get(); }
  /// Since the last call.
  std::uint64_t take_bytes_moved() { return std::exchange(bytes_moved_, 0); }

 private:
  void write_request();
  std::string_view read_line();
  std::string_view read_bytes(std::size_t bytes);
  void read_more();

  FileDescriptor socket_;
  std::string request_;
  bool awaited_ = false;
  std::vector<char> input_ = std::vector<char>(std::size_t{32} << 10);
  std::size_t read_at_ = 0;
  std::size_t filled_ = 0;
  std::uint64_t bytes_moved_ = 0;
};

}  // namespace farheap::bench
