// Times each system call of one read request, with bare UDP sockets. See cost-of-a-request.md.
//
//   g++ -std=c++20 -O2 request-probe.cpp -luring -o probe && ./probe CLIENT_CPU SERVER_CPU
//
// The variants take turns every 64 requests. Each figure is a median, in nanoseconds.
#include <arpa/inet.h>
#include <liburing.h>
#include <netinet/udp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <thread>
#include <vector>

namespace {

enum class Call { kBatch, kMessage, kPlain, kRing };

struct Ring {
  void open(int fd) {
    if (io_uring_queue_init(64, &ring,
                            IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                                IORING_SETUP_TASKRUN_FLAG) != 0) {
      std::abort();
    }
    io_uring_register_files(&ring, &fd, 1);
    io_uring_register_ring_fd(&ring);
  }
  void listen() {
    buffers = static_cast<io_uring_buf_ring*>(std::aligned_alloc(4096, 4096));
    std::memset(buffers, 0, 4096);
    io_uring_buf_reg wanted{.ring_addr = reinterpret_cast<__u64>(buffers), .ring_entries = 2};
    if (io_uring_register_buf_ring(&ring, &wanted, 0) != 0) std::abort();
    for (int id = 0; id < 2; ++id) give_back(id);
    io_uring_sqe* entry = io_uring_get_sqe(&ring);
    io_uring_prep_recv_multishot(entry, 0, nullptr, 0, 0);
    entry->flags |= IOSQE_FIXED_FILE | IOSQE_BUFFER_SELECT;
    entry->buf_group = 0;
    io_uring_submit(&ring);
  }
  // The header's own helper misplaces the array in C++.
  void give_back(int id) {
    auto* slot = reinterpret_cast<io_uring_buf*>(buffers) + (tail++ % 2);
    slot->addr = reinterpret_cast<__u64>(space[id]);
    slot->len = sizeof space[id];
    slot->bid = id;
    __atomic_store_n(&reinterpret_cast<io_uring_buf*>(buffers)->resv, tail, __ATOMIC_RELEASE);
  }
  // It enters the kernel only if the ring's flag says that something has come.
  long receive() {
    io_uring_cqe* done = nullptr;
    if (io_uring_peek_cqe(&ring, &done) != 0) return -1;
    const int bytes = done->res;
    if (bytes < 0 || (done->flags & IORING_CQE_F_MORE) == 0) std::abort();
    give_back(done->flags >> IORING_CQE_BUFFER_SHIFT);
    io_uring_cqe_seen(&ring, done);
    return bytes;
  }
  void send(const char* data, int bytes) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring);
    io_uring_prep_send(entry, 0, data, bytes, 0);
    entry->flags |= IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS;
    io_uring_submit(&ring);
  }

  io_uring ring;
  io_uring_buf_ring* buffers = nullptr;
  unsigned short tail = 0;
  char space[2][8192];
};

struct Variant {
  const char* name;
  Call client = Call::kPlain;
  Call server = Call::kPlain;
  bool sends_by_ring = false;
  bool connected = false;
  bool unchecked = false;
  bool apart = false;
  int pause_ns = 0;
  int request = 186;
  int reply = 2300;

  int client_fd = -1;
  int server_fd = -1;
  sockaddr_in client_address{};
  Ring* client_ring = nullptr;
  Ring* server_ring = nullptr;
  alignas(64) std::vector<int> send, empty, full, trip;
  alignas(64) std::vector<int> server_empty, server_full, server_send;
};

std::vector<Variant> variants = {
    {.name = "mmsg", .client = Call::kBatch, .server = Call::kBatch},
    {.name = "msg", .client = Call::kMessage, .server = Call::kMessage},
    {.name = "plain"},
    {.name = "connected", .connected = true},
    {.name = "no sum", .unchecked = true},
    {.name = "no GSO", .apart = true},
    {.name = "1 packet", .reply = 1400},
    {.name = "100 B ask", .request = 100},
    {.name = "500 B ask", .request = 500},
    {.name = "pause", .pause_ns = 1000},
    {.name = "ring send", .sends_by_ring = true},
    {.name = "ring recv", .client = Call::kRing},
    {.name = "ring srv", .server = Call::kRing},
};
alignas(64) std::atomic<int> current{0};
alignas(64) std::atomic<bool> ready{false};
constexpr int kPacket = 1440;

long now() { return std::chrono::steady_clock::now().time_since_epoch().count(); }
void wait_until(long end) {
  while (now() < end) __builtin_ia32_pause();
}
void pin(const char* cpu) {
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(std::atoi(cpu), &set);
  sched_setaffinity(0, sizeof set, &set);
}
void set(int fd, int level, int option, int value) {
  setsockopt(fd, level, option, &value, sizeof value);
}
int open_socket(sockaddr_in& address) {
  const int fd = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  if (bind(fd, reinterpret_cast<sockaddr*>(&address), length) != 0) std::abort();
  getsockname(fd, reinterpret_cast<sockaddr*>(&address), &length);
  return fd;
}

long receive(Call call, int fd, Ring* ring, bool wants_peer) {
  static thread_local char space[65536];
  sockaddr_in6 peer;
  socklen_t length = sizeof peer;
  alignas(cmsghdr) char control[64];
  iovec slot{space, sizeof space};
  mmsghdr message{{wants_peer ? &peer : nullptr, length, &slot, 1, control, sizeof control}};
  switch (call) {
    case Call::kBatch:
      return recvmmsg(fd, &message, 1, 0, nullptr) > 0 ? long{message.msg_len} : -1;
    case Call::kMessage:
      return syscall(SYS_recvmsg, fd, &message.msg_hdr, 0);
    case Call::kPlain:
      return syscall(SYS_recvfrom, fd, space, sizeof space, 0, wants_peer ? &peer : nullptr,
                     &length);
    default:
      return ring->receive();
  }
}

void reply(Variant& v) {
  static char bytes[8192];
  std::memset(bytes, v.server_send.size(), v.reply);
  if (v.apart) {
    iovec parts[2] = {{bytes, kPacket}, {bytes + kPacket, std::size_t(v.reply - kPacket)}};
    mmsghdr messages[2] = {{{&v.client_address, sizeof v.client_address, &parts[0], 1}},
                           {{&v.client_address, sizeof v.client_address, &parts[1], 1}}};
    sendmmsg(v.server_fd, messages, 2, 0);
  } else if (v.server == Call::kBatch || v.server == Call::kMessage) {
    alignas(cmsghdr) char control[CMSG_SPACE(2)] = {};
    *reinterpret_cast<cmsghdr*>(control) = {CMSG_LEN(2), SOL_UDP, UDP_SEGMENT};
    std::memcpy(control + sizeof(cmsghdr), &kPacket, 2);
    iovec all{bytes, std::size_t(v.reply)};
    mmsghdr message{{&v.client_address, sizeof v.client_address, &all, 1, control, sizeof control}};
    v.server == Call::kBatch ? sendmmsg(v.server_fd, &message, 1, 0)
                             : syscall(SYS_sendmsg, v.server_fd, &message.msg_hdr, 0);
  } else {
    syscall(SYS_sendto, v.server_fd, bytes, v.reply, 0, v.connected ? nullptr : &v.client_address,
            v.connected ? 0 : sizeof v.client_address);
  }
}

void serve(const char* cpu) {
  pin(cpu);
  for (Variant& v : variants) {
    if (v.server != Call::kRing) continue;
    (v.server_ring = new Ring)->open(v.server_fd);
    v.server_ring->listen();
  }
  ready = true;
  for (long last_empty = 0; current >= 0;) {
    Variant& v = variants[std::max(current.load(), 0)];
    const long start = now();
    const long bytes = receive(v.server, v.server_fd, v.server_ring, !v.connected);
    const long received = now();
    if (bytes < 0) {
      last_empty = received - start;
      if (v.pause_ns != 0) wait_until(received + v.pause_ns);
      continue;
    }
    reply(v);
    v.server_send.push_back(now() - received);
    v.server_full.push_back(received - start);
    v.server_empty.push_back(last_empty);
  }
}

// Every other request is left alone until its reply must be there, as a busy thread leaves it.
void ask(Variant& v, bool spins) {
  static char bytes[1400];
  const auto look = [&] { return receive(v.client, v.client_fd, v.client_ring, false); };
  const long before = now();
  look();
  const long start = now();
  v.empty.push_back(start - before);
  if (v.sends_by_ring) {
    v.client_ring->send(bytes, v.request);
  } else {
    syscall(SYS_sendto, v.client_fd, bytes, v.request, 0, nullptr, 0);
  }
  v.send.push_back(now() - start);
  if (!spins) wait_until(start + 25000);
  const long looking = now();
  for (long got = 0; got < v.reply;) got += std::max(look(), 0L);
  spins ? v.trip.push_back(now() - start) : v.full.push_back(now() - looking);
  wait_until(now() + 5000);
}

int median(std::vector<int>& times) {
  std::ranges::sort(times);
  return times[times.size() / 2];
}

}  // namespace

int main(int /*count*/, char** arguments) {
  for (Variant& v : variants) {
    sockaddr_in server;
    v.server_fd = open_socket(server);
    v.client_fd = open_socket(v.client_address);
    connect(v.client_fd, reinterpret_cast<sockaddr*>(&server), sizeof server);
    if (v.connected)
      connect(v.server_fd, reinterpret_cast<sockaddr*>(&v.client_address), sizeof server);
    set(v.client_fd, SOL_UDP, UDP_GRO, 1);
    set(v.server_fd, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
    if (v.server == Call::kPlain || v.server == Call::kRing)
      set(v.server_fd, SOL_UDP, UDP_SEGMENT, v.apart ? 0 : kPacket);
    if (v.unchecked) set(v.client_fd, SOL_SOCKET, SO_NO_CHECK, 1);
    if (v.client != Call::kRing && !v.sends_by_ring) continue;
    (v.client_ring = new Ring)->open(v.client_fd);
    if (v.client == Call::kRing) v.client_ring->listen();
  }
  std::thread server(serve, arguments[2]);
  pin(arguments[1]);
  while (!ready) std::this_thread::yield();
  std::vector<int> nothing, own_send, own_receive;
  sockaddr_in self;
  const int own = open_socket(self);
  connect(own, reinterpret_cast<sockaddr*>(&self), sizeof self);
  for (const long end = now() + 2'000'000'000; now() < end;) {
    for (std::size_t i = 0; i < variants.size(); ++i) {
      current = i;
      for (int request = 0; request < 64; ++request) ask(variants[i], request % 2 == 0);
    }
    for (int i = 0; i < 16; ++i) {
      const char bytes[186] = {};
      const long start = now();
      syscall(SYS_getppid);
      const long called = now();
      syscall(SYS_sendto, own, bytes, sizeof bytes, 0, nullptr, 0);
      const long sent = now();
      receive(Call::kPlain, own, nullptr, false);
      own_receive.push_back(now() - sent);
      own_send.push_back(sent - called);
      nothing.push_back(called - start);
    }
  }
  current = -1;
  server.join();
  std::printf("getppid %d; to itself: send %d, receive %d\n", median(nothing), median(own_send),
              median(own_receive));
  std::printf("          send empty full | empty full send | trip\n");
  for (Variant& v : variants) {
    std::printf("%-9s %4d %4d %4d | %4d %4d %4d | %5d\n", v.name, median(v.send), median(v.empty),
                median(v.full), median(v.server_empty), median(v.server_full),
                median(v.server_send), median(v.trip));
  }
}
