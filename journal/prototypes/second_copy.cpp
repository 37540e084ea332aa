// Prototype: three ways to get a batch onto two servers, over bare loopback sockets and the real
// cipher. Servers authenticate every byte, and store nothing. It needs nine idle cores:
//   g++ -O2 -std=c++20 -DFARHEAP_HAVE_IPSEC_MB -Isrc -Iinclude second_copy.cpp \
//     src/transport/gcm_ipsec_mb.cpp -lIPSec_MB -lcrypto
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <deque>
#include <thread>
#include <vector>

#include "transport/gcm.hpp"

using farheap::transport::Gcm;
using Clock = std::chrono::steady_clock;

// Shard s is read from server s % 4, and has its second copy on server 4 + s / 16.
constexpr int kShards = 64, kRecordBytes = 282, kTag = 16, kInFlight = 3;
enum Way : int { kSealTwice, kSealOnce, kForward, kWays };
struct Header {
  int way, runs, run_bytes;
};

void require(bool holds) {
  if (!holds) std::abort();
}
std::int64_t now_ns() { return Clock::now().time_since_epoch().count(); }

void pin(int index) {
  static const cpu_set_t allowed = [] {
    cpu_set_t set;
    sched_getaffinity(0, sizeof set, &set);
    return set;
  }();
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (!CPU_ISSET(cpu, &allowed) || index-- != 0) continue;
    cpu_set_t one;
    CPU_ZERO(&one);
    CPU_SET(cpu, &one);
    pthread_setaffinity_np(pthread_self(), sizeof one, &one);
  }
}

std::pair<int, int> connect_pair() {
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
  socklen_t length = sizeof address;
  auto* name = reinterpret_cast<sockaddr*>(&address);
  const int listener = socket(AF_INET, SOCK_STREAM, 0), near = socket(AF_INET, SOCK_STREAM, 0);
  require(bind(listener, name, length) == 0 && listen(listener, 1) == 0);
  getsockname(listener, name, &length);
  require(connect(near, name, length) == 0);
  const int far = accept(listener, nullptr, nullptr), on = 1;
  for (const int each : {near, far}) setsockopt(each, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  return {near, far};
}

void send_all(int socket, const void* bytes, std::size_t size) {
  require(send(socket, bytes, size, 0) == static_cast<ssize_t>(size));
}
/// The number of one-byte answers that have come.
int take_answers(int socket) {
  char answers[16];
  return std::max<int>(recv(socket, answers, sizeof answers, MSG_DONTWAIT), 0);
}

struct Server {
  int from_client = -1;
  std::vector<int> peers;  // A second copy sends on these, and a read copy receives.
  std::atomic<std::int64_t> busy_ns{0};

  void run(int index, const std::stop_token& stop) {
    pin(1 + index);
    while (!stop.stop_requested()) {
      timed([&] { return take_frame(from_client, index >= 4); });
      for (std::size_t peer = 0; peer < peers.size(); ++peer) {
        timed([&] { return index < 4 ? take_frame(peers[peer], false) : take_answer(peer); });
      }
    }
  }
  template <class Work>
  void timed(Work work) {
    const std::int64_t start = now_ns();
    if (work()) busy_ns += now_ns() - start;
  }
  bool take_frame(int socket, bool may_forward) {
    Header header;
    if (recv(socket, &header, sizeof header, MSG_DONTWAIT | MSG_PEEK) != sizeof header)
      return false;
    const std::size_t step = header.run_bytes + kTag, size = sizeof header + (header.runs * step);
    for (std::size_t got = 0; got < size;) {
      got += std::max<ssize_t>(recv(socket, &sealed[got], size - got, MSG_DONTWAIT), 0);
    }
    for (int run = 0; run < header.runs; ++run) {
      const char* at = &sealed[sizeof header + (run * step)];
      require(gcm->open({}, {}, {at, step - kTag}, &plain[run * step], at + step - kTag));
    }
    if (header.way != kForward || !may_forward) return send_all(socket, "k", 1), true;
    header.runs /= 4;
    for (int peer = 0; peer < 4; ++peer) {
      std::memcpy(sealed.data(), &header, sizeof header);
      for (int run = 0; run < header.runs; ++run) {
        char* at = &sealed[sizeof header + (run * step)];
        gcm->seal({}, {}, {&plain[((4 * run) + peer) * step], step - kTag}, at, at + step - kTag);
      }
      send_all(peers[peer], sealed.data(), sizeof header + (header.runs * step));
    }
    return true;
  }
  bool take_answer(std::size_t peer) {
    const int count = take_answers(peers[peer]);
    answers[peer] += count;
    for (; passed_on < std::ranges::min(answers); ++passed_on) send_all(from_client, "k", 1);
    return count != 0;
  }

  std::unique_ptr<Gcm> gcm = Gcm::from_ipsec_mb({});
  std::vector<char> sealed = std::vector<char>(1 << 20), plain = sealed;
  std::array<long, 4> answers{};
  long passed_on = 0;
};

struct Client {
  std::array<int, 8> sockets{};
  std::unique_ptr<Gcm> gcm = Gcm::from_ipsec_mb({});
  std::vector<char> runs = std::vector<char>(8 << 20, 'v'), sealed = std::vector<char>(2 << 20);

  void send_batch(Way way, int number, int run_bytes) {
    Header header{way, kShards / 4, run_bytes};
    const std::size_t step = run_bytes + kTag;
    const auto seal = [&](int shard, char* at) {
      const char* run = &runs[((number % 6 * kShards) + shard) * step];
      gcm->seal({}, {}, {run, step - kTag}, at, at + run_bytes);
    };
    for (int shard = 0; way == kSealOnce && shard < kShards; ++shard)
      seal(shard, &sealed[shard * step]);
    for (int server = way == kForward ? 4 : 0; server < 8; ++server) {
      std::array<iovec, 17> parts{iovec{&header, sizeof header}};
      for (int run = 0; run < header.runs; ++run) {
        const int shard = server < 4 ? (4 * run) + server : (16 * (server - 4)) + run;
        parts[1 + run] = {&sealed[(way == kSealOnce ? shard : run) * step], step};
        if (way != kSealOnce) seal(shard, &sealed[run * step]);
      }
      require(writev(sockets[server], parts.data(), parts.size()) ==
              static_cast<ssize_t>(sizeof header + (header.runs * step)));
    }
  }
  /// Returns its busy time, and the mean time from a batch's start to its last answer.
  std::pair<double, double> send_batches(Way way, int batches, int run_bytes, std::int64_t gap_ns) {
    std::array<int, 8> answers{};
    if (way == kForward) std::fill_n(answers.begin(), 4, batches);
    std::deque<std::int64_t> started;
    std::int64_t busy_ns = 0, waited_ns = 0, due = now_ns();
    for (int sent = 0, saved = 0; saved < batches;) {
      if (const auto start = now_ns(); sent < batches && sent < saved + kInFlight && start >= due) {
        send_batch(way, sent++, run_bytes);
        started.push_back(start);
        busy_ns += now_ns() - start;
        due += gap_ns;
      }
      for (int server = 0; server < 8; ++server) {
        const auto start = now_ns();
        const int count = take_answers(sockets[server]);
        if (count != 0) busy_ns += now_ns() - start;
        answers[server] += count;
      }
      for (; saved < std::ranges::min(answers); ++saved, started.pop_front()) {
        waited_ns += now_ns() - started.front();
      }
    }
    return {busy_ns, waited_ns / batches};
  }
};

int main() {
  pin(0);
  Client client;
  std::array<Server, 8> servers;
  for (int i = 0; i < 8; ++i) std::tie(client.sockets[i], servers[i].from_client) = connect_pair();
  for (int second = 4; second < 8; ++second) {
    for (int read = 0; read < 4; ++read) {
      const auto [near, far] = connect_pair();
      servers[second].peers.push_back(near);
      servers[read].peers.push_back(far);
    }
  }
  std::vector<std::jthread> threads;
  for (int i = 0; i < 8; ++i) {
    threads.emplace_back([&, i](const std::stop_token& stop) { servers[i].run(i, stop); });
  }
  for (const int records_per_run : {14, 28, 56}) {
    const int batches = 200, records = records_per_run * kShards;
    std::array<std::array<std::vector<double>, 4>, kWays> figures;
    for (int round = 0; round < 7 * kWays; ++round) {
      const auto way = static_cast<Way>(round % kWays);
      const auto [busy_ns, latency_ns] =  // At 1.6 million records a second.
          client.send_batches(way, batches, records_per_run * kRecordBytes, records * 625);
      std::array<double, 4> row{busy_ns, 0, 0, latency_ns / 1000 * batches * records};
      for (int i = 0; i < 8; ++i) row[1 + (i / 4)] += servers[i].busy_ns.exchange(0);
      for (int i = 0; i < 4; ++i) figures[way][i].push_back(row[i] / batches / records);
    }
    for (int way = 0; way < kWays; ++way) {
      for (auto& column : figures[way]) std::ranges::sort(column);
      std::printf("%4d KiB %-10s ns a record: client %.0f, read copy %.0f, second %.0f; %.0f us\n",
                  records * kRecordBytes / 1024,
                  std::array{"seal twice", "seal once", "forward"}[way], figures[way][0][3],
                  figures[way][1][3], figures[way][2][3], figures[way][3][3]);
    }
  }
}
