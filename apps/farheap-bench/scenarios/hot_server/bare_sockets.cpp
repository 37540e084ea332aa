#include "scenarios/hot_server/bare_sockets.hpp"

#include <sys/socket.h>

#include <array>
#include <functional>
#include <mutex>
#include <utility>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"
#include "base/system_error.hpp"
#include "farheap/task.hpp"
#include "transport/socket.hpp"

namespace farheap::bench {
namespace {

constexpr std::size_t kEchoRequestBytes = 64;
constexpr std::size_t kEchoesAtOnce = 6;
constexpr int kEchoBufferBytes = 4 << 20;
constexpr Duration kAskAgainAfter = std::chrono::milliseconds(100);

/// As long as a sealed reply with a value of the mean size.
struct Echo {
  std::uint64_t key = 0;
  std::array<char, 320> rest{};
};

struct ArrivalStamp {
  std::chrono::system_clock::time_point time() const {
    return std::chrono::system_clock::time_point(std::chrono::seconds(stamp.tv_sec) +
                                                 std::chrono::nanoseconds(stamp.tv_nsec));
  }

  std::array<char, CMSG_LEN(0)> header;
  timespec stamp;
};
static_assert(sizeof(ArrivalStamp) == CMSG_SPACE(sizeof(timespec)));

class EchoClient final : public HotClient {
 public:
  explicit EchoClient(const transport::Endpoint& server)
      : socket_(transport::open_socket(server, SOCK_DGRAM)) {
    if (!socket_ || ::connect(socket_.get(), server.address(), server.address_length()) != 0) {
      throw_errno("cannot make a socket for " + server.to_string());
    }
  }

  void read(Keys keys, Found found) override {
    for (const std::uint64_t key : keys) {
      for (bool answered = false; !answered;) {
        const Echo request{key};
        ::send(socket_.get(), &request, kEchoRequestBytes, 0);
        const Instant again_at = Clock::now() + kAskAgainAfter;
        wait_until([&] { return (answered = take_reply(key)) || Clock::now() >= again_at; });
      }
      found(key, {});
    }
  }
  void write(Keys /*keys*/, ValueOf /*value_of*/) override {}
  void forget(Keys /*keys*/) override {}
  bool has_values() const override { return false; }

 private:
  bool take_reply(std::uint64_t key) {
    Echo reply;
    const bool came = ::recv(socket_.get(), &reply, sizeof reply, 0) > 0;
    if (came && reply.key == key) return true;
    const std::lock_guard hold(lock_);
    if (came) others_replies_.push_back(reply.key);
    return std::erase(others_replies_, key) != 0;
  }

  FileDescriptor socket_;
  farheap::SpinLock lock_;
  std::vector<std::uint64_t> others_replies_;
};

}  // namespace

EchoServer::EchoServer(unsigned workers, bool times_requests)
    : times_requests_(times_requests), times_(workers) {
  const auto any = transport::Endpoint::loopback();
  while (sockets_.size() < workers) {
    const FileDescriptor& socket = sockets_.emplace_back(transport::open_socket(any, SOCK_DGRAM));
    endpoints_.push_back(transport::bind_socket(socket, any));
    transport::grow_buffers(socket, kEchoBufferBytes);
    transport::set_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, times_requests ? 1 : 0);
  }
}

void EchoServer::serve(const std::stop_token& stop, std::size_t worker, int cpu) {
  pin_thread({cpu});
  const int socket = sockets_[worker].get();
  std::array<Echo, kEchoesAtOnce> echoes;
  std::array<sockaddr_in, kEchoesAtOnce> peers{};
  std::array<ArrivalStamp, kEchoesAtOnce> arrivals{};
  std::array<iovec, kEchoesAtOnce> bytes{};
  std::array<mmsghdr, kEchoesAtOnce> requests{};
  std::array<mmsghdr, kEchoesAtOnce> replies{};
  for (std::size_t i = 0; i < kEchoesAtOnce; ++i) {
    bytes[i] = {&echoes[i], sizeof(Echo)};
    requests[i].msg_hdr = replies[i].msg_hdr = {.msg_name = &peers[i],
                                                .msg_namelen = sizeof peers[i],
                                                .msg_iov = &bytes[i],
                                                .msg_iovlen = 1};
    requests[i].msg_hdr.msg_control = &arrivals[i];
    requests[i].msg_hdr.msg_controllen = sizeof arrivals[i];
  }
  for (unsigned polls = 1; !stop.stop_requested(); ++polls) {
    if (const int count = ::recvmmsg(socket, requests.data(), kEchoesAtOnce, 0, nullptr);
        count > 0) {
      ::sendmmsg(socket, replies.data(), count, 0);
      polls = 0;
      if (!times_requests_) continue;
      const auto sent = std::chrono::system_clock::now();
      const std::lock_guard hold(times_[worker].mutex);
      for (int i = 0; i < count; ++i) times_[worker].inside.record(sent - arrivals[i].time());
    } else if (polls % 256 == 0) {
      std::this_thread::yield();  // A sender may share the core.
    }
  }
}

Report EchoServer::mark() {
  Histogram all;
  for (Times& times : times_) {
    const std::lock_guard hold(times.mutex);
    all.merge(std::exchange(times.inside, {}));
  }
  return Report()
      .set("read_p50_us", all.quantile_us(0.5))
      .set("read_p99_us", all.quantile_us(0.99));
}

void EchoServer::start(const Cpus& cpus) {
  for (std::size_t i = 0; i < sockets_.size(); ++i) {
    workers_.emplace_back(std::bind_front(&EchoServer::serve, this), i, cpus[i % cpus.size()]);
  }
}

std::unique_ptr<HotClient> EchoServer::open_client(unsigned number) const {
  return std::make_unique<EchoClient>(endpoints_[number % endpoints_.size()]);
}

}  // namespace farheap::bench
