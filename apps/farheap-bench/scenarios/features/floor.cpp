#include "scenarios/features/floor.hpp"

#include <sys/socket.h>
#include <array>
#include <thread>
#include <vector>

#include "base/file_descriptor.hpp"
#include "base/system_error.hpp"
#include "harness/histogram.hpp"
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
  for (std::size_t got = 0; got < buffer.size();) {
    const ssize_t more = ::recv(socket.get(), &buffer[got], buffer.size() - got, MSG_DONTWAIT);
    if (more <= 0) std::this_thread::yield();
    got += std::max<ssize_t>(more, 0);
  }
}

// The median time that one end takes to send `bytes` and, if `echo`, to get them back.
double message_ns(int type, std::size_t bytes, bool echo, const Cpus& cpus) {
  constexpr int kRounds = 20;
  constexpr int kMessagesPerRound = 50;
  const Ends ends = connected_pair(type);
  Histogram rounds;
  run_threads(2, cpus, [&](unsigned end) {
    std::vector<char> buffer(bytes);
    for (int round = 0; round < kRounds; ++round) {
      const Instant began = Clock::now();
      for (int i = 0; i < kMessagesPerRound; ++i) {
        if (end == 1) poll_for(ends[1], buffer);
        if (end == 0 || echo) check(::send(ends[end].get(), buffer.data(), bytes, MSG_NOSIGNAL));
        if (end == 0 && echo) poll_for(ends[0], buffer);
      }
      if (end == 1) rounds.record(Clock::now() - began);
    }
  });
  return rounds.quantile_us(0.5) * 1e3 / kMessagesPerRound;
}

}  // namespace

TransportFloor TransportFloor::measure(const Cpus& cpus) {
  constexpr std::size_t kWriteBytes = std::size_t{256} << 10;
  return {.round_trip_ns = message_ns(SOCK_DGRAM, 64, true, cpus),
          .ns_per_byte = message_ns(SOCK_STREAM, kWriteBytes, false, cpus) / kWriteBytes};
}

}  // namespace farheap::bench
