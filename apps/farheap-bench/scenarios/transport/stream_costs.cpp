// The cost of a connection, and of the bytes that it carries.
#include <malloc.h>

#include <vector>

#include "costs.hpp"
#include "farheap/errors.hpp"
#include "harness/cpus.hpp"
#include "harness/histogram.hpp"
#include "transport/listener.hpp"

namespace farheap::bench {
namespace {

using transport::Connection;

/// A listener that keeps what it accepts, and counts the bytes of their frames.
struct Sink {
  Sink()
      : listener(loop, transport::Endpoint::loopback(), secret,
                 [this](std::unique_ptr<Connection> connection) {
                   connection->set_handlers(
                       {.on_frame = [this](std::string_view frame) { bytes += frame.size(); },
                        .on_close = [this](const auto&) { loop.stop(); }});
                   accepted.push_back(std::move(connection));
                 }) {}

  transport::Credentials secret = transport::Credentials::generate_pool_secret();
  transport::EventLoop loop;
  transport::Listener listener;
  std::vector<std::unique_ptr<Connection>> accepted;
  std::uint64_t bytes = 0;
};

void send_for(Duration length, const Sink& sink, std::size_t frame_bytes) {
  transport::EventLoop loop;
  const auto connection = Connection::connect(loop, sink.listener.endpoint(), sink.secret, {});
  const auto frame = transport::SharedBytes::from(std::string(frame_bytes, 'f'));
  for (const Instant end = Clock::now() + length; Clock::now() < end;) {
    while (connection->queued_bytes() < 256 * kKiB) connection->send({&frame, 1});
    loop.run_once(std::chrono::milliseconds(10));
  }
}

}  // namespace

Report time_stream(const Trial& trial, std::size_t frame_bytes) {
  Sink sink;
  std::array<double, 2> cpu_ns{};
  const Instant start = Clock::now();
  run_threads(2, trial.cpus, [&](unsigned index) {
    if (index == 0) {
      send_for(trial.length, sink, frame_bytes);
    } else {
      sink.loop.run();
    }
    cpu_ns.at(index) = thread_cpu_s() * 1e9;
  });
  const auto bytes = static_cast<double>(sink.bytes);
  return Report()
      .set("frame_bytes", frame_bytes)
      .set("gb_per_s", bytes / 1e9 / to_seconds(Clock::now() - start))
      .set("send_ns_per_byte", cpu_ns[0] / bytes)
      .set("receive_ns_per_byte", cpu_ns[1] / bytes);
}

Report time_connections(unsigned count) {
  Sink sink;
  std::vector<std::unique_ptr<Connection>> connections;
  const auto open_one = [&] {
    connections.push_back(
        Connection::connect(sink.loop, sink.listener.endpoint(), sink.secret,
                            {.on_close = [](const transport::CloseReason& reason) {
                              throw Unavailable(reason.message);
                            }}));
    while (sink.accepted.size() < connections.size())
      sink.loop.run_once(transport::EventLoop::kForever);
  };
  open_one();  // The first one also pays for starting OpenSSL.
  const std::size_t bytes_before = mallinfo2().uordblks;
  const Instant start = Clock::now();
  for (unsigned i = 0; i < count; ++i) open_one();
  return Report()
      .set("open_us", to_us(Clock::now() - start) / count)
      .set("idle_bytes", (mallinfo2().uordblks - bytes_before) / count);
}

}  // namespace farheap::bench
