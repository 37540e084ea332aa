// Carries TCP connections on loopback, and holds back what one side sends on demand. It partitions
// etcd, which has no fault injector of its own. As on a real network, held bytes arrive later.
#pragma once

#include <functional>
#include <list>
#include <mutex>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "base/file_descriptor.hpp"

namespace farheap::chaos {

class Relay {
 public:
  /// Names a connection's source from the first bytes that it sends.
  using Identify = std::function<std::string(std::string_view first_bytes)>;
  using Held = std::function<bool(const std::string& from, const std::string& to)>;

  /// `held` and each `Identify` run on the relay's thread.
  explicit Relay(Held held);

  /// Returns the port that now leads to `port`. Thread-safe.
  std::uint16_t add_route(std::uint16_t port, std::string destination, Identify identify);

 private:
  struct Route {
    FileDescriptor listener;
    std::uint16_t port = 0;
    std::string destination;
    Identify identify;
  };
  /// One end of a connection, and what has been read from it but not passed on.
  struct End {
    FileDescriptor socket;
    std::string name;
    std::string waiting;
    bool closed = false;
  };
  struct Link {
    const Route* route = nullptr;
    End source;
    End destination;
  };

  void run(const std::stop_token& stop);
  void wait_for_input();
  void accept(const Route& route);
  /// These return false when the link has ended.
  bool serve(Link& link) const;
  bool pass_on(End& from, const End& to) const;

  Held held_;
  std::mutex mutex_;
  std::list<Route> routes_;
  std::vector<Link> links_;
  std::jthread thread_;
};

}  // namespace farheap::chaos
