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
  using Found = FunctionRef<void(std::uint64_t key, std::string_view value)>;

  /// Waits a few seconds for a server that is starting.
  explicit MemcachedConnection(const transport::Endpoint& server);

  /// A request is all gets or all sets. `send` ends it, and returns false if it is empty. Any
  /// number may be in flight, and they are answered in order.
  void add_get(std::uint64_t key);
  void add_set(std::uint64_t key, std::string_view value);
  bool send();
  /// Takes in what has arrived, and never waits. Absent keys are left out.
  void poll(Found found);
  /// Waits for the answers to all that was sent.
  void receive(Found found);
  std::uint64_t requests_sent() const { return requests_sent_; }
  /// It counts a request only after `found` has had all of its values.
  std::uint64_t requests_answered() const { return requests_answered_; }
  /// Asks for the server's number of items, with nothing else in flight.
  std::uint64_t count_items();

  int fd() const { return socket_.get(); }
  /// Since the last call.
  std::uint64_t take_bytes_moved() { return std::exchange(bytes_moved_, 0); }

 private:
  void write_request();
  bool take_answer_part(Found found);
  bool read_more();

  FileDescriptor socket_;
  std::string request_;
  std::uint64_t requests_sent_ = 0;
  std::uint64_t requests_answered_ = 0;
  std::uint64_t items_ = 0;
  unsigned empty_reads_ = 0;
  std::vector<char> input_ = std::vector<char>(std::size_t{32} << 10);
  std::size_t read_at_ = 0;
  std::size_t filled_ = 0;
  std::uint64_t bytes_moved_ = 0;
};

}  // namespace farheap::bench
