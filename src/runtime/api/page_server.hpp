// Serves one page over HTTP, from a thread of its own, for as long as it exists.
//
// It runs inside someone else's program, so it changes no signal's action, takes no signal, and
// leaves no socket to a child. journal/insight.md says why it is not a library's.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>
#include <string>
#include <thread>

#include "base/clock.hpp"
#include "base/file_descriptor.hpp"
#include "runtime/background.hpp"
#include "transport/endpoint.hpp"

namespace farheap::runtime {

enum class IfInUse : std::uint8_t { kThrow, kWait };

class PageServer {
 public:
  struct Page {
    std::string path;
    std::string content_type;
    /// If it throws, that one request fails.
    std::function<std::string()> make;
  };

  /// Of this process's servers' threads.
  static Background::Census census();

  /// Throws `InvalidArgument` if it cannot listen there. Its thread does any waiting.
  PageServer(const transport::Endpoint& endpoint, IfInUse if_in_use, Page page);
  PageServer(const PageServer&) = delete;
  PageServer& operator=(const PageServer&) = delete;
  /// Waits for a page that is being made, but for no client.
  ~PageServer();

 private:
  struct Client {
    FileDescriptor socket;
    Instant deadline;
    std::string request{};
    std::string reply{};  // Empty until the request is whole.
    std::size_t sent_bytes = 0;
  };

  void run();
  /// False once it must stop.
  bool await_work();
  void accept_client();
  /// False once the connection must end.
  bool advance(Client& client) const;
  std::string reply_to(const std::string& request) const;

  const Page page_;
  const transport::Endpoint endpoint_;
  FileDescriptor listener_;  // Empty while another process has the address.
  const FileDescriptor stop_;
  std::list<Client> clients_;  // Oldest first.
  bool is_accept_failing_;
  std::thread thread_;
};

}  // namespace farheap::runtime
