// A listener and its clients on one loop, with a record of what each end was told.
#pragma once

#include <gmock/gmock.h>

#include <list>
#include <optional>
#include <random>

#include "transport/listener.hpp"

namespace farheap::transport {

using namespace std::chrono_literals;

inline std::string random_bytes(std::size_t count, std::uint32_t seed = 1) {
  std::minstd_rand random(seed);
  std::string block(std::min<std::size_t>(count, 65521), '\0');
  for (char& byte : block) byte = static_cast<char>(random());
  std::string bytes;
  while (bytes.size() < count) bytes.append(block, 0, count - bytes.size());
  return bytes;
}

struct End {
  Connection::Handlers handlers() {
    return {.on_frame = [this](std::string_view frame) { frames.emplace_back(frame); },
            .on_drained = [this] { ++drains; },
            .on_close = [this](const CloseReason& reason) { closed = reason; }};
  }

  std::unique_ptr<Connection> connection;
  std::vector<std::string> frames;
  int drains = 0;
  std::optional<CloseReason> closed;
};

class LinkTest : public testing::Test {
 protected:
  void listen(ListenerOptions options = {}) {
    options.faults = &faults;
    options.on_refused = [this](const CloseReason& reason) { refusals.push_back(reason); };
    listener.emplace(
        loop, Endpoint::loopback(), secret,
        [this](std::unique_ptr<Connection> connection) {
          End& end = accepted.emplace_back(End{std::move(connection)});
          end.connection->set_handlers(end.handlers());
        },
        options);
  }

  End& connect(const Credentials& credentials, const Endpoint& address,
               const StreamOptions& options = {}) {
    End& end = clients.emplace_back();
    end.connection = Connection::connect(loop, address, credentials, end.handlers(), options);
    return end;
  }
  End& connect(const Credentials& credentials) {
    return connect(credentials, listener->endpoint());
  }

  /// Returns the client's end and the server's.
  std::pair<End&, End&> open_link(const StreamOptions& options = {}) {
    if (!listener) listen();
    const std::size_t before = accepted.size();
    End& client = connect(secret, listener->endpoint(), options);
    run_until([&] { return accepted.size() > before; });
    return {client, accepted.back()};
  }

  /// Sleeps until there is work, so a lost wake-up shows as a failure.
  void run_until(const std::function<bool()>& done) {
    const Instant deadline = Clock::now() + 60s;
    while (!done()) {
      loop.run_once(deadline - Clock::now());
      if (Clock::now() >= deadline) throw std::runtime_error("the awaited event never came");
    }
  }

  void run_for(Duration duration) {
    for (const Instant end = Clock::now() + duration; Clock::now() < end;)
      loop.run_once(end - Clock::now());
  }

  const Credentials secret = Credentials::generate_pool_secret();
  FaultInjector faults{"server"};
  EventLoop loop;
  std::optional<Listener> listener;
  std::list<End> clients;
  std::list<End> accepted;
  std::vector<CloseReason> refusals;
};

}  // namespace farheap::transport
