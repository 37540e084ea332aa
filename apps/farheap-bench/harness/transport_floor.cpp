#include "harness/transport_floor.hpp"

#include <sys/socket.h>
#include <array>
#include <thread>
#include <vector>

#include "base/file_descriptor.hpp"
#include "base/system_error.hpp"
#include "transport/endpoint.hpp"

namespace farheap::bench {
namespace {

using transport::Endpoint;
using Ends = std::array<FileDescriptor, 2>;

void check(ssize_t result) {
  if (result < 0) throw_errno("cannot measure the loopback");
}

Endpoint bind_to_loopback(const FileDescriptor& socket) {
  const Endpoint any = Endpoint::loopback();
  sockaddr bound{};
  socklen_t length = sizeof bound;
  check(::bind(socket.get(), any.address(), any.address_length()));
  check(::getsockname(socket.get(), &bound, &length));
  return {&bound, length};
}

Ends connected_pair(int type) {
  Ends ends{FileDescriptor(::socket(AF_INET, type, 0)), FileDescriptor(::socket(AF_INET, type, 0))};
  const std::array addresses{bind_to_loopback(ends[0]), bind_to_loopback(ends[1])};
  const auto connect = [&](int from, int to) {
    check(::connect(ends[from].get(), addresses[to].address(), addresses[to].address_length()));
  };
  if (type == SOCK_STREAM) check(::listen(ends[1].get(), 1));
  connect(0, 1);
  if (type == SOCK_STREAM) {
    ends[1].reset(::accept(ends[1].get(), nullptr, nullptr));
  } else {
    connect(1, 0);
  }
  return ends;
}

void poll_for(const FileDescriptor& socket, std::vector<char>& buffer) {
  for (std::size_t got = 0, polls = 1; got < buffer.size(); ++polls) {
    const ssize_t more = ::recv(socket.get(), &buffer[got], buffer.size() - got, MSG_DONTWAIT);
    if (more <= 0 && polls % 256 == 0) std::this_thread::yield();  // The ends may share a core.
    got += std::max<ssize_t>(more, 0);
  }
}

void send_whole(const FileDescriptor& socket, const std::vector<char>& buffer) {
  check(::send(socket.get(), buffer.data(), buffer.size(), MSG_NOSIGNAL));
}

double stream_ns_per_byte(const Cpus& cpus) {
  constexpr int kRounds = 20;
  constexpr int kWritesPerRound = 50;
  constexpr std::size_t kWriteBytes = std::size_t{256} << 10;
  const Ends ends = connected_pair(SOCK_STREAM);
  Histogram rounds;
  run_threads(2, cpus, [&](unsigned end) {
    std::vector<char> buffer(kWriteBytes);
    for (int round = 0; round < kRounds; ++round) {
      const Instant began = Clock::now();
      for (int i = 0; i < kWritesPerRound; ++i) {
        end == 0 ? send_whole(ends[0], buffer) : poll_for(ends[1], buffer);
      }
      if (end == 1) rounds.record(Clock::now() - began);
    }
  });
  return rounds.quantile_us(0.5) * 1e3 / kWritesPerRound / kWriteBytes;
}

}  // namespace

Histogram time_round_trips(std::size_t request_bytes, std::size_t reply_bytes, std::size_t count,
                           const Cpus& cpus, Carrier carrier) {
  const Ends ends = connected_pair(carrier == Carrier::kUdp ? SOCK_DGRAM : SOCK_STREAM);
  Histogram times;
  run_threads(2, cpus, [&](unsigned end) {
    std::vector<char> request(request_bytes);
    std::vector<char> reply(reply_bytes);
    for (std::size_t i = 0; i < count; ++i) {
      if (end == 1) {
        poll_for(ends[1], request);
        send_whole(ends[1], reply);
      } else {
        const Instant began = Clock::now();
        send_whole(ends[0], request);
        poll_for(ends[0], reply);
        times.record(Clock::now() - began);
      }
    }
  });
  return times;
}

TransportFloor TransportFloor::measure(const Cpus& cpus) {
  return {.round_trip_ns = time_round_trips(64, 64, 1000, cpus).quantile_us(0.5) * 1e3,
          .ns_per_byte = stream_ns_per_byte(cpus)};
}

}  // namespace farheap::bench
