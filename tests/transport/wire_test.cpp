#include "transport/wire.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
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

}  // namespace
}  // namespace farheap::transport
