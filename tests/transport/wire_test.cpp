#include "transport/wire.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <list>
#include <set>
#include <string_view>
#include <utility>

#include "transport/socket.hpp"

namespace farheap::transport {
namespace {

bool set_congestion_control(const FileDescriptor& socket, std::string_view name) {
  return ::setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

TEST(WireTest, TakesBbrInPlaceOfRenoWhereTheKernelHasIt) {
  FileDescriptor socket = open_socket(Endpoint::parse("127.0.0.1:1"), SOCK_STREAM);
  const bool has_bbr = set_congestion_control(socket, "bbr");
  ASSERT_TRUE(set_congestion_control(socket, "reno"));
  const int descriptor = socket.get();
  EventLoop loop;
  const Wire wire(loop, std::move(socket), [](bool /*readable*/) {});
  std::array<char, 32> name{};
  socklen_t length = name.size() - 1;
  ASSERT_EQ(::getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), &length), 0);
  EXPECT_STREQ(name.data(), has_bbr ? "bbr" : "reno");
}

TEST(WireTest, IdleConnectionsAreNotAllProbedAtOnce) {
  EventLoop loop;
  std::list<Wire> wires;
  std::set<int> seconds;
  while (wires.size() < 40) {
    FileDescriptor socket = open_socket(Endpoint::parse("127.0.0.1:1"), SOCK_STREAM);
    const int descriptor = socket.get();
    wires.emplace_back(loop, std::move(socket), [](bool /*readable*/) {});
    int idle = 0;
    socklen_t length = sizeof idle;
    ASSERT_EQ(::getsockopt(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, &idle, &length), 0);
    seconds.insert(idle);
  }
  EXPECT_GE(seconds.size(), 10U);
  EXPECT_GE(*seconds.begin(), 10);
  EXPECT_LE(*seconds.rbegin(), 30);
}

}  // namespace
}  // namespace farheap::transport
